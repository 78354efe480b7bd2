package io.quorate.engine.plan;

import io.quorate.engine.model.JobHandle;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.ShuffleId;
import java.util.List;
import java.util.Set;

/**
 * Tasks of one round that are submitted to Spark together.
 *
 * @param number counts the job's stages from zero
 * @param stripes those that share the maps' scan, or the one of the reduces
 * @param scan the first of the stripes that share a scan with these
 * @param batches the tasks of each Spark task, in ascending order. A reduce is always alone in its batch
 * @param machines the only ones that may run it; empty if any may
 * @param pairs so many of its first batches each share a Spark task with one of its last: see {@link Placement#pairs}
 * @param readsSetAside whether each batch is meant for the machine that has its records
 */
public record TaskSet(
        JobHandle job,
        int number,
        int round,
        List<Integer> stripes,
        int scan,
        List<List<Integer>> batches,
        RoundInput input,
        Request request,
        List<MachineInfo> machines,
        int pairs,
        boolean readsSetAside) {

    /**
     * How a task was asked for. Only tasks that were asked for alike share a stage.
     *
     * @param again whether an earlier output is in doubt, so that the task goes first and is computed afresh
     * @param avoided the names of the machines that it would rather not run on
     * @param goesFirst whether it goes ahead of the job's other stages
     */
    public record Request(boolean again, Set<String> avoided, boolean goesFirst) {
        static final Request PLAIN = new Request(false, Set.of());

        Request(boolean again, Set<String> avoided) {
            this(again, avoided, again);
        }
    }

    public int sparkTasks() {
        return batches.size() - pairs;
    }

    boolean isPaired(int batch) {
        return batch < pairs || batch >= batches.size() - pairs;
    }

    public boolean writesShuffle() {
        return round < job.layout().lastRound();
    }

    /** The one that it writes, if it {@linkplain #writesShuffle writes one}. */
    ShuffleId shuffle() {
        return new ShuffleId(job.serial(), number);
    }
}
