package io.quorate.engine.spark;

import java.io.InputStream;

/**
 * The value of a record in Spark's shuffle: all that one run writes for one slice of a partition. It stands for the bytes without
 * holding them, so Spark has nothing large to keep in memory or to spill. {@link BlockSerializer} moves the bytes.
 */
sealed interface ShuffleBlock {
    /**
     * A block that is yet to be written. It names its run by number, because Spark measures all that a record refers to.
     */
    record Outgoing(long run) implements ShuffleBlock {}

    /** A block that has been fetched. Spark closes the stream when it is asked for the next record. */
    record Incoming(InputStream bytes) implements ShuffleBlock {}
}
