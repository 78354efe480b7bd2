package io.quorate.engine.plan;

import io.quorate.engine.model.MachineInfo;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Function;

/**
 * Gives each Spark task of one stage its batch, when that task first starts.
 *
 * <p>A Spark task can name the executors that may run it or the hosts that have its input, but not both. So while a
 * machine is avoided, Spark knows nothing of the input, and hands its tasks out in order. Each then takes the first batch
 * whose splits lie on the host where it has landed, as Spark itself would have chosen.
 */
final class BatchQueue {
    private final Map<String, Queue<Integer>> byHost = new HashMap<>();
    private final Map<Integer, Integer> bySparkTask = new HashMap<>();
    private final BitSet taken = new BitSet();

    BatchQueue(List<List<Integer>> batches, Function<List<Integer>, List<String>> hostsOf) {
        for (int batch = 0; batch < batches.size(); batch++) {
            for (String host : hostsOf.apply(batches.get(batch))) {
                byHost.computeIfAbsent(host, key -> new ArrayDeque<>()).add(batch);
            }
        }
    }

    /** A retry gets the same batch. If no batch prefers a host, as with reduces, every task gets that of its own number. */
    int batchOf(int sparkTask, String host) {
        return bySparkTask.computeIfAbsent(sparkTask, key -> {
            Queue<Integer> local = byHost.getOrDefault(host, new ArrayDeque<>());
            while (!local.isEmpty() && taken.get(local.element())) {
                local.remove();
            }
            int batch = !local.isEmpty() ? local.remove() : taken.get(sparkTask) ? taken.nextClearBit(0) : sparkTask;
            taken.set(batch);
            return batch;
        });
    }

    /**
     * The batch that is likely to follow this one on its core, so that its input can be read ahead. On a machine of four
     * cores, three others will be free sooner, so it is the host's fourth. A wrong guess wastes one buffer's reads.
     */
    Optional<Integer> following(int batch, MachineInfo machine, boolean isOnlyMachine) {
        if (byHost.isEmpty() && isOnlyMachine) {
            return Optional.of(batch + machine.cores());
        }
        return byHost.getOrDefault(machine.host(), new ArrayDeque<>()).stream()
                .filter(next -> !taken.get(next))
                .skip(machine.cores() - 1L)
                .findFirst();
    }
}
