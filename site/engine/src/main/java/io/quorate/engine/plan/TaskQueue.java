package io.quorate.engine.plan;

import static java.util.Comparator.comparingInt;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.quorate.engine.model.MachineInfo;
import io.quorate.protocol.model.StageGraph;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One job's tasks between the request for them and their run. It answers from the outputs that are still good, cuts the other tasks into
 * batches, and gives each free core the batch that suits it best. A reduce gets its snapshot only when it gets its core, so nothing in
 * the queue goes stale when an output is replaced.
 */
final class TaskQueue {
    /** While a holder is being replaced, one core in so many may start reduces that read from it. They show whether it recovers. */
    private static final int CORES_PER_SCOUT = 16;

    private record Key(RoundState round, TaskRequest request) {}

    private final JobRounds rounds;
    private final ExecutorRegistry executors;
    private final Batching batching;
    private final Placement placement;
    private final Locality locality;
    private final Feeds feeds;
    private final Stealing stealing;
    private final AttemptReporter reporter;
    private final Reuse reuse;
    private final SetAsideTable setAside;
    private final DeferredMaps deferred;
    private final LateHolders lateHolders;
    private final Map<Key, BatchQueue> queues = new LinkedHashMap<>();
    private final Multiset<RoundState> runsByRound = HashMultiset.create();
    private final Multiset<RoundState> tiedMaps = HashMultiset.create();
    private long admittedAtTick;

    TaskQueue(
            ExecutorRegistry executors,
            Feeds feeds,
            Batching batching,
            Placement placement,
            AttemptReporter reporter,
            Reuse reuse,
            SetAsideTable setAside,
            DeferredMaps deferred,
            LateHolders lateHolders) {
        this.rounds = reuse.rounds();
        this.executors = executors;
        this.batching = batching;
        this.placement = placement;
        this.locality = new Locality(executors, placement, batching.mapsSpanBlocks());
        this.feeds = feeds;
        this.stealing = new Stealing(executors, placement, locality);
        this.reporter = reporter;
        this.reuse = reuse;
        this.setAside = setAside;
        this.deferred = deferred;
        this.lateHolders = lateHolders;
    }

    Locality locality() {
        return locality;
    }

    Stealing stealing() {
        return stealing;
    }

    Collection<BatchQueue> queues() {
        return queues.values();
    }

    /** In batches. */
    int size() {
        return queues.values().stream().mapToInt(BatchQueue::size).sum();
    }

    /** How many batches a free core could start now. */
    int startable() {
        return queues.values().stream()
                .filter(queue -> mayStart(queue.round))
                .mapToInt(BatchQueue::size)
                .sum();
    }

    /** Queues the waiting tasks whose input is there. While the store says where splits lie, maps are collected for a tick. */
    void admitWaiting() {
        boolean admitsMaps = !batching.isLocating()
                || admittedAtTick < locality.ticks()
                || batching.takeFirstWave(executors.cores());
        admittedAtTick = locality.ticks();
        for (RoundState round : rounds.all()) {
            if (round.hasWaiting()
                    && (round.round() == 0 ? admitsMaps : rounds.before(round).isComplete())) {
                admit(round);
            }
        }
    }

    private void admit(RoundState round) {
        Set<TaskRequest> placeable = round.waitingRequests();
        placeable.removeIf(placement::needsReleasedMachine);
        if (placeable.isEmpty()) {
            return;
        }
        ListMultimap<TaskRequest, Integer> untied = LinkedListMultimap.create();
        Map<TaskRequest, Map<Integer, MachineInfo>> tied = new LinkedHashMap<>();
        round.takeWaiting(placeable, task -> round.round() > 0 || !batching.awaitsHosts(task))
                .forEach((task, request) -> {
                    if (!round.isSpare(task) && answersAtOnce(round, task, request)) {
                        deferred.mapEnded(task);
                        return;
                    }
                    Optional<SetAsideRecords> records = setAside.find(round, task, request);
                    if (records.isPresent()) {
                        tied.computeIfAbsent(request, key -> new LinkedHashMap<>())
                                .put(task, records.get().holder());
                        tiedMaps.add(round);
                    } else if (round.round() == 0 && batching.locateIfPostponed(task)) {
                        round.keepWaiting(task, request);
                    } else if (round.isSpare(task) || !deferred.maybeDefer(round, task, request)) {
                        untied.put(request, task);
                    }
                });
        untied.asMap().forEach((request, tasks) -> {
            if (round.round() > 0) {
                addReduces(round, request, tasks);
            } else if (2 * tiedMaps.count(round) > reporter.job().layout().maps()) {
                // These have lost their records with a machine, so they are repeats, and far longer than the others.
                tasks.forEach(round::begin);
                addMaps(round, request.first(), tasks);
            } else {
                addMaps(round, request, tasks);
            }
        });
        tied.forEach((request, holders) -> batching.cutAtHolders(holders, executors.mostCores())
                .forEach(maps -> add(round, request, maps, List.of(), Optional.of(holders.get(maps.get(0))))));
    }

    private void addMaps(RoundState round, TaskRequest request, Collection<Integer> tasks) {
        // A batch has only the hosts that its maps have in common, which could be just a suspected one.
        Map<Boolean, List<Integer>> byRisk = tasks.stream()
                .collect(Collectors.partitioningBy(
                        map -> batching.hostsOf(List.of(map)).stream().anyMatch(locality::isSuspected)));
        Stream.concat(
                        byRisk.get(true).stream().map(List::of),
                        batching.cut(byRisk.get(false), executors.mostCores()).stream())
                .forEach(maps -> add(round, request, maps, batching.hostsOf(maps), Optional.empty()));
        reviewLaggards();
    }

    /** Short maps are left to any machine, whose disk then shortens the tail. */
    void reviewLaggards() {
        if (batching.ticksToReadInput() > 1) {
            int batches = queues.values().stream()
                    .filter(queue -> queue.round.round() == 0)
                    .mapToInt(BatchQueue::countFree)
                    .sum();
            placement.avoidLaggards(Laggards.ofLastMaps(rounds.scans(), batches, executors));
        }
    }

    /** From an output that is still good, or that was kept. */
    private boolean answersAtOnce(RoundState round, int task, TaskRequest request) {
        Optional<RoundState.Output> good = round.output(task)
                .filter(output -> !request.again() && output.inputFingerprint() == inputFingerprint(round, task))
                .filter(RoundState.Output::canBeReported);
        if (good.isEmpty() && (round.round() > 0 || !reuse.takeKept(round, task, request.again()))) {
            return false;
        }
        reporter.reportAtOnce(round, task, lineageOfInput(round), good.isPresent());
        return true;
    }

    private void add(
            RoundState round,
            TaskRequest request,
            List<Integer> tasks,
            List<String> hosts,
            Optional<MachineInfo> holder) {
        add(new QueuedBatch(round, request, tasks, hosts, holder, locality.ticks()));
    }

    private void add(QueuedBatch batch) {
        queues.computeIfAbsent(new Key(batch.round, batch.request), key -> new BatchQueue(batch.round, batch.request))
                .add(batch);
    }

    private void addReduces(RoundState round, TaskRequest request, Collection<Integer> tasks) {
        IntFunction<Optional<Feeds.Home>> homes =
                feeds.homesFor(rounds.before(round), round.stripes().get(0));
        StageGraph layout = reporter.job().layout();
        RoundState scan = rounds.scanOf(round);
        // A few reduces that run again are not worth a look at every machine.
        Laggards laggards = round.round() == 1 && request.equals(TaskRequest.PLAIN)
                ? Laggards.of(
                        scan,
                        scan.stripes().size()
                                * reporter.job().stripes().layout().size(1),
                        executors,
                        locality.ticks())
                : Laggards.NONE;
        for (int task : tasks) {
            QueuedBatch batch =
                    new QueuedBatch(round, request, List.of(task), List.of(), Optional.empty(), locality.ticks());
            batch.home = homes.apply(layout.indexOf(task))
                    .filter(home -> !laggards.machines().contains(home.machine()));
            add(batch);
        }
        queues.get(new Key(round, request)).laggards = laggards;
    }

    private long inputFingerprint(RoundState round, int task) {
        return round.round() == 0
                ? 0
                : rounds.before(round).fingerprintOf(reporter.job().layout().indexOf(task));
    }

    private ByteString lineageOfInput(RoundState round) {
        return round.round() == 0
                ? ByteString.EMPTY
                : rounds.before(round).lineage(round.stripes().get(0));
    }

    /**
     * Starts the batch that suits the machine best, if any does. Scans share the cores equally, so a takeover does not hold up the site's own
     * stripes. Within a scan, later rounds and then earlier stripes go first, so that stripes end in turn.
     *
     * @param ids for the run, and for a snapshot if it needs a new one
     * @param hasItsShare whether the machine should leave the rest of a queue to the others
     */
    Optional<BatchAttempt> start(MachineInfo machine, LongSupplier ids, Predicate<BatchQueue> hasItsShare) {
        List<BatchQueue> candidates = queues.values().stream()
                .filter(queue -> mayStart(queue.round) && !hasItsShare.test(queue))
                .filter(queue -> !queue.laggards.excludes(machine, locality.ticks()))
                .filter(queue -> placement.accepts(
                        queue.request, machine, queue.holders().contains(machine)))
                .sorted(comparingInt(this::urgency)
                        .thenComparingInt(queue -> runsOfScan(queue.round))
                        .thenComparingInt(queue -> -queue.round.round())
                        .thenComparingInt(queue -> queue.round.stripes().get(0)))
                .toList();
        return takeFirst(
                        candidates,
                        queue -> queue.take(machine, locality)
                                .map(batch -> queue.withNextOpen(batch, lateHolders.mapsForARun(machine))))
                .or(() -> takeFirst(candidates, queue -> queue.takeOpen(machine, lateHolders.late())))
                .or(() -> takeFirst(
                        Lists.reverse(candidates),
                        queue -> queue.steal(() -> stealing.victim(machine, queue, candidates))))
                .map(batch -> start(batch, machine, ids));
    }

    private Optional<QueuedBatch> takeFirst(
            List<BatchQueue> candidates, Function<BatchQueue, Optional<QueuedBatch>> take) {
        for (BatchQueue queue : candidates) {
            Optional<QueuedBatch> batch = take.apply(queue);
            if (queue.size() == 0) {
                queues.remove(new Key(queue.round, queue.request));
            }
            if (batch.isPresent()) {
                return batch;
            }
        }
        return Optional.empty();
    }

    private BatchAttempt start(QueuedBatch batch, MachineInfo machine, LongSupplier ids) {
        BatchAttempt run = new BatchAttempt(ids.getAsLong(), batch, machine);
        if (run.round.round() > 0) {
            run.input = rounds.before(run.round).snapshot(ids);
            run.lineage = lineageOfInput(run.round);
            run.inputFingerprint = inputFingerprint(run.round, run.tasks.element());
        }
        locality.started(run);
        stealing.started(run);
        run.round.begin(run.tasks.element());
        runsByRound.add(run.round);
        return run;
    }

    void ended(BatchAttempt run) {
        locality.stoppedReading(run);
        runsByRound.remove(run.round);
    }

    private int urgency(BatchQueue queue) {
        return queue.request.goesFirst() || queue.round.round() > 1 ? 0 : 1;
    }

    private int runsOfScan(RoundState round) {
        RoundState scan = rounds.scanOf(round);
        return runsByRound.entrySet().stream()
                .filter(runs -> rounds.scanOf(runs.getElement()).equals(scan))
                .mapToInt(Multiset.Entry::getCount)
                .sum();
    }

    private boolean mayStart(RoundState round) {
        if (round.round() == 0) {
            return true;
        }
        RoundState input = rounds.before(round);
        return input.isComplete()
                && input.lostHolders().isEmpty()
                && executors.silent().stream().noneMatch(input::hasOutputsAt)
                && (executors.unreliable().stream().noneMatch(input::hasOutputsAt)
                        || runningReduces() < Math.max(1, executors.cores() / CORES_PER_SCOUT));
    }

    private int runningReduces() {
        return runsByRound.entrySet().stream()
                .filter(runs -> runs.getElement().round() > 0)
                .mapToInt(Multiset.Entry::getCount)
                .sum();
    }

    /** Whether the reduce reads what a reduce would read that started now. */
    boolean hasLatestInput(BatchAttempt run) {
        return rounds.before(run.round).isLatest(run.input);
    }

    List<Integer> promiseNext(BatchAttempt run, long patienceTicks) {
        BatchQueue queue = queues.get(new Key(run.round, run.batch.request));
        return queue == null || run.round.round() > 0
                ? List.of()
                : queue.promiseNext(run.machine, executors.names().size() == 1, locality, patienceTicks);
    }

    /** Maps whose records are out of reach read their input. That takes longer, so they go first. */
    void untieFromUnfitMachines() {
        for (BatchQueue queue : queues.values()) {
            queue.untie(holder -> !placement.accepts(queue.request, holder, true))
                    .forEach(batch -> batch.assignedTasks().forEach(queue.round::putBackFirst));
        }
        queues.values().removeIf(queue -> queue.size() == 0);
    }

    /** Takes out all batches. */
    List<QueuedBatch> takeAll() {
        List<QueuedBatch> all =
                queues.values().stream().flatMap(queue -> queue.all().stream()).toList();
        queues.clear();
        return all;
    }

    /** The tasks of these queues wait again. */
    void putBack(Predicate<BatchQueue> which) {
        queues.values().stream()
                .filter(which)
                .flatMap(queue -> queue.all().stream())
                .forEach(batch -> batch.assignedTasks().forEach(batch.round::putBack));
        queues.values().removeIf(which);
    }

    /** Whether a batch waits because it must avoid every executor that there is. */
    boolean needsReleasedMachine() {
        return queues.keySet().stream().map(Key::request).anyMatch(placement::needsReleasedMachine);
    }

    /** How many batches wait whose input lies on this machine's host, and that it may run. */
    int localTo(MachineInfo machine) {
        return queues.values().stream()
                .filter(queue -> placement.accepts(queue.request, machine))
                .mapToInt(queue -> queue.countAt(machine.host()))
                .sum();
    }

    /** The machines on which a free core would start a batch. */
    List<MachineInfo> awaitedMachines() {
        return queues.values().stream()
                .filter(queue -> mayStart(queue.round))
                .flatMap(queue ->
                        queue.hasUntied() ? placement.acceptable(queue.request).stream() : queue.holders().stream())
                .distinct()
                .toList();
    }
}
