package io.quorate.engine.plan;

import io.quorate.engine.model.OutputSnapshot;
import io.quorate.engine.model.ShuffleId;
import java.util.List;

/**
 * What a round reads: a list of shuffles, and the attempt that is wanted of each task. Replacing a task's output adds
 * one small shuffle to the list.
 *
 * @param shuffles those of the job itself, and the kept ones of earlier jobs
 * @param wanted names, for each task of the round before, the run that made its output
 */
public record RoundInput(List<ShuffleId> shuffles, OutputSnapshot wanted) {
    /** Maps read no shuffle. */
    static final RoundInput NONE = new RoundInput(List.of(), OutputSnapshot.EMPTY);
}
