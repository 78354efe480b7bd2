package io.quorate.engine.plan;

import io.quorate.engine.model.Assignment;
import io.quorate.engine.model.MachineInfo;
import io.quorate.exchange.CopyPlan;
import io.quorate.exchange.Holder;
import io.quorate.exchange.OutputId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/**
 * Tells the machines what to copy early. A <em>feed</em> is the outputs that one job or preparation makes in one round, and its
 * {@link Homes} say who copies what. The machines find the outputs among themselves, so the driver never lists any.
 */
public final class Feeds {
    /** When machines copy early. */
    public enum When {
        /** Between the executors of one host no network is idle, and a copy only costs memory: see journal/early-copies.md. */
        ON_SEVERAL_HOSTS,
        ALWAYS,
        NEVER
    }

    /** The latest so many are copied. A machine asks every holder about each. */
    private static final int MOST_FEEDS = 256;

    /** Less is pulled in no time, and asking for it early would only add requests. */
    private static final long LEAST_BYTES_FOR_A_MACHINE = 4 << 20;

    private static final int SAMPLED_OUTPUTS = 64;

    /** Every machine is sent each new list of holders, so a larger site changes it less often. A reader leaves a slow holder alone by itself. */
    private static final int MACHINES_FOR_A_TICK = 50;

    /** Homes stay while no more than one core in so many has come or gone, since the copies of earlier preparations lie there. */
    private static final int CORES_FOR_A_CHANGE = 8;

    private static final class Feed {
        final long owner;
        final Homes homes;
        final boolean isPrepared;

        /** Of how many outputs each machine has a copy, as it last said. */
        final Map<MachineInfo, Integer> copied = new HashMap<>();

        boolean grows = true;

        Feed(long owner, Homes homes, boolean isPrepared) {
            this.owner = owner;
            this.homes = homes;
            this.isPrepared = isPrepared;
        }
    }

    private final ExecutorRegistry executors;
    private final MapOutputCache kept;

    /** The oldest first. */
    private final Map<Long, Feed> feeds = new LinkedHashMap<>();

    /** The feeds of jobs that grew at the last tick. A round that is over within a tick gets none. */
    private Set<Long> candidates = Set.of();

    /** The owners of the preparations that keep nothing. */
    private final Set<Long> unwanted = new HashSet<>();

    private When when = When.ON_SEVERAL_HOSTS;
    private List<MachineInfo> seats = List.of();
    private List<Holder> holders = List.of();
    private long ageOfHolders;
    private Set<Long> keptOwners = Set.of();
    private int keptGeneration = -1;
    private int generation;

    Feeds(ExecutorRegistry executors, MapOutputCache kept) {
        this.executors = executors;
        this.kept = kept;
    }

    public void copy(When now) {
        when = now;
    }

    /** Grows whenever a machine's plan may have changed. */
    int generation() {
        return generation;
    }

    void exclude(long owner) {
        unwanted.add(owner);
    }

    /** @param outputsGeneration grows whenever kept outputs may have changed */
    void review(Collection<JobStages> jobs, int outputsGeneration) {
        Set<Long> open = new HashSet<>();
        Set<Long> growing = new HashSet<>();
        for (JobStages job : jobs) {
            long owner = job.reuse().owner();
            for (RoundState round : job.reuse().rounds().all()) {
                if (round.hasOutputsOf(owner)
                        && round.round() < job.job().layout().lastRound()) {
                    long id = Assignment.feedOf(owner, round.round(), round.stripes());
                    open.add(id);
                    if (round.pendingCount() > 0) {
                        growing.add(id);
                    }
                    boolean isWorthIt = job.job().preparing()
                            ? !unwanted.contains(owner) && !job.job().onlyCutsStripes()
                            : round.isMostlyWanted()
                                    && (when == When.ALWAYS || (growing.contains(id) && candidates.contains(id)));
                    if (isWorthIt && !feeds.containsKey(id) && isUseful(job, round)) {
                        add(id, job, round);
                    }
                }
            }
        }
        candidates = growing;
        unwanted.removeIf(owner -> jobs.stream().noneMatch(job -> job.reuse().owner() == owner));
        if (feeds.entrySet()
                .removeIf(feed -> !open.contains(feed.getKey()) && !isKept(feed.getValue(), outputsGeneration))) {
            generation++;
        }
        feeds.forEach((id, feed) -> {
            generation += feed.grows == growing.contains(id) ? 0 : 1;
            feed.grows = growing.contains(id);
            feed.copied.keySet().removeIf(machine -> !executors.isAlive(machine));
        });
        reviewHolders();
    }

    private void reviewHolders() {
        if (feeds.isEmpty() || holders.isEmpty() || ++ageOfHolders * MACHINES_FOR_A_TICK >= holders.size()) {
            List<Holder> now = feeds.isEmpty()
                    ? List.of()
                    : executors.acceptableToAll().stream()
                            .map(MachineInfo::holder)
                            .toList();
            if (!now.equals(holders)) {
                holders = now;
                ageOfHolders = 0;
                generation++;
            }
        }
    }

    private boolean isUseful(JobStages job, RoundState round) {
        return switch (when) {
            case NEVER -> false;
            case ALWAYS -> executors.acceptableToAll().size() > 1;
            case ON_SEVERAL_HOSTS ->
                expectedBytes(job, round) >= LEAST_BYTES_FOR_A_MACHINE * executors.size()
                        && executors.acceptableToAll().stream()
                                        .map(MachineInfo::host)
                                        .distinct()
                                        .count()
                                > 1;
        };
    }

    private static double expectedBytes(JobStages job, RoundState round) {
        return job.job().stripes().layout().size(round.round())
                * round.outputs().stream()
                        .limit(SAMPLED_OUTPUTS)
                        .mapToLong(output -> output.attempts().stream()
                                .mapToLong(attempt ->
                                        attempt.withoutCounters().getResult().getOutputBytes())
                                .sum())
                        .average()
                        .orElse(0);
    }

    private boolean isKept(Feed feed, int outputsGeneration) {
        if (feed.isPrepared && keptGeneration != outputsGeneration) {
            keptGeneration = outputsGeneration;
            keptOwners = kept.preparedIds().map(OutputId::owner).collect(Collectors.toSet());
        }
        return feed.isPrepared && keptOwners.contains(feed.owner);
    }

    private void add(long id, JobStages job, RoundState round) {
        reseat();
        // A takeover's maps are tied to their holders, so this is all that a slow one can be spared.
        Set<MachineInfo> slow = round.round() == 0 ? job.slowMachines() : Set.of();
        List<MachineInfo> fit =
                seats.stream().filter(seat -> !slow.contains(seat)).toList();
        List<MachineInfo> chosen = fit.isEmpty() ? seats : fit;
        Homes.Shape shape = new Homes.Shape(job.job().stripes().layout().size(round.round() + 1), round.stripes());
        Homes homes = feeds.values().stream()
                .map(feed -> feed.homes)
                .filter(known -> known.shape.equals(shape) && known.seats.equals(chosen))
                .findFirst()
                .orElseGet(() -> new Homes(shape, chosen));
        feeds.put(id, new Feed(job.reuse().owner(), homes, job.job().preparing()));
        if (feeds.size() > MOST_FEEDS) {
            feeds.remove(feeds.keySet().iterator().next());
        }
        generation++;
    }

    /** Every machine's first core, then every machine's second, and so on. If few have changed, newcomers only take the seats of those that left. */
    private void reseat() {
        List<MachineInfo> machines = executors.acceptableToAll();
        List<MachineInfo> fresh = new ArrayList<>();
        for (int core = 0,
                        most =
                                machines.stream()
                                        .mapToInt(MachineInfo::cores)
                                        .max()
                                        .orElseThrow();
                core < most;
                core++) {
            for (MachineInfo machine : machines) {
                if (core < machine.cores()) {
                    fresh.add(machine);
                }
            }
        }
        Set<MachineInfo> seated = new HashSet<>(seats);
        Deque<MachineInfo> newcomers = fresh.stream()
                .filter(machine -> !seated.contains(machine))
                .collect(Collectors.toCollection(ArrayDeque::new));
        List<MachineInfo> mended = seats.stream()
                .map(seat -> executors.isAlive(seat) || newcomers.isEmpty() ? seat : newcomers.remove())
                .toList();
        long changes = newcomers.size()
                + mended.stream().filter(seat -> !executors.isAlive(seat)).count();
        seats = feeds.isEmpty() || changes * CORES_FOR_A_CHANGE > fresh.size() ? List.copyOf(fresh) : mended;
    }

    /** A machine that is left out of the holders, because it is slow or in quarantine, copies nothing new either. */
    public CopyPlan planOf(String executor) {
        // A night's preparations share their homes, and a message carries each object once.
        Map<Homes, BitSet> partitions = new HashMap<>();
        return executors
                .find(executor)
                .map(machine -> new CopyPlan(
                        holders.contains(machine.holder()) ? holders : List.of(),
                        feeds.entrySet().stream()
                                .map(feed -> new CopyPlan.Feed(
                                        feed.getKey(),
                                        partitions.computeIfAbsent(
                                                feed.getValue().homes, homes -> homes.partitionsOf(machine)),
                                        feed.getValue().grows))
                                .toList()))
                .orElse(CopyPlan.NONE);
    }

    /** Notes for each feed of how many outputs the executor has a copy. */
    public void copied(String executor, Map<Long, Integer> outputs) {
        executors
                .find(executor)
                .ifPresent(
                        machine -> feeds.forEach((id, feed) -> feed.copied.put(machine, outputs.getOrDefault(id, 0))));
    }

    /**
     * A machine that has copied some of a reduce's input.
     *
     * @param share of the input's outputs, from 0 to 1
     */
    record Home(MachineInfo machine, double share) {}

    /** Gives each of a stripe's partitions the home that it has in the feed which made most of this input. */
    IntFunction<Optional<Home>> homesFor(RoundState input, int stripe) {
        List<Feed> sources = feeds.entrySet().stream()
                .filter(feed -> input.hasOutputsOf(feed.getValue().owner))
                .filter(feed -> feed.getValue().homes.shape.stripes().contains(stripe))
                .filter(feed -> feed.getKey()
                        == Assignment.feedOf(
                                feed.getValue().owner,
                                input.round(),
                                feed.getValue().homes.shape.stripes()))
                .map(Map.Entry::getValue)
                .sorted(Comparator.comparingInt(feed -> -input.outputsOf(feed.owner)))
                .toList();
        return partition -> sources.stream()
                .findFirst()
                .flatMap(largest -> largest.homes.of(partition))
                .map(machine -> new Home(
                        machine,
                        sources.stream()
                                        .filter(feed -> feed.homes.of(partition).equals(Optional.of(machine)))
                                        .mapToDouble(feed -> Math.min(
                                                feed.copied.getOrDefault(machine, 0), input.outputsOf(feed.owner)))
                                        .sum()
                                / input.outputs().size()))
                .filter(home -> home.share() > 0);
    }
}
