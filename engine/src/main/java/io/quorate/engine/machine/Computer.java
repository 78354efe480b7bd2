package io.quorate.engine.machine;

import io.quorate.engine.shuffle.PieceSink;
import io.quorate.engine.shuffle.SegmentTable;
import io.quorate.kernel.PieceSource;
import io.quorate.protocol.wire.Attempt;
import java.io.IOException;
import java.io.Serializable;

/** Runs one task at a time, in this JVM or in another. */
interface Computer {
    sealed interface Ending extends Serializable {}

    record Success(Attempt attempt, SegmentTable segments) implements Ending {}

    /** A failure or trouble. */
    record NoOutput(Attempt attempt) implements Ending {}

    /** A dead JVM, but by a signal, which may have come from outside. */
    record Killed(Attempt attempt) implements Ending {}

    /** A failure in a JVM that had run other tasks, or had little memory. The task must run again in a fresh one. */
    record Unconfirmed() implements Ending {}

    record DamagedSegment(int upstreamTask, String description) implements Ending {}

    /** Whatever the input or the output throws comes out as it is. */
    Ending compute(TaskOrder order, PieceSource input, PieceSink output, Progress progress) throws IOException;
}
