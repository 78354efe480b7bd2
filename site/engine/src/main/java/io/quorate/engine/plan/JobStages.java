package io.quorate.engine.plan;

import static com.google.common.base.Preconditions.checkState;
import static io.quorate.engine.plan.AttemptReporter.trouble;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.quorate.engine.model.Assignment;
import io.quorate.engine.model.AttemptOutcome;
import io.quorate.engine.model.JobHandle;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.OutputSnapshot;
import io.quorate.engine.model.TaskBatch;
import io.quorate.exchange.OutputId;
import io.quorate.exchange.Pull;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.model.StageGraph;
import io.quorate.protocol.model.Stripes;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.RunTasks;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The tasks of one open job. A free core takes a batch from its {@link TaskQueue}, and the run then reports each task as it ends. An output
 * counts from that report on, whatever becomes of the run.
 */
public final class JobStages {
    /** While each core has so many batches before it, a preparation's run may take so many times as long. */
    private static final int WAVES_OF_OTHER_WORK = 4;

    private final JobHandle job;
    private final Priority priority;
    private final StageGraph layout;
    private final ExecutorRegistry executors;
    private final AttemptReporter reporter;
    private final TaskQueue queue;
    private final JobRounds rounds;
    private final Reuse reuse;
    private final Function<RoundState, Speculation> newSpeculation;
    private final Map<RoundState, Speculation> speculations = new HashMap<>();

    private final Map<Long, BatchAttempt> runs = new TreeMap<>();
    private final SetMultimap<String, BatchAttempt> runsByExecutor = LinkedHashMultimap.create();

    /** By ID, those that runs read. */
    private final Map<Long, OutputSnapshot> snapshots = new HashMap<>();

    private final Multiset<Long> readers = HashMultiset.create();

    /** Those that have lost a vote since they last ran a task. What they keep of the job, such as its sample, may be why. */
    private final Set<String> doubtedMachines = new HashSet<>();

    private final Batching batching;
    private final IsolatedRetries isolatedRetries = new IsolatedRetries();
    private final FailedRuns failedRuns = new FailedRuns();
    private final ReadFailures readFailures;

    private final Remakes remakes;
    private final Placement placement;
    private final SetAsideTable setAside;
    private final DeferredMaps deferred;
    private final LateHolders lateHolders;

    private final SampleBoard samples = new SampleBoard();

    private long ticks;
    private long lastRun;
    private boolean hasObsoleteOutputs;

    private boolean windingDown;
    private boolean paused;
    private boolean makingWay;
    private boolean endedTask;

    private boolean outranked;

    JobStages(
            Reuse reuse,
            Priority priority,
            Collection<Integer> suspects,
            ExecutorRegistry executors,
            Feeds feeds,
            PlannerEffects effects,
            int machinesPerSpeculation) {
        this.job = reuse.job();
        this.reuse = reuse;
        this.priority = priority;
        this.layout = job.layout();
        this.executors = executors;
        this.reporter = new AttemptReporter(job, effects);
        this.batching = new Batching(job.specification(), job.preparing());
        this.placement = new Placement(executors);
        Set<String> overtaken = new HashSet<>();
        this.readFailures = new ReadFailures(job, effects);
        this.rounds = reuse.rounds();

        this.setAside = new SetAsideTable(reuse, placement);
        this.deferred = new DeferredMaps(rounds, setAside, layout.maps());
        this.lateHolders = new LateHolders(executors, batching, machinesPerSpeculation);
        this.queue =
                new TaskQueue(executors, feeds, batching, placement, reporter, reuse, setAside, deferred, lateHolders);
        this.remakes = new Remakes(rounds, queue, executors, runs.values());
        this.newSpeculation = round -> new Speculation(round, executors, placement, machinesPerSpeculation, overtaken);
        suspects.forEach(isolatedRetries::suspect);
    }

    public JobHandle job() {
        return job;
    }

    public Reuse reuse() {
        return reuse;
    }

    public Batching batching() {
        return batching;
    }

    public SampleBoard samples() {
        return samples;
    }

    SetAsideTable setAside() {
        return setAside;
    }

    Set<MachineInfo> slowMachines() {
        return queue.stealing().slowMachines();
    }

    void ask(RunTasks request) {
        TaskRequest how = new TaskRequest(request.getAgain(), Set.copyOf(request.getAvoidMachinesList()));
        if (how.again()) {
            doubtedMachines.addAll(how.avoided());
        }
        for (List<Integer> started : reuse.scansOf(rounds.startedBy(request.getTasksList()))) {
            List<RoundState> separate =
                    started.stream().map(stripe -> rounds.of(0, stripe)).toList();
            rounds.newScan(started);
            separate.forEach(this::retire);
        }
        Stripes stripes = job.stripes();
        for (int jobTask : request.getTasksList()) {
            if (stripes.contains(jobTask)) {
                int inStripe = stripes.taskInStripe(jobTask);
                int task = inStripe < layout.maps() ? inStripe : job.ownTask(jobTask);
                RoundState round = rounds.of(layout.roundOf(task), stripes.stripeOf(jobTask));
                if (how.again()) {
                    reuse.discardRecords(task);
                }
                round.ask(task, how);
            } else {
                reporter.send(trouble(job.id(), jobTask, "", "job " + job.id() + " has no task " + jobTask));
            }
        }
        remakes.askForNeeded();
    }

    /** Ends a scan that another has replaced. */
    private void retire(RoundState scan) {
        runs.values().stream().filter(run -> run.round.equals(scan)).forEach(BatchAttempt::stop);
        queue.putBack(batches -> batches.round.equals(scan));
        scan.clear();
        deferred.resumeAll();
        hasObsoleteOutputs = true;
    }

    private Speculation speculationOf(RoundState round) {
        return speculations.computeIfAbsent(round, newSpeculation);
    }

    void tick() {
        ticks++;
        // Runs that wait for a sample are not slow: other runs and second attempts would wait for it too.
        for (BatchAttempt run : samples.tick() ? List.<BatchAttempt>of() : runs.values()) {
            if (++run.ticks >= slowTicks(run)) {
                run.putBackUnstarted();
            }
            speculationOf(run.round).tick(run);
        }
        lateHolders.tick(runs.values(), queue.queues());
        placement.tick();
        queue.reviewLaggards();
        queue.locality().tick();
        deferred.tick(batching.slowTicks(OptionalLong.empty()));
        workAroundSuspects();
        remakes.tick();
    }

    /**
     * A slow run loses its other tasks, and its machine has then read them ahead in vain. No peer waits for a preparation's
     * maps, so that gains nothing there while every core has other work.
     */
    private long slowTicks(BatchAttempt run) {
        boolean nobodyWaits = job.preparing() && queue.size() >= WAVES_OF_OTHER_WORK * executors.cores();
        return batching.slowTicks(speculationOf(run.round).meanTicks()) * (nobodyWaits ? WAVES_OF_OTHER_WORK : 1);
    }

    /** A suspected machine gets no further task. What an unreliable one is running gets a second attempt beside it. */
    void workAroundSuspects() {
        for (BatchAttempt run : busyRuns()) {
            if (!placement.accepts(run)) {
                run.putBackUnstarted();
            }
            if (executors.unreliable().contains(run.machine)
                    && run.tasks.size() == 1
                    && speculationOf(run.round).addAttemptBeside(run)
                    && executors.silent().contains(run.machine)) {
                run.hasFallenSilent = true;
                queue.locality().stoppedReading(run);
                // Its task may be what has frozen the JVM.
                isolatedRetries.lostItsJvm(run, executors.size() - 1);
            }
        }
        queue.untieFromUnfitMachines();
        remakes.askForNeeded();
    }

    void holderRecovered(MachineInfo sound) {
        remakes.cancel(sound);
    }

    /** Roughly how long the other machines would need to make this one's outputs again. */
    long ticksToReplace(MachineInfo holder) {
        return roundsWithOutputs()
                        .mapToLong(round -> round.tasksAt(holder).size()
                                * speculationOf(round).meanTicks().orElse(0))
                        .sum()
                / Math.max(1, executors.cores() - holder.cores());
    }

    /** Those of the last round are in the store. */
    private Stream<RoundState> roundsWithOutputs() {
        return rounds.all().stream().filter(round -> round.round() < layout.lastRound());
    }

    boolean hasOutputsAt(MachineInfo holder) {
        return roundsWithOutputs().anyMatch(round -> round.hasOutputsAt(holder));
    }

    /** Those that are wanted, or that a run reads. */
    Stream<OutputId> liveOutputs() {
        return Stream.concat(
                roundsWithOutputs()
                        .flatMap(round -> round.outputs().stream())
                        .map(output -> output.place().id()),
                snapshots.values().stream()
                        .flatMap(snapshot -> snapshot.shares().values().stream())
                        .flatMap(share -> IntStream.range(0, share.size()).mapToObj(share::output)));
    }

    /** Whether an output may have ceased to be live since this was last asked. */
    boolean takeObsolescence() {
        boolean was = hasObsoleteOutputs;
        hasObsoleteOutputs = false;
        return was;
    }

    /** Empty once no run reads it, or will. */
    Optional<OutputSnapshot> snapshot(long id) {
        return Optional.ofNullable(snapshots.get(id))
                .or(() -> rounds.all().stream()
                        .flatMap(round -> round.latestSnapshot().stream())
                        .filter(latest -> latest.id() == id)
                        .findFirst());
    }

    /** A paused job keeps its outputs. Its running tasks are stopped, and wait with all the others. */
    void follow(Preemption preemption) {
        outranked = preemption.outranks(priority);
        boolean wasPaused = paused;
        paused = preemption.pauses(job().id(), priority);
        if (paused && !wasPaused) {
            runs.values().forEach(BatchAttempt::stop);
        }
    }

    Priority priority() {
        return priority;
    }

    boolean isPaused() {
        return paused;
    }

    private boolean startsTasks() {
        return !paused && !makingWay;
    }

    /** A job that makes way for an equal starts no task, and its running tasks go on: see {@link CoreSharing}. */
    void setMakingWay(boolean now) {
        if (now && !makingWay) {
            runs.values().forEach(BatchAttempt::putBackUnstarted);
        }
        makingWay = now;
    }

    /** To be called once at each tick. */
    CoreClaim takeCoreClaim() {
        int cores = busyRuns().size();
        boolean hasWork = !paused && hasPendingTask() && (makingWay || isUnderWay());
        CoreClaim claim = new CoreClaim(hasWork, cores, cores == 0 || queue.startable() > 0, endedTask);
        endedTask = false;
        return claim;
    }

    /** The runs that have a task, and so are not about to give their cores back. */
    List<BatchAttempt> busyRuns() {
        return runs.values().stream().filter(run -> !run.tasks.isEmpty()).toList();
    }

    List<MachineInfo> awaitedMachines() {
        return queue.awaitedMachines();
    }

    /** A job has left its scratch space to this one, which should not go on avoiding the machines that it found full. */
    void roomWasMade() {
        placement.forgiveSoon();
    }

    /** The coordinator cannot see the engine wait, so each task that waits for a core is answered with this trouble. */
    void giveUpQueued(String description) {
        for (QueuedBatch batch : queue.takeAll()) {
            for (int task : batch.assignedTasks()) {
                batch.round.release(task);
                deferred.mapEnded(task);
                List<Attempt> troubles =
                        Collections.nCopies(batch.round.stripes().size(), trouble(job.id(), task, "", description));
                reporter.report(batch.round, troubles, ByteString.EMPTY);
            }
        }
    }

    /** The running tasks end, and no other starts. */
    void windDown() {
        if (!windingDown) {
            windingDown = true;
            runs.values().forEach(BatchAttempt::putBackUnstarted);
            queue.putBack(any -> true);
        }
        dropWaitingIfWindingDown();
    }

    private void dropWaitingIfWindingDown() {
        if (windingDown) {
            rounds.all()
                    .forEach(round -> round.takeWaiting(round.waitingRequests(), any -> true)
                            .keySet()
                            .forEach(round::release));
        }
    }

    Collection<BatchAttempt> runs() {
        return runs.values();
    }

    void step() {
        deferred.step(
                () -> rounds.all().stream().mapToInt(RoundState::assignedCount).sum() < executors.cores());
        dropWaitingIfWindingDown();
        if (!paused && !reuse.awaitsMachines()) {
            queue.admitWaiting();
        }
    }

    /** Notes what the machine's reduces wait for. Returns its runs that should give up their running task. */
    List<Long> heardFrom(MachineInfo machine, List<Heartbeat.Wait> waits) {
        List<Long> stopped = new ArrayList<>();
        boolean needsInput = false;
        for (BatchAttempt run : runsByExecutor.get(machine.executor())) {
            run.waiting = waits.stream().filter(wait -> wait.run() == run.id).findFirst();
            needsInput |= remakes.stopIfInVain(run);
            if (run.stopped) {
                stopped.add(run.id);
            }
        }
        if (needsInput) {
            remakes.askForNeeded();
        }
        return stopped;
    }

    boolean hasPendingTask() {
        return rounds.all().stream().anyMatch(round -> round.pendingCount() > 0);
    }

    /** Whether it has a run, or a batch that waits only for a core. */
    boolean isUnderWay() {
        return !runs.isEmpty() || queue.startable() > 0;
    }

    /** How many batches free cores could start now. */
    int startable() {
        return startsTasks() ? queue.startable() : 0;
    }

    /** The ID of the run that it started last. */
    long lastRun() {
        return lastRun;
    }

    /** Whether a task waits because it must avoid every executor that there is. */
    boolean needsReleasedMachine() {
        return queue.needsReleasedMachine()
                || rounds.all().stream()
                        .flatMap(round -> round.waitingRequests().stream())
                        .anyMatch(placement::needsReleasedMachine);
    }

    /**
     * Gives a free core of this machine a batch, if one suits it.
     *
     * @param mayWait whether the machine has just got a batch, and so may leave the others their share of a short queue
     */
    Optional<Assignment> start(MachineInfo machine, LongSupplier ids, boolean mayWait) {
        if (!startsTasks()) {
            return Optional.empty();
        }
        int own = runsByExecutor.get(machine.executor()).size();
        return queue.start(
                        machine,
                        ids,
                        batches -> mayWait
                                && batches.isPlaceless()
                                && own * executors.size() >= batches.size() + runs.size())
                .map(this::begin);
    }

    private Assignment begin(BatchAttempt run) {
        run.isolated = run.tasks.stream().anyMatch(isolatedRetries::covers);
        run.orders = setAside.ordersFor(run.round, run);
        lastRun = run.id;
        runs.put(run.id, run);
        runsByExecutor.put(run.machine.executor(), run);
        executors.runStarted(run.machine);
        snapshots.put(run.input.id(), run.input);
        readers.add(run.input.id());
        boolean afresh = doubtedMachines.remove(run.machine.name()) || run.batch.request.again();
        TaskBatch batch = new TaskBatch(
                job,
                run.round.round(),
                run.round.stripes(),
                List.copyOf(run.tasks),
                queue.promiseNext(run, slowTicks(run)),
                afresh,
                run.isolated,
                run.orders);
        return new Assignment(run.id, run.machine, batch, reuse.owner(), run.input.id(), outranked);
    }

    private void remove(BatchAttempt run) {
        hasObsoleteOutputs |= run.stopped;
        runs.remove(run.id);
        runsByExecutor.remove(run.machine.executor(), run);
        executors.runEnded(run.machine);
        queue.ended(run);
        if (readers.remove(run.input.id(), 1) == 1) {
            snapshots.remove(run.input.id());
            hasObsoleteOutputs |= run.round.round() > 0 && !queue.hasLatestInput(run);
        }
    }

    /** The job is closed. Returns the IDs of the runs that it had. */
    List<Long> close() {
        List<Long> ended = List.copyOf(runs.keySet());
        List.copyOf(runs.values()).forEach(this::remove);
        reuse.close();
        return ended;
    }

    /** What a run is told when it has reported a task. */
    public enum Next {
        RUN_NEXT_TASK,
        FINISH
    }

    /** A run reports quick tasks together. Any that it has meanwhile been relieved of count for nothing. */
    public Next tasksEnded(long runId, List<TaskReport> reports) {
        Next next = Next.RUN_NEXT_TASK;
        for (int index = 0; index < reports.size() && next == Next.RUN_NEXT_TASK; index++) {
            next = taskEnded(runId, reports.get(index));
        }
        return next;
    }

    /** The running task of a run has ended. */
    public Next taskEnded(long runId, TaskReport report) {
        BatchAttempt run = runs.get(runId);
        if (run == null || run.tasks.isEmpty()) {
            return Next.FINISH;
        }
        int task = run.tasks.remove();
        setAside.taskEnded(run.round, task);
        lateHolders.taskEnded(run);
        run.lastTaskFailed = !(report instanceof TaskReport.Computed);
        run.waiting = Optional.empty();
        endedTask = true;
        speculationOf(run.round).taskEnded(run, task, report, runs.values());
        RoundState state = run.round;
        if (report instanceof TaskReport.Computed computed) {
            int reported = computed.attempts().get(0).getTask();
            checkState(reported == task, "run %s reports task %s, not %s", runId, reported, task);
            hasObsoleteOutputs |= state.output(task).isPresent() || state.isLost(task);
            state.put(task, reuse.outputOf(run, task, computed));
            isolatedRetries.succeeded(task);
            if (state.round() > 0) {
                readFailures.readerSucceeded(rounds.before(state), task);
            }
            answer(run, SetAsideTable.toReport(run, task, computed.attempts()));
        } else if (report instanceof TaskReport.InputMissing missing) {
            Pull.Losses losses = missing.losses();
            List<Integer> lacked = run.input.tasksOf(
                    Sets.union(Set.copyOf(losses.gone()), Set.copyOf(losses.damaged())),
                    Set.copyOf(losses.disowning()));
            List<Integer> lost = readFailures.withNeighbours(rounds.before(state), task, stillWanted(run, lacked));
            readFailed(run, task, lost, false, "a segment is gone or unreadable");
        } else {
            endedWithoutOutput(run, task, ((TaskReport.NoOutput) report).outcome());
        }
        if (!run.tasks.isEmpty() && !placement.accepts(run)) {
            run.stop();
        }
        if (run.tasks.isEmpty()) {
            return Next.FINISH;
        }
        state.begin(run.tasks.element());
        return Next.RUN_NEXT_TASK;
    }

    /** Those of these tasks whose output in the run's input has not been replaced since. */
    private List<Integer> stillWanted(BatchAttempt run, List<Integer> upstreamTasks) {
        return upstreamTasks.stream()
                .filter(task -> rounds.before(run.round)
                        .output(task)
                        .filter(output ->
                                run.input.has(output.holder(), output.place().id()))
                        .isPresent())
                .toList();
    }

    private void endedWithoutOutput(BatchAttempt run, int task, AttemptOutcome outcome) {
        if (outcome instanceof AttemptOutcome.Failed failure
                && failure.attempt().hasResult()
                && !run.orders.stripes().isEmpty()
                && reportsFailures(run.round)) {
            // It may be the failure of a stripe that was only set aside.
            setAside.stop();
            run.round.putBack(task);
        } else if (outcome instanceof AttemptOutcome.Failed failure) {
            if (failure.lacksSandbox()) {
                // The machine refuses a task at once, and so would draw most of this job's.
                placement.avoid(run.machine.name());
            }
            failed(run, failure.attempt());
        } else if (outcome instanceof AttemptOutcome.Killed killed && isolatedRetries.isKilledAgain(task)) {
            failed(run, killed.attempt());
        } else if (outcome instanceof AttemptOutcome.DamagedSegment damage) {
            readFailed(
                    run,
                    task,
                    stillWanted(run, List.of(damage.upstreamTask())),
                    damage.isWitnessed(),
                    damage.description());
        } else {
            isolatedRetries.suspect(task);
            run.round.putBack(task);
        }
    }

    private void readFailed(
            BatchAttempt run, int task, List<Integer> upstreamTasks, boolean altered, String description) {
        RoundState state = run.round;
        RoundState upstream = rounds.before(state);
        Replacements replacements = readFailures.readerFailed(upstream, task);
        boolean readLatest = queue.hasLatestInput(run);
        if (failedRuns.isTooOften(task) || (readLatest && replacements.areInVain())) {
            String text = "its input was unreadable again: " + description;
            failed(run, trouble(job.id(), task, run.machine.name(), text));
        } else {
            state.putBack(task);
        }
        if (readLatest && !replacements.takeTurn(ticks)) {
            return;
        }
        for (int upstreamTask : upstreamTasks) {
            if (readFailures.needsAnotherReader(upstream, upstreamTask, run.machine.name(), altered, description)) {
                state.avoid(task, Set.of(run.machine.name()));
            }
        }
    }

    /** The run has ended without a report of its running task. That task is tried again, unless it has failed too often. */
    private void runFailed(BatchAttempt run, String cause) {
        run.putBackUnstarted();
        Integer task = run.tasks.peek();
        if (task != null && run.round.isAssigned(task, run.batch) && failedRuns.isTooOften(task)) {
            String text = "it fails again and again: " + (run.metFullDisk ? "the scratch disk is full" : cause);
            Attempt.Builder attempt = trouble(job.id(), task, run.machine.name(), text).toBuilder();
            attempt.getTroubleBuilder().setScratchFull(run.metFullDisk);
            failed(run, attempt.build());
        } else if (task != null && run.round.isAssigned(task, run.batch)) {
            run.round.putBackFirst(task);
        }
    }

    /** The executor is gone, and its outputs with it. Reduces that still lack some of those will say so. */
    void executorLost(MachineInfo lost) {
        roundsWithOutputs().forEach(round -> round.holderIsGone(lost));
        queue.locality().executorLost(lost);
        for (BatchAttempt run : List.copyOf(runsByExecutor.get(lost.executor()))) {
            if (!run.hasFallenSilent) {
                isolatedRetries.lostItsJvm(run, executors.size());
            }
            runFailed(run, "its executor was lost");
            remove(run);
        }
        queue.untieFromUnfitMachines();
        remakes.askForNeeded();
    }

    private boolean reportsFailures(RoundState round) {
        return round.stripes().size() == 1 || job.preparing();
    }

    private void failed(BatchAttempt run, Attempt attempt) {
        isolatedRetries.failed(attempt.getTask(), attempt.getResult().getFailure());
        if (!attempt.hasResult() || reportsFailures(run.round)) {
            answer(run, Collections.nCopies(run.round.stripes().size(), attempt));
            return;
        }
        // One stripe's failure must not be reported as another's, so from now on each has a scan of its own.
        for (int stripe : run.round.stripes()) {
            rounds.newScan(List.of(stripe)).ask(attempt.getTask(), new TaskRequest(true, Set.of()));
        }
        retire(run.round);
    }

    private void answer(BatchAttempt run, List<Attempt> attempts) {
        run.round.release(attempts.get(0).getTask());
        if (attempts.get(0).hasResult()) {
            failedRuns.gotResult(attempts.get(0).getTask());
        }
        deferred.mapEnded(attempts.get(0).getTask());
        reporter.report(run.round, attempts, run.lineage);
    }

    /** The executor has only these runs left. Returns the IDs of those that have ended. */
    List<Long> runsLeft(String executor, Set<Long> left) {
        List<BatchAttempt> ended = runsByExecutor.get(executor).stream()
                .filter(run -> !left.contains(run.id))
                .toList();
        for (BatchAttempt run : ended) {
            // A task that hangs ends its run. That is no failure of the next.
            if (!run.tasks.isEmpty() && !run.lastTaskFailed) {
                placement.runBrokeDown(run.tasks.element(), run.machine.name());
                runFailed(run, "its run broke down; see the machine's log");
            } else if (!run.tasks.isEmpty()) {
                run.stop();
            }
            remove(run);
        }
        return Lists.transform(ended, run -> run.id);
    }

    /** A disk may have room for a probe and not for this job's tasks. So the job avoids the machine, and returns it. */
    Optional<MachineInfo> diskFailed(long runId, String description, boolean isFull) {
        BatchAttempt run = runs.get(runId);
        if (run == null) {
            return Optional.empty();
        }
        run.metFullDisk = isFull;

        if (!run.tasks.isEmpty() && placement.avoid(run.machine.name())) {
            reporter.diskFailed(run, description, isFull);
        }

        return Optional.of(run.machine);
    }
}
