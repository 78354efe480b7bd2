package io.quorate.kernel;

import java.io.Closeable;
import java.io.IOException;

/** The segments of a map or of a middle reduce, made as they are asked for. Always close it. */
public interface TaskOutput extends Closeable {
    /**
     * The next piece, in the order of partitions, or null after the last.
     *
     * @throws JobFailure if the combiner fails
     */
    Piece next() throws IOException, JobFailure;

    /** Only after {@link #next} has returned null. */
    TaskOutcome outcome();

    /** Deletes the spills and gives the memory back. May be called again. */
    @Override
    void close();
}
