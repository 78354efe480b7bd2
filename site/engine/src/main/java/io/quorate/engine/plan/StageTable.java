package io.quorate.engine.plan;

import com.google.common.collect.Lists;
import io.quorate.engine.model.JobHandle;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.ShuffleId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Makes stages of one job's waiting tasks, and knows which of them Spark has not finished.
 *
 * <p>A stage cannot be changed once Spark has it. So when it no longer fits, it is <em>withdrawn</em>: its tasks that
 * have not started wait for a new stage, and its remaining batches run nothing. That happens when a batch is slow or
 * too large, when a batch lands on a machine that it must avoid, when the stage names too few of the machines that it
 * could now use, and when an output that the stage reads has been replaced.
 */
final class StageTable {
    /** Beyond this, tasks are collected for a tick, so that a trickle of requests does not make a shuffle of each. */
    private static final int MOST_STAGES_AT_ONCE = 6;

    private final JobHandle job;
    private final JobRounds rounds;
    private final ExecutorRegistry executors;
    private final Batching batching;
    private final Placement placement;
    private final IsolatedRetries isolatedRetries;
    private final AttemptReporter reporter;
    private final Reuse reuse;
    private final SetAsideTable setAside;
    private final DeferredMaps deferred;

    private record Entry(TaskSet stage, BatchQueue queue, RoundState round) {}

    /** By number, those that Spark may still run a task of. */
    private final NavigableMap<Integer, Entry> entries = new TreeMap<>();

    private int stagesMade;
    private final Set<Integer> unfinishedStages = new HashSet<>();

    /** The unfinished stages that name their machines, until they are withdrawn. */
    private final Set<Integer> restrictedStages = new TreeSet<>();

    /** Of the unfinished stages whose tasks name different executors. */
    private final Map<Integer, Destinations> destinations = new TreeMap<>();

    /** A stage of the first round that Spark has not started. The next stripe's waits, so that stripes end in turn. */
    private OptionalInt stageInFront = OptionalInt.empty();

    StageTable(
            ExecutorRegistry executors,
            Batching batching,
            Placement placement,
            IsolatedRetries isolatedRetries,
            AttemptReporter reporter,
            Reuse reuse,
            SetAsideTable setAside,
            DeferredMaps deferred) {
        this.setAside = setAside;
        this.deferred = deferred;
        this.reuse = reuse;
        this.job = reporter.job();
        this.rounds = reuse.rounds();
        this.executors = executors;
        this.batching = batching;
        this.placement = placement;
        this.isolatedRetries = isolatedRetries;
        this.reporter = reporter;
    }

    /** Those that have not been {@linkplain #takeStale forgotten}, in the order of their numbers. */
    List<TaskSet> all() {
        return entries.values().stream().map(Entry::stage).toList();
    }

    boolean has(int number) {
        return entries.containsKey(number);
    }

    TaskSet get(int number) {
        return entries.get(number).stage();
    }

    int countMade() {
        return stagesMade;
    }

    boolean hasUnfinished() {
        return !unfinishedStages.isEmpty();
    }

    /** The unfinished stages that name their machines, and have not been withdrawn. */
    List<TaskSet> restricted() {
        return restrictedStages.stream().map(this::get).toList();
    }

    /** Spark has started a task of this stage. */
    void started(TaskSet stage, int sparkTask) {
        Optional.ofNullable(destinations.get(stage.number())).ifPresent(named -> named.started(sparkTask));
        leaveFront(stage.number());
    }

    BatchQueue queueOf(TaskSet stage) {
        return entries.get(stage.number()).queue();
    }

    /** Those that Spark has not wholly started. */
    long countAwaitingCores() {
        return unfinishedStages.stream()
                .map(number -> entries.get(number).queue())
                .filter(BatchQueue::awaitsCores)
                .count();
    }

    /** The machines on which a free core would start a task. If Spark has started every task once, it can only have retries left. */
    List<MachineInfo> awaitedMachines() {
        boolean onlyRetries = countAwaitingCores() == 0;
        return unfinishedStages.stream()
                .map(this::get)
                .filter(stage -> onlyRetries || queueOf(stage).awaitsCores())
                .flatMap(stage -> awaitedBy(stage).stream())
                .distinct()
                .filter(executors::isAlive)
                .toList();
    }

    private Collection<MachineInfo> awaitedBy(TaskSet stage) {
        Destinations named = destinations.get(stage.number());
        if (named != null && queueOf(stage).awaitsCores()) {
            return named.awaited();
        }
        return stage.machines().isEmpty() ? placement.acceptable(stage.request()) : stage.machines();
    }

    /** By Spark task, the only machines that may run it now; empty if any may. */
    IntFunction<List<MachineInfo>> machinesFor(TaskSet stage) {
        List<MachineInfo> all = placement.restriction(stage.request());
        return Optional.ofNullable(destinations.get(stage.number()))
                .flatMap(Destinations::atFirst)
                .orElse(task -> all);
    }

    /** To be called at each tick. The stages that Spark would finish late or never, each only once. None has a run that a new submission would end. */
    List<TaskSet> takeStranded(Collection<BatchAttempt> runs) {
        Set<Integer> idle = new TreeSet<>(destinations.keySet());
        runs.stream().filter(run -> executors.isAlive(run.machine)).forEach(run -> idle.remove(run.stage.number()));
        idle.removeIf(number -> !destinations.get(number).onlyStrandedAreLeft(executors));
        destinations.keySet().removeAll(idle);
        return idle.stream().map(this::get).toList();
    }

    void ended(TaskSet stage) {
        destinations.remove(stage.number());
        leaveFront(stage.number());
        unfinishedStages.remove(stage.number());
        restrictedStages.remove(stage.number());
    }

    /**
     * Forgets the stages that nothing will run or read again, and returns them. A stage is needed while it has a task or a run, or its shuffle
     * holds a wanted output. So are those that it was made from, since Spark may have to make it again.
     */
    List<TaskSet> takeStale(Collection<BatchAttempt> runs) {
        Set<ShuffleId> needed = new HashSet<>();
        rounds.all().stream()
                .filter(round -> round.round() < job.layout().lastRound())
                .forEach(round -> needed.addAll(round.shuffles()));
        unfinishedStages.forEach(number -> needed.add(new ShuffleId(job.serial(), number)));
        runs.forEach(run -> needed.add(run.stage.shuffle()));
        List<TaskSet> stale = new ArrayList<>();
        for (TaskSet stage : Lists.reverse(all())) {
            if (needed.contains(stage.shuffle()) || hasAssignedTask(stage)) {
                needed.addAll(stage.input().shuffles());
            } else {
                stale.add(stage);
                entries.remove(stage.number());
            }
        }
        reuse.useOnly(needed);
        return stale;
    }

    /** Discards all intermediate outputs that lie in these shuffles or were made from them, since any of them keeps the shuffles needed. */
    void abandon(Set<ShuffleId> shuffles) {
        Set<ShuffleId> abandoned = new HashSet<>(shuffles);
        for (TaskSet stage : all()) {
            if (stage.writesShuffle()
                    && !Collections.disjoint(abandoned, stage.input().shuffles())) {
                abandoned.add(stage.shuffle());
            }
        }
        rounds.all().forEach(round -> round.discardOutputsIn(abandoned));
    }

    private boolean hasAssignedTask(TaskSet stage) {
        return IntStream.range(0, stage.batches().size())
                .anyMatch(batch -> !assignedTasks(stage, batch).isEmpty());
    }

    void step() {
        if (unfinishedStages.size()
                < MOST_STAGES_AT_ONCE + 2 * job.specification().getStripes()) {
            submitWaiting(true);
        }
    }

    void submitWaiting(boolean inTurn) {
        for (RoundState round : rounds.all()) {
            boolean waitsForTurn = inTurn && round.round() == 1 && stageInFront.isPresent();
            if (round.hasWaiting()
                    && !waitsForTurn
                    && (round.round() == 0 ? !batching.isLocating() : isReadable(rounds.before(round)))) {
                submitWaiting(round);
            }
        }
    }

    /** Answers from the outputs that are still good or were kept, and makes stages of the other tasks. */
    private void submitWaiting(RoundState state) {
        int round = state.round();
        int stripe = state.stripes().get(0);
        RoundInput input = round == 0 ? RoundInput.NONE : rounds.before(state).asInput(stripe);
        Map<TaskSet.Request, List<Integer>> alike = new LinkedHashMap<>();
        Map<TaskSet.Request, SortedMap<Integer, MachineInfo>> holders = new LinkedHashMap<>();
        Set<TaskSet.Request> placeable = state.waitingRequests();
        placeable.removeIf(placement::needsReleasedMachine);
        if (placeable.isEmpty()) {
            return;
        }
        state.takeWaiting(placeable).forEach((task, request) -> {
            Optional<RoundState.Output> good = state.output(task)
                    .filter(output -> !request.again() && output.inputFingerprint() == inputFingerprint(state, task))
                    .filter(RoundState.Output::canBeReported);
            boolean isSpare = round == 0
                    && !request.again()
                    && state.output(task)
                            .filter(output -> executors.isSuspected(output.holder()))
                            .isPresent();
            if (isSpare) {
                alike.computeIfAbsent(request, key -> new ArrayList<>()).add(task);
            } else if (good.isPresent()) {
                reporter.report(state, good.get().toReport(), input, true);
                deferred.mapEnded(task);
            } else if (round == 0 && reuse.takeKept(state, task, request.again())) {
                reporter.report(state, state.output(task).orElseThrow().toReport(), input, false);
                deferred.mapEnded(task);
            } else {
                Optional<SetAsideRecords> records = setAside.find(state, task, request);
                if (records.isPresent()) {
                    holders.computeIfAbsent(request, key -> new TreeMap<>())
                            .put(task, records.get().holder());
                } else if (!deferred.maybeDefer(state, task, request)) {
                    alike.computeIfAbsent(request, key -> new ArrayList<>()).add(task);
                }
            }
        });
        alike.forEach((request, tasks) -> {
            TaskSet stage = add(state, batches(round, tasks), input, request, pairs(round, request, tasks), false);
            Optional<Destinations> atInput = round > 0 || request.equals(TaskSet.Request.PLAIN)
                    ? Optional.empty()
                    : Destinations.atInput(
                            Lists.transform(stage.batches(), batching::hostsOf), placement.acceptable(request));
            atInput.ifPresent(any -> queueOf(stage).dealByNumber());
            atInput.or(() -> Destinations.sampledFrom(stage))
                    .ifPresent(named -> destinations.put(stage.number(), named));
        });
        holders.forEach((request, byMap) -> addAtHolders(state, request, byMap));
    }

    private void addAtHolders(RoundState scan, TaskSet.Request request, SortedMap<Integer, MachineInfo> holders) {
        List<List<Integer>> batches = batching.cutAtHolders(
                List.copyOf(holders.keySet()),
                executors.mostCores(),
                map -> holders.get(map).executor());
        TaskSet stage = add(scan, batches, RoundInput.NONE, request, 0, true);
        queueOf(stage).dealByNumber();
        if (executors.size() > 1) {
            List<List<MachineInfo>> named = batches.stream()
                    .map(batch -> List.of(holders.get(batch.get(0))))
                    .toList();
            destinations.put(stage.number(), new Destinations(named.size(), named::get));
        }
    }

    private TaskSet add(
            RoundState state,
            List<List<Integer>> batches,
            RoundInput input,
            TaskSet.Request request,
            int pairs,
            boolean readsSetAside) {
        List<MachineInfo> machines = placement.restriction(request);
        int scan = rounds.of(0, state.stripes().get(0)).stripes().get(0);
        TaskSet stage = new TaskSet(
                job,
                stagesMade++,
                state.round(),
                state.stripes(),
                scan,
                batches,
                input,
                request,
                machines,
                pairs,
                readsSetAside);
        entries.put(stage.number(), new Entry(stage, new BatchQueue(batches, batching::hostsOf), state));
        if (state.round() == 1 && rounds.before(state).stripes().size() > 1) {
            stageInFront = OptionalInt.of(stage.number());
        }
        unfinishedStages.add(stage.number());
        if (!machines.isEmpty() && !readsSetAside) {
            restrictedStages.add(stage.number());
        }
        batches.forEach(batch -> batch.forEach(task -> state.assign(task, stage)));
        reporter.effects().stages().add(stage);
        return stage;
    }

    private int pairs(int round, TaskSet.Request request, List<Integer> tasks) {
        int ahead = rounds.all().stream()
                .filter(other -> other.round() == round)
                .mapToInt(RoundState::assignedCount)
                .sum();
        boolean mayPair = round > 0 && tasks.stream().noneMatch(isolatedRetries::covers);
        return mayPair ? placement.pairs(request, tasks.size(), ahead) : 0;
    }

    private List<List<Integer>> batches(int round, List<Integer> tasks) {
        return round == 0
                ? batching.cut(tasks, executors.mostCores())
                : tasks.stream().map(List::of).toList();
    }

    long inputFingerprint(RoundState round, int task) {
        return round.round() == 0
                ? 0
                : rounds.before(round).fingerprintOf(job.layout().indexOf(task));
    }

    RoundState roundOf(TaskSet stage) {
        return entries.get(stage.number()).round();
    }

    boolean inputIsCurrent(TaskSet stage) {
        return stage.round() == 0
                || (isReadable(rounds.before(roundOf(stage)))
                        && rounds.before(roundOf(stage)).isCurrent(stage.input()));
    }

    /** A reduce that started now would only hold its core, if it had to fetch from a silent executor. */
    private boolean isReadable(RoundState input) {
        return input.isComplete() && executors.suspected().stream().noneMatch(input::hasFilesAt);
    }

    List<Integer> assignedTasks(TaskSet stage, int batch) {
        return stage.batches().get(batch).stream()
                .filter(task -> roundOf(stage).isAssigned(task, stage))
                .toList();
    }

    private void leaveFront(int stageNumber) {
        if (stageInFront.equals(OptionalInt.of(stageNumber))) {
            stageInFront = OptionalInt.empty();
        }
    }

    void withdraw(TaskSet stage, Collection<BatchAttempt> runs) {
        restrictedStages.remove(stage.number());
        Set<Integer> running = new HashSet<>();
        for (BatchAttempt run : runs) {
            if (run.stage.number() == stage.number() && !run.tasks.isEmpty()) {
                running.add(run.tasks.peek());
                run.tasks.retainAll(List.of(run.tasks.peek()));
            }
        }
        for (int batch = 0; batch < stage.batches().size(); batch++) {
            assignedTasks(stage, batch).stream()
                    .filter(task -> !running.contains(task))
                    .forEach(roundOf(stage)::putBack);
        }
    }
}
