package io.quorate.engine.machine;

import io.quorate.engine.work.Outcome;
import io.quorate.kernel.PieceSource;
import java.io.IOException;

/** Runs one task at a time, in this JVM or in another. */
interface Computer {
    /** Whatever the input or the output throws comes out as it is. */
    Outcome compute(TaskOrder order, PieceSource input, PieceSink output, Progress progress) throws IOException;
}
