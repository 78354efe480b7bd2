package io.quorate.kernel;

import io.quorate.api.LineTally;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The segments of a map or of a middle reduce, made as they are asked for. Always close it. */
public interface TaskOutput extends Closeable {
    /** More than any prepared map has. */
    int MOST_TALLIED_FILES = 2_048;

    /**
     * The next piece, in the order of partitions, or null after the last.
     *
     * @throws JobFailure if the combiner fails
     */
    Frame next() throws IOException, JobFailure;

    /** One for each of the task's stripes, in order. Only after {@link #next} has returned null. */
    List<TaskOutcome> outcomes();

    /** For a task of one stripe. */
    default TaskOutcome outcome() {
        return outcomes().get(0);
    }

    /**
     * The starts of the stripes, if this is a map whose outcome follows from them, the job and the files of its splits
     * alone. It is empty if the map has asked for its number, or a sample has cut its partitions. Ask after the last piece.
     */
    Optional<List<byte[]>> reusableWith();

    /** If this is a map that has read lines, the tally of its last split. */
    Optional<LineTally> lines();

    /** The same for each file that a map has read itself, by the file's number, up to {@link #MOST_TALLIED_FILES}. */
    Map<Integer, LineTally> linesByFile();

    /** The stripes that this scan has {@linkplain SetAside set aside} whole. It may be asked at once. */
    List<Integer> setAside();

    /** Deletes the spills and gives the memory back. May be called again. */
    @Override
    void close();
}
