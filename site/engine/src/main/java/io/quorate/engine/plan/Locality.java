package io.quorate.engine.plan;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.quorate.engine.model.MachineInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;

/** Decides whether one job's maps may read their input from another host. Recovery must not add load to a host that is already slow. */
final class Locality {
    /** Two seconds, in which stopped reduces give their cores back. */
    private static final int PREFERRING_TICKS = 4;

    /** A minute, in case the host with the sound copy never has a free core. */
    private static final int SPARING_TICKS = 120;

    /** A busy host is waited for by so many batches for each core. A longer queue would lose more than reading across the network does. */
    private static final int MOST_WAVES_AT_A_HOST = 3;

    /** Repeats may add as many readers as a host has cores, or this many if that is more. A host that is suspected gets one. */
    static final int LEAST_REPEATS_AT_A_HOST = 4;

    private final ExecutorRegistry executors;
    private final Placement placement;

    /** By host, the repeats that read from it across the network now. */
    private final Multiset<String> repeats = HashMultiset.create();

    private final boolean mapsSpanBlocks;
    private final Set<String> lostHosts = new HashSet<>();
    private long ticks;

    Locality(ExecutorRegistry executors, Placement placement, boolean mapsSpanBlocks) {
        this.mapsSpanBlocks = mapsSpanBlocks;
        this.executors = executors;
        this.placement = placement;
    }

    void tick() {
        ticks++;
    }

    void executorLost(MachineInfo lost) {
        lostHosts.add(lost.host());
    }

    long ticks() {
        return ticks;
    }

    /** @param queuedAt how many such batches have their input on a host */
    boolean mayRunAfar(QueuedBatch batch, ToIntFunction<String> queuedAt) {
        return batch.hosts.stream().allMatch(this::isReplacedByMany)
                || (!isAwaitedAtHome(batch, queuedAt)
                        && !mustSpareASuspect(batch)
                        && (!batch.isRepeat() || sourcesOf(batch).stream().allMatch(this::hasRoom)));
    }

    /** A dead writer's blocks have their other copies all over the site, so no one host is burdened. */
    private boolean isReplacedByMany(String host) {
        return mapsSpanBlocks && lostHosts.contains(host) && executors.at(host).isEmpty();
    }

    private boolean isAwaitedAtHome(QueuedBatch batch, ToIntFunction<String> queuedAt) {
        return ticks - batch.queuedAtTick < PREFERRING_TICKS
                && batch.hosts.stream()
                        .flatMap(host -> executors.at(host).stream())
                        .filter(machine -> executors.freeCores(machine) > 0
                                || (!batch.request.equals(TaskRequest.PLAIN)
                                        && queuedAt.applyAsInt(machine.host())
                                                <= MOST_WAVES_AT_A_HOST * machine.cores()))
                        .anyMatch(machine -> placement.accepts(batch.request, machine));
    }

    /** A remote reader cannot choose its copy. It would add load to the suspected host, or wait out the store's own limit on a silent one. */
    private boolean mustSpareASuspect(QueuedBatch batch) {
        return ticks - batch.queuedAtTick < SPARING_TICKS
                && batch.hosts.stream().anyMatch(this::isSuspected)
                && batch.hosts.stream()
                        .filter(host -> !isSuspected(host))
                        .flatMap(host -> executors.at(host).stream())
                        .anyMatch(machine -> placement.accepts(batch.request, machine));
    }

    /**
     * A reader cannot choose its copy, so it counts at each. One machine's maps all have a copy on that machine, whose disk would
     * otherwise get half of their readers: see journal/reading-one-machines-input-again.md. A suspected host counts only if it has the only copy.
     */
    private List<String> sourcesOf(QueuedBatch batch) {
        List<String> sound =
                batch.hosts.stream().filter(host -> !isSuspected(host)).toList();
        return sound.isEmpty() ? batch.hosts : sound;
    }

    private boolean hasRoom(String host) {
        int cores = executors.at(host).stream().mapToInt(MachineInfo::cores).sum();
        return (isSuspected(host) ? 1 : Math.max(LEAST_REPEATS_AT_A_HOST, cores)) > repeats.count(host);
    }

    boolean isSuspected(String host) {
        return executors.at(host).stream().anyMatch(executors::isSuspected);
    }

    /** Call it before the run's first task counts as begun. */
    void started(BatchAttempt run) {
        if (!run.batch.hosts.contains(run.machine.host()) && run.batch.isRepeat()) {
            run.burdenedHosts = sourcesOf(run.batch);
            repeats.addAll(run.burdenedHosts);
        }
    }

    /** The run has ended, or its machine is silent and reads nothing. */
    void stoppedReading(BatchAttempt run) {
        run.burdenedHosts.forEach(repeats::remove);
        run.burdenedHosts = List.of();
    }
}
