package io.quorate.engine.plan;

import io.quorate.engine.model.OutputSnapshot;
import java.util.List;

/**
 * What a round reads: a list of shuffles, and the attempt that is wanted of each task. Replacing a task's output adds
 * one small shuffle to the list.
 *
 * @param shuffles the numbers of the stages that wrote them, in ascending order
 * @param wanted names, for each task of the round before, the run that made its output
 */
public record RoundInput(List<Integer> shuffles, OutputSnapshot wanted) {
    /** Maps read no shuffle. */
    static final RoundInput NONE = new RoundInput(List.of(), OutputSnapshot.EMPTY);
}
