package io.quorate.engine.task;

import io.quorate.engine.model.AttemptOutcome;
import io.quorate.kernel.Frame;
import io.quorate.kernel.FrameSource;
import io.quorate.kernel.LoadedJob;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;

/** A reduce's input, which the executor checks on its way to a child JVM, so that no machine is blamed on a job's word. */
final class WitnessedInput implements FrameSource {
    private final FrameSource input;
    private final Set<Integer> damagedTasks = new HashSet<>();

    WitnessedInput(FrameSource input) {
        this.input = input;
    }

    @Override
    public Frame next() throws IOException {
        Frame piece = input.next();
        if (piece != null && !piece.isEndOfSlice() && !LoadedJob.isIntact(piece)) {
            damagedTasks.add(piece.task());
        }
        return piece;
    }

    AttemptOutcome.DamagedSegment judge(AttemptOutcome.DamagedSegment claim) {
        return new AttemptOutcome.DamagedSegment(
                claim.upstreamTask(), claim.description(), damagedTasks.contains(claim.upstreamTask()));
    }
}
