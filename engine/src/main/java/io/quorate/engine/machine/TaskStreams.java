package io.quorate.engine.machine;

import io.quorate.engine.work.Outcome;
import io.quorate.engine.work.SegmentTable;
import io.quorate.kernel.Piece;
import io.quorate.protocol.wire.Attempt;
import java.io.IOException;

/** The input and output of a bundle's tasks. All calls come from the tasks' own thread. */
public interface TaskStreams {
    /** Null after the last. */
    Piece read() throws IOException;

    /** The piece's bytes are only borrowed. */
    void write(Piece piece) throws IOException;

    /** Reports a task, and returns whether to run the next. */
    boolean computed(Attempt attempt, SegmentTable segments) throws IOException;

    /** Reports a task that has no output, and returns whether to run the next. */
    boolean failed(Outcome outcome) throws IOException;
}
