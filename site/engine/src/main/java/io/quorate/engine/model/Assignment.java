package io.quorate.engine.model;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.quorate.exchange.OutputId;
import java.io.Serializable;
import java.util.List;

/**
 * What the driver gives a free core: the tasks that one run is to compute.
 *
 * @param id the run's ID, which an engine never uses twice
 * @param owner of the job's outputs
 * @param snapshot the ID of the {@link OutputSnapshot} that a reduce reads
 * @param outranked whether the site expects work of a higher priority, so that the run must sync as it writes
 */
public record Assignment(
        long id, MachineInfo machine, TaskBatch taskBatch, long owner, long snapshot, boolean outranked)
        implements Serializable {
    public static OutputId outputOf(long owner, long run, int task) {
        return new OutputId(owner, run << Integer.SIZE | task);
    }

    /** Negative for what is no task's output, such as set-aside records. */
    public static long runOf(OutputId output) {
        return output.serial() >> Integer.SIZE;
    }

    /** Names the outputs that a job makes in one round of these stripes, for early copies. It is not zero. */
    public static long feedOf(long owner, int round, List<Integer> stripes) {
        Hasher hasher = Hashing.murmur3_128().newHasher().putLong(owner).putInt(round);
        stripes.forEach(hasher::putInt);
        return hasher.hash().asLong() | 1;
    }

    public long feed() {
        return feedOf(owner, taskBatch.round(), taskBatch.stripes());
    }

    public OutputId outputOf(int task) {
        return outputOf(owner, id, task);
    }
}
