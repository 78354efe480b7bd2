package io.quorate.kernel;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** The segments of a map or of a middle reduce, made as they are asked for. Always close it. */
public interface TaskOutput extends Closeable {
    /**
     * The next piece, in the order of partitions, or null after the last.
     *
     * @throws JobFailure if the combiner fails
     */
    Piece next() throws IOException, JobFailure;

    /** One for each of the task's stripes, in order. Only after {@link #next} has returned null. */
    List<TaskOutcome> outcomes();

    /** For a task of one stripe. */
    default TaskOutcome outcome() {
        return outcomes().get(0);
    }

    /** Deletes the spills and gives the memory back. May be called again. */
    @Override
    void close();
}
