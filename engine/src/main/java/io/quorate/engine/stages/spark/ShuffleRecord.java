package io.quorate.engine.stages.spark;

import io.quorate.kernel.Piece;
import java.nio.ByteBuffer;

/**
 * One piece of a segment, as it passes through Spark's shuffle. A run also writes one end record to every partition,
 * with the number of its pieces there. So a reduce can tell that it has all that the run wrote, even if that is nothing.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record ShuffleRecord(long run, int task, int partition, byte[] bytes) {
    private static final int END = -1;

    static ShuffleRecord of(long run, Piece piece) {
        return new ShuffleRecord(run, piece.task(), piece.partition(), piece.toArray());
    }

    static ShuffleRecord end(long run, int partition, long pieces) {
        return new ShuffleRecord(
                run,
                END,
                partition,
                ByteBuffer.allocate(Long.BYTES).putLong(pieces).array());
    }

    boolean isEnd() {
        return task == END;
    }

    /** Of an end record. */
    long pieces() {
        return ByteBuffer.wrap(bytes).getLong();
    }

    Piece toPiece() {
        return new Piece(task, partition, bytes, 0, bytes.length);
    }
}
