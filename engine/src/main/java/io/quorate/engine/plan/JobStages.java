package io.quorate.engine.plan;

import static com.google.common.base.Preconditions.checkState;

import io.quorate.engine.model.Assignment;
import io.quorate.engine.model.AttemptOutcome;
import io.quorate.engine.model.JobHandle;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.OutputSnapshot;
import io.quorate.engine.model.TaskBatch;
import io.quorate.engine.plan.RunState.BatchId;
import io.quorate.protocol.model.Stripes;
import io.quorate.protocol.model.TaskLayout;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.Mended;
import io.quorate.protocol.wire.RunTasks;
import io.quorate.protocol.wire.Trouble;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The stages of one open job. Spark decides when and where a batch runs, and runs it again if it fails or its output
 * is lost. Each run first asks here which of its tasks are still wanted, and then reports each as it ends.
 *
 * <p>A stage cannot be changed once Spark has it. So when it no longer fits, it is <em>withdrawn</em>: its tasks that
 * have not started wait for a new stage, and its remaining batches run nothing. That happens when a batch is slow or
 * too large, when a batch lands on a machine that it must avoid, when the stage names too few of the machines that it
 * could now use, and when an output that the stage reads has been replaced.
 */
public final class JobStages {
    /** If more than one machine in so many has had a slow run, the batches are too large for the site. */
    private static final int MACHINES_PER_SLOW_MACHINE = 8;
    /** Every reduce reads each stage's shuffle, so beyond this many, smaller batches are the lesser cost. */
    private static final int MANY_STAGES = 64;
    /** Beyond this, tasks are collected for a tick, so that a trickle of requests does not make a shuffle of each. */
    private static final int MOST_STAGES_AT_ONCE = 6;

    /** Five seconds between tries to replace a lost output that could not be made. */
    private static final int RETRY_TICKS = 10;

    private final JobHandle job;
    private final TaskLayout layout;
    private final ExecutorRegistry executors;
    private final PlannerEffects effects;
    private final JobRounds rounds;
    private final Function<RoundState, Speculation> newSpeculation;
    private final Map<RoundState, Speculation> speculations = new HashMap<>();
    private final List<Stage> stages = new ArrayList<>();
    private final List<BatchQueue> batchQueues = new ArrayList<>();
    /** By stage number. */
    private final List<RoundState> roundsOfStages = new ArrayList<>();

    private final Set<Integer> unfinishedStages = new HashSet<>();

    /** The unfinished stages that name their machines, until they are withdrawn. */
    private final Set<Integer> restrictedStages = new TreeSet<>();

    private final Map<BatchId, Long> latestRuns = new HashMap<>();
    private final Map<Long, RunState> runs = new TreeMap<>();
    /** Those that have had a slow run since batches last shrank. */
    private final Set<String> slowMachines = new HashSet<>();

    private final Batching batching;
    private final IsolatedRetries isolatedRetries = new IsolatedRetries();
    private final ReadFailures readFailures;
    private final Placement placement;

    private long ticks;
    /** A stage of the first round that Spark has not started. The next stripe's waits, so that stripes end in turn. */
    private OptionalInt stageInFront = OptionalInt.empty();

    JobStages(
            JobHandle job,
            Collection<Integer> suspects,
            ExecutorRegistry executors,
            PlannerEffects effects,
            int machinesPerSpeculation) {
        this.job = job;
        this.layout = job.layout();
        this.executors = executors;
        this.effects = effects;
        this.batching = new Batching(job.specification());
        this.placement = new Placement(executors);
        Set<String> overtaken = new HashSet<>();
        this.readFailures = new ReadFailures(job, effects);
        this.rounds = new JobRounds(job);
        this.newSpeculation = round -> new Speculation(round, executors, placement, machinesPerSpeculation, overtaken);
        suspects.forEach(isolatedRetries::suspect);
    }

    public JobHandle job() {
        return job;
    }

    public Batching batching() {
        return batching;
    }

    /** The maps were started before the store had said where all their splits lie. Those still to run are placed anew. */
    public void locatedLate(Map<Integer, List<String>> hosts) {
        batching.locatedLate(hosts);
        stages.stream().filter(stage -> stage.round() == 0).forEach(this::withdraw);
    }

    void ask(RunTasks request) {
        Stage.Request how = new Stage.Request(request.getAgain(), Set.copyOf(request.getAvoidMachinesList()));
        List<Integer> started = rounds.startedBy(request.getTasksList());
        if (started.size() > 1) {
            List<RoundState> separate =
                    started.stream().map(stripe -> rounds.of(0, stripe)).toList();
            rounds.newScan(started);
            separate.forEach(this::retire);
        }
        Stripes stripes = job.stripes();
        for (int jobTask : request.getTasksList()) {
            if (stripes.contains(jobTask)) {
                int task = job.ownTask(jobTask);
                rounds.of(layout.roundOf(task), stripes.stripeOf(jobTask)).ask(task, how);
            } else {
                send(trouble(job.id(), jobTask, "", "job " + job.id() + " has no task " + jobTask));
            }
        }
    }

    /** Ends a scan that another has replaced. */
    private void retire(RoundState scan) {
        scan.clear();
        runs.values().stream().filter(run -> roundOf(run.stage).equals(scan)).forEach(RunState::stop);
    }

    private RoundState roundOf(Stage stage) {
        return roundsOfStages.get(stage.number());
    }

    private Speculation speculationOf(Stage stage) {
        return speculations.computeIfAbsent(roundOf(stage), newSpeculation);
    }

    void tick() {
        for (RunState run : runs.values()) {
            if (++run.ticks >= batching.slowTicks(speculationOf(run.stage).meanTicks()) && run.tasks.size() > 1) {
                relieve(run);
            }
            speculationOf(run.stage).tick(run);
        }
        placement.tick();
        for (int number : List.copyOf(restrictedStages)) {
            if (placement.widen(stages.get(number))) {
                withdraw(stages.get(number));
            }
        }
        if (++ticks % RETRY_TICKS == 0) {
            for (RoundState round : rounds.all()) {
                if (round.round() > 0 && round.hasWaiting()) {
                    RoundState upstream = rounds.before(round);
                    upstream.lost().forEach(task -> upstream.ask(task, Stage.Request.PLAIN));
                }
            }
        }
        submitWaiting(false);
    }

    /** While few machines are slow, only their runs give tasks up, so that the others keep their large batches. */
    private void relieve(RunState slow) {
        slowMachines.add(slow.machine.name());
        if (slowMachines.size() * MACHINES_PER_SLOW_MACHINE > executors.names().size()
                || stages.size() >= MANY_STAGES) {
            shrinkBatches(slow.stage, 1);
            return;
        }
        while (slow.tasks.size() > 1) {
            roundOf(slow.stage).putBackFirst(slow.tasks.removeLast());
        }
    }

    private void shrinkBatches(Stage stage, int fittingMaps) {
        slowMachines.clear();
        batching.shrink(stage, fittingMaps);
        withdraw(stage);
    }

    /** The runs whose task another run has ended first. */
    List<Long> stoppedRuns() {
        return runs.values().stream()
                .filter(run -> run.stopped)
                .map(run -> run.id)
                .toList();
    }

    boolean hasUnfinishedStage() {
        return !unfinishedStages.isEmpty();
    }

    /** Whether a task waits because it must avoid every executor that there is. */
    boolean needsReleasedMachine() {
        return rounds.all().stream()
                .flatMap(round -> round.waitingRequests().stream())
                .anyMatch(placement::needsReleasedMachine);
    }

    void step() {
        if (unfinishedStages.size()
                < MOST_STAGES_AT_ONCE + 2 * job.specification().getStripes()) {
            submitWaiting(true);
        }
    }

    private void submitWaiting(boolean inTurn) {
        for (RoundState round : rounds.all()) {
            boolean waitsForTurn = inTurn && round.round() == 1 && stageInFront.isPresent();
            if (round.hasWaiting()
                    && !waitsForTurn
                    && (round.round() == 0
                            ? !batching.isLocating()
                            : rounds.before(round).isComplete())) {
                submitWaiting(round);
            }
        }
    }

    /** Answers from the outputs that are still good, and makes stages of the other tasks. */
    private void submitWaiting(RoundState state) {
        int round = state.round();
        int stripe = state.stripes().get(0);
        RoundInput input = round == 0 ? RoundInput.NONE : rounds.before(state).asInput(stripe);
        Map<Stage.Request, List<Integer>> alike = new LinkedHashMap<>();
        Set<Stage.Request> placeable = state.waitingRequests();
        placeable.removeIf(placement::needsReleasedMachine);
        if (placeable.isEmpty()) {
            return;
        }
        state.takeWaiting(placeable).forEach((task, request) -> {
            Optional<RoundState.Output> good = state.output(task)
                    .filter(output -> !request.again() && output.inputFingerprint() == inputFingerprint(state, task));
            if (good.isPresent()) {
                report(state, good.get().attempts(), input, true);
            } else {
                alike.computeIfAbsent(request, key -> new ArrayList<>()).add(task);
            }
        });
        alike.forEach((request, tasks) -> {
            List<MachineInfo> machines = placement.restriction(request);
            int scan = rounds.of(0, stripe).stripes().get(0);
            Stage stage = new Stage(
                    job,
                    stages.size(),
                    round,
                    state.stripes(),
                    scan,
                    batches(round, tasks),
                    input,
                    request,
                    machines,
                    pairs(round, request, tasks));
            stages.add(stage);
            roundsOfStages.add(state);
            if (round == 1 && rounds.before(state).stripes().size() > 1) {
                stageInFront = OptionalInt.of(stage.number());
            }
            batchQueues.add(new BatchQueue(stage.batches(), batching::hostsOf));
            unfinishedStages.add(stage.number());
            if (!machines.isEmpty()) {
                restrictedStages.add(stage.number());
            }
            tasks.forEach(task -> state.assign(task, stage));
            effects.stages().add(stage);
        });
    }

    private int pairs(int round, Stage.Request request, List<Integer> tasks) {
        int ahead = rounds.all().stream()
                .filter(other -> other.round() == round)
                .mapToInt(RoundState::assignedCount)
                .sum();
        boolean mayPair = round > 0 && tasks.stream().noneMatch(isolatedRetries::covers);
        return mayPair ? placement.pairs(request, tasks.size(), ahead) : 0;
    }

    private long inputFingerprint(RoundState round, int task) {
        return round.round() == 0 ? 0 : rounds.before(round).fingerprintOf(layout.indexOf(task));
    }

    private List<List<Integer>> batches(int round, List<Integer> tasks) {
        return round == 0
                ? batching.cut(tasks, executors.mostCores())
                : tasks.stream().map(List::of).toList();
    }

    /** By the first task of each of the stage's batches, the hosts that have its input. */
    public Map<Integer, List<String>> hostsOf(Stage stage) {
        return stage.batches().stream().collect(Collectors.toMap(batch -> batch.get(0), batching::hostsOf));
    }

    /** The only machines that may run the stage now, which may be long after its end; empty if any may. */
    public List<MachineInfo> machinesFor(Stage stage) {
        return placement.restriction(stage.request());
    }

    /**
     * Spark has started a run. It replaces any earlier run of the same batch, and whatever that one wrote.
     *
     * @return the tasks to run, which may be none. Empty if the run must fail, because Spark has given it up already
     */
    public Optional<Assignment> start(int stageNumber, int sparkTask, long runId, String executor) {
        Optional<MachineInfo> machine = executors.find(executor);
        BatchId batchId = new BatchId(stageNumber, sparkTask);
        // Without an unfinished stage, Spark waits for no run, and would not try this one again if it failed.
        if (machine.isEmpty() || unfinishedStages.isEmpty() || latestRuns.getOrDefault(batchId, -1L) > runId) {
            return Optional.empty();
        }
        Stage stage = stages.get(stageNumber);
        int batch =
                batchQueues.get(stageNumber).batchOf(sparkTask, machine.get().host());
        leaveFront(stageNumber);
        Optional<Long> earlier = Optional.ofNullable(latestRuns.put(batchId, runId));
        earlier.ifPresent(id -> replaceRun(id, stage));
        boolean fits =
                inputIsCurrent(stage) && placement.acceptable(stage.request()).contains(machine.get());
        if (!fits && !assignedTasks(stage, batch).isEmpty()) {
            withdraw(stage);
        }
        List<Integer> tasks = assignedTasks(stage, batch);
        boolean isolated = tasks.stream().anyMatch(isolatedRetries::covers);
        long fingerprint =
                inputFingerprint(roundOf(stage), stage.batches().get(batch).get(0));
        runs.put(runId, new RunState(runId, stage, batch, machine.get(), isolated, fingerprint, tasks));
        boolean afresh = stage.request().again() || earlier.isPresent();
        List<Integer> following = batchQueues
                .get(stageNumber)
                .following(batch, machine.get(), executors.names().size() == 1)
                .filter(next -> stage.round() == 0 && next < stage.batches().size())
                .map(stage.batches()::get)
                .orElse(List.of());
        TaskBatch taskBatch = new TaskBatch(
                job, stage.round(), stage.stripes(), tasks, following, afresh, isolated, stage.isPaired(batch));
        return Optional.of(new Assignment(runId, machine.get(), taskBatch));
    }

    private void leaveFront(int stageNumber) {
        if (stageInFront.equals(OptionalInt.of(stageNumber))) {
            stageInFront = OptionalInt.empty();
        }
    }

    private boolean inputIsCurrent(Stage stage) {
        return stage.round() == 0 || rounds.before(roundOf(stage)).isCurrent(stage.input());
    }

    private void replaceRun(long earlierId, Stage stage) {
        // A run that never said that it had ended may have killed its JVM.
        Optional.ofNullable(runs.remove(earlierId)).map(run -> run.tasks.peek()).ifPresent(isolatedRetries::suspect);
        RoundState state = roundOf(stage);
        // The last round's outputs are in the store, whatever becomes of the run.
        for (int task : stage.writesShuffle() ? state.tasksOf(earlierId) : List.<Integer>of()) {
            state.discard(task);
            if (!state.isPending(task)) {
                state.assign(task, stage);
            }
        }
    }

    private List<Integer> assignedTasks(Stage stage, int batch) {
        return stage.batches().get(batch).stream()
                .filter(task -> roundOf(stage).isAssigned(task, stage))
                .toList();
    }

    private void withdraw(Stage stage) {
        restrictedStages.remove(stage.number());
        Set<Integer> running = new HashSet<>();
        for (RunState run : runs.values()) {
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

    /** What a run is told when it has reported a task. */
    public enum Next {
        RUN_NEXT_TASK,
        FINISH,
        /** The run has been replaced, so Spark must not keep what it wrote. */
        FAIL
    }

    /** The running task of a run has ended. */
    public Next taskEnded(long runId, TaskReport report) {
        RunState run = runs.get(runId);
        if (run == null || run.tasks.isEmpty()) {
            return run != null && run.stopped ? Next.FINISH : Next.FAIL;
        }
        int task = run.tasks.remove();
        run.endedTasks++;
        speculationOf(run.stage).taskEnded(run, task, report, runs.values());
        RoundState state = roundOf(run.stage);
        if (report instanceof TaskReport.Computed computed) {
            int reported = computed.attempts().get(0).getTask();
            checkState(reported == task, "run %s reports task %s, not %s", runId, reported, task);
            state.put(
                    task,
                    new RoundState.Output(
                            computed.attempts(),
                            run.stage.number(),
                            run.id,
                            run.machine,
                            computed.fingerprints(),
                            run.inputFingerprint));
            isolatedRetries.succeeded(task);
            answer(run.stage, computed.attempts());
        } else if (report instanceof TaskReport.InputMissing missing) {
            List<Long> lost = readFailures.runsToReplace(rounds.before(roundOf(run.stage)), task, missing);
            readFailed(run, task, lost, false, "a block is incomplete");
        } else {
            endedWithoutOutput(run, task, ((TaskReport.NoOutput) report).outcome());
        }
        return run.tasks.isEmpty() ? Next.FINISH : Next.RUN_NEXT_TASK;
    }

    private void endedWithoutOutput(RunState run, int task, AttemptOutcome outcome) {
        if (outcome instanceof AttemptOutcome.Failed failure) {
            failed(run.stage, failure.attempt());
        } else if (outcome instanceof AttemptOutcome.Killed killed && isolatedRetries.isKilledAgain(task)) {
            failed(run.stage, killed.attempt());
        } else if (outcome instanceof AttemptOutcome.DamagedSegment damage) {
            List<Long> writers = run.stage.input().wanted().sources().stream()
                    .filter(source -> source.tasks().contains(damage.upstreamTask()))
                    .map(OutputSnapshot.Source::run)
                    .toList();
            readFailed(run, task, writers, true, damage.description());
        } else {
            isolatedRetries.suspect(task);
            roundOf(run.stage).putBack(task);
        }
    }

    private void readFailed(RunState run, int task, List<Long> upstreamRuns, boolean altered, String description) {
        RoundState state = roundOf(run.stage);
        if (readFailures.isTooOften(task)) {
            String text = "its input was unreadable again: " + description;
            failed(run.stage, trouble(job.id(), task, run.machine.name(), text));
            return;
        }
        RoundState upstream = rounds.before(roundOf(run.stage));
        state.putBack(task);
        for (long upstreamRun : upstreamRuns) {
            if (readFailures.needsAnotherReader(upstream, upstreamRun, run.machine.name(), altered, description)) {
                state.avoid(task, Set.of(run.machine.name()));
            }
        }
    }

    /** Spark could not fetch what this run wrote. If its executor has died, Spark's recomputation is all that is needed. */
    void fetchFailed(long runId) {
        for (RoundState round : rounds.all()) {
            round.holderOf(runId)
                    .flatMap(holder -> executors.find(holder.executor()))
                    .ifPresent(holder ->
                            readFailures.replace(round, runId, holder.name(), false, "Spark could not fetch a block"));
        }
    }

    private void failed(Stage stage, Attempt attempt) {
        isolatedRetries.failed(attempt.getTask(), attempt.getResult().getFailure());
        if (!attempt.hasResult() || stage.stripes().size() == 1) {
            answer(stage, Collections.nCopies(stage.stripes().size(), attempt));
            return;
        }
        // One stripe's failure must not be reported as another's, so from now on each has a scan of its own.
        for (int stripe : stage.stripes()) {
            rounds.newScan(List.of(stripe)).ask(attempt.getTask(), new Stage.Request(true, Set.of()));
        }
        retire(roundOf(stage));
    }

    private void answer(Stage stage, List<Attempt> attempts) {
        roundOf(stage).release(attempts.get(0).getTask());
        readFailures.forget(attempts.get(0).getTask());
        report(roundOf(stage), attempts, stage.input(), false);
    }

    /** If the run failed, Spark will try the batch again, so its tasks stay with their stage. */
    public void runEnded(long runId, boolean succeeded) {
        RunState run = runs.remove(runId);
        if (run == null) {
            return;
        }
        placement.runEnded(run, succeeded);
        if (succeeded && !run.tasks.isEmpty()) {
            // The run ended early, most likely because the batch's output did not fit in memory.
            shrinkBatches(run.stage, run.endedTasks);
        }
    }

    /** A disk may have room for a probe and not for this job's tasks. So the job avoids the machine, and says why. */
    public void diskFailed(long runId, String description) {
        RunState run = runs.get(runId);
        if (run != null && !run.tasks.isEmpty() && placement.avoid(run.machine.name())) {
            Mended.Builder notice = Mended.newBuilder()
                    .setJobId(job.id())
                    .setTask(job.jobTask(run.tasks.element(), run.stage.stripes().get(0)))
                    .setDescription(description)
                    .setMachineWithDiskError(run.machine.name());
            effects.events().add(EngineEvent.newBuilder().setMended(notice).build());
        }
    }

    /** As a failed run, but it does not count against its machine, since the fault usually lies with the input's holder. */
    public void runFailedToFetch(long runId) {
        runs.remove(runId);
    }

    /**
     * The error says why Spark gave the stage up, if it did. That is the tasks' trouble only if a new stage would be
     * no different.
     */
    public void stageEnded(int stageNumber, Optional<String> error) {
        Stage stage = stages.get(stageNumber);
        leaveFront(stageNumber);
        unfinishedStages.remove(stageNumber);
        restrictedStages.remove(stageNumber);
        boolean troubled = error.isPresent() && inputIsCurrent(stage) && !placement.isTooWide(stage);
        runs.values().removeIf(run -> run.stage.number() == stageNumber || unfinishedStages.isEmpty());
        for (int batch = 0; batch < stage.batches().size(); batch++) {
            for (int task : assignedTasks(stage, batch)) {
                if (troubled) {
                    failed(stage, trouble(job.id(), task, "", "Spark gave its stage up: " + error.orElseThrow()));
                } else {
                    roundOf(stage).putBack(task);
                }
            }
        }
        if (unfinishedStages.isEmpty()) {
            // Spark may have been making a finished stage's lost outputs again, for a stage that has now ended.
            rounds.all().forEach(RoundState::putAllBack);
        }
    }

    /** Gives each stripe's attempt the number that the coordinator knows. */
    private void report(RoundState round, List<Attempt> attempts, RoundInput input, boolean repeated) {
        checkState(
                attempts.size() == round.stripes().size(),
                "%s attempts for the stripes %s",
                attempts.size(),
                round.stripes());
        for (int index = 0; index < attempts.size(); index++) {
            send(attempts.get(index).toBuilder()
                    .setTask(job.jobTask(
                            attempts.get(index).getTask(), round.stripes().get(index)))
                    .setConsumed(input.wanted().lineage())
                    .setRepeated(repeated)
                    .build());
        }
    }

    static Attempt trouble(String jobId, int task, String machine, String description) {
        return Attempt.newBuilder()
                .setJobId(jobId)
                .setTask(task)
                .setMachine(machine)
                .setTrouble(Trouble.newBuilder().setDescription(description))
                .build();
    }

    private void send(Attempt attempt) {
        effects.events().add(EngineEvent.newBuilder().setAttempt(attempt).build());
    }
}
