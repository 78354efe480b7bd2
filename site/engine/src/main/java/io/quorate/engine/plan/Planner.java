package io.quorate.engine.plan;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import io.quorate.engine.model.Assignment;
import io.quorate.engine.model.DriverStatus;
import io.quorate.engine.model.JobHandle;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.OutputSnapshot;
import io.quorate.engine.model.ProbeResult;
import io.quorate.exchange.OutputId;
import io.quorate.exchange.Share;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.Kept;
import io.quorate.protocol.wire.MachineProblems;
import io.quorate.protocol.wire.Machines;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.OpenJob;
import io.quorate.protocol.wire.PrepareFiles;
import io.quorate.protocol.wire.RunTasks;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The open jobs and the executors. Tell it what happened, then call {@link #step}. Not thread-safe. */
public final class Planner {
    /**
     * By default. Speculation is so off at a site of two or three, where avoiding a machine by mistake would cost much of its speed.
     * With one of two machines very slow, it took a job from 18.2 s to 9.7 s. Lower {@code
     * spark.quorate.machinesPerSpeculation} to 2 at such a site if its machines differ much. See journal/speculation.md.
     */
    public static final int MACHINES_PER_SPECULATION = 10;

    /** Half a minute for a dead executor to be replaced, and five for a cluster to provide the first. Under dynamic allocation each may be the first. */
    private static final int DESERTED_AFTER_TICKS = 60;

    private static final int FIRST_EXECUTOR_TICKS = 600;

    private final ExecutorRegistry executors = new ExecutorRegistry();
    private final MachineHealth health = new MachineHealth();
    private final SchedulerHealth scheduler = new SchedulerHealth();
    private final WorkingJobs working = new WorkingJobs();
    private final Preemption preemption = new Preemption();
    private final CoreSharing sharing = new CoreSharing(executors);
    private final Map<String, JobStages> jobs = new LinkedHashMap<>();
    private final Map<String, PreparationJob> preparations = new LinkedHashMap<>();
    private final PlannerEffects effects = new PlannerEffects();
    private final Optional<ExecutorDemand> demand;
    private final int machinesPerSpeculation;
    private final MapOutputCache kept;
    private final Feeds feeds;
    private final long firstOwner;
    private final SlotSupply slots;
    private final SlowHolders slowHolders;
    private final OutputSweeps sweeps = new OutputSweeps();
    private Set<MachineInfo> silent = Set.of();
    private long lastId;

    private List<String> quarantined = List.of();
    private Map<String, String> announcedProblems = Map.of();
    private Machines announcedMachines = Machines.getDefaultInstance();
    private Kept announcedKept = Kept.getDefaultInstance();

    private int patienceTicks = FIRST_EXECUTOR_TICKS;
    private int lastSerial;
    private boolean hashing;

    /** For an engine that keeps its executors. */
    public Planner() {
        this(Optional.empty(), MACHINES_PER_SPECULATION);
    }

    Planner(Optional<ExecutorDemand> demand, int machinesPerSpeculation) {
        this(demand, machinesPerSpeculation, MapOutputCache.Settings.DEFAULT, 0);
    }

    /**
     * @param demand present under dynamic allocation
     * @param machinesPerSpeculation a round may speculate on the tasks of one machine in so many
     * @param firstOwner a random number, so that no other engine names an output as this one does
     */
    public Planner(
            Optional<ExecutorDemand> demand,
            int machinesPerSpeculation,
            MapOutputCache.Settings keeping,
            long firstOwner) {
        this.firstOwner = firstOwner;
        this.kept = new MapOutputCache(keeping, executors);
        this.feeds = new Feeds(executors, kept);
        this.machinesPerSpeculation = machinesPerSpeculation;
        this.demand = demand;
        this.slots = new SlotSupply(demand.isPresent());
        this.slowHolders = new SlowHolders(executors, machinesPerSpeculation);
    }

    /**
     * Opens a job, unless it is open.
     *
     * @param suspects the tasks that were running when an earlier engine died
     */
    public void open(OpenJob request, Collection<Integer> suspects) {
        jobs.computeIfAbsent(request.getJobId(), id -> {
            JobHandle job = new JobHandle(
                    ++lastSerial,
                    id,
                    request.getSpecification(),
                    request.getDatasetRoot(),
                    List.copyOf(request.getMoreRootsList()),
                    false);
            return new JobStages(
                    new Reuse(job, firstOwner + lastSerial, request, kept),
                    Priority.of(request.getPriority()),
                    suspects,
                    executors,
                    feeds,
                    effects,
                    machinesPerSpeculation);
        });
    }

    /** Opens a job of the engine's own, of which the coordinator hears nothing. The specification names the files. */
    public PreparationJob prepare(String id, PrepareFiles request, Manifest files) {
        JobHandle job = new JobHandle(++lastSerial, id, request.getSpecification(), request.getRoot(), List.of(), true);
        PlannerEffects own = new PlannerEffects();
        Reuse none = new Reuse(job, firstOwner + lastSerial, OpenJob.getDefaultInstance(), kept);
        jobs.put(
                id,
                new JobStages(
                        none,
                        Priority.of(request.getPriority()),
                        List.of(),
                        executors,
                        feeds,
                        own,
                        machinesPerSpeculation));
        if (request.getKeepNothing()) {
            feeds.exclude(none.owner());
        }
        preparations.put(id, new PreparationJob(request, files, jobs.get(id), kept, own.events()));
        return preparations.get(id);
    }

    /** Spark takes about as long to start the slots as the sites take to bind a job. */
    public void expect(String job) {
        slots.ahead(hashing, job).ifPresent(effects.slots()::add);
    }

    public void run(RunTasks request) {
        JobStages job = jobs.get(request.getJobId());
        if (job != null) {
            job.ask(request);
            slots.workArrived();
            return;
        }
        for (int task : request.getTasksList()) {
            Attempt attempt =
                    AttemptReporter.trouble(request.getJobId(), task, "", "the job is not open in the engine");
            effects.events().add(EngineEvent.newBuilder().setAttempt(attempt).build());
        }
    }

    /** Returns the jobs that it has closed. They do not include preparations. */
    public List<JobHandle> close(Predicate<String> which) {
        List<JobHandle> closing = jobs.values().stream()
                .map(JobStages::job)
                .filter(job -> !job.preparing() && which.test(job.id()))
                .toList();
        closing.forEach(this::close);
        return closing;
    }

    public void close(JobHandle job) {
        if (preparations.remove(job.id()) != null) {
            // It may have been too short for a tick.
            feeds.review(jobs.values(), sweeps.generation());
        }
        JobStages closed = jobs.remove(job.id());
        if (closed.isPaused()) {
            jobs.values().forEach(JobStages::roomWasMade);
        }
        closed.close().forEach(effects.endedRuns()::add);
        sweeps.outputsWereDropped();
        announceKept();
        // A scan follows its sample, and a job often follows its preparation.
        if (jobs.isEmpty() && !job.preparing()) {
            slots.lastJobClosed();
        }
    }

    public Preemption preemption() {
        return preemption;
    }

    public Feeds feeds() {
        return feeds;
    }

    public MapOutputCache kept() {
        return kept;
    }

    /** Those of an executor's outputs that nothing will read again. */
    public List<OutputId> obsoleteAmong(List<OutputId> held) {
        return sweeps.obsoleteAmong(held, this::isOwn, lastId, jobs.values(), kept);
    }

    private boolean isOwn(OutputId output) {
        return Long.compareUnsigned(output.owner() - firstOwner, lastSerial) <= 0;
    }

    /** Those of an executor's outputs that should outlast it. */
    public List<OutputId> preparedAmong(List<OutputId> held) {
        return sweeps.preparedAmong(held, kept);
    }

    public Optional<Share> shareOf(long snapshot, String executor) {
        return snapshot(snapshot).flatMap(all -> executors.find(executor).map(all.shares()::get));
    }

    /** Of the outputs that open jobs have computed. */
    public Set<Long> openOwners() {
        return jobs.values().stream().map(job -> job.reuse().owner()).collect(Collectors.toSet());
    }

    /** Empty once no run reads it, or will. */
    public Optional<OutputSnapshot> snapshot(long id) {
        return jobs.values().stream().flatMap(job -> job.snapshot(id).stream()).findFirst();
    }

    private void announceKept() {
        if (kept.takeChange()) {
            sweeps.outputsWereDropped();
            Kept now = kept.describe();
            if (!now.equals(announcedKept)) {
                announcedKept = now;
                effects.events().add(EngineEvent.newBuilder().setKept(now).build());
            }
        }
    }

    /** A disk has failed a run. If it is full, kept outputs make way. */
    public void diskFailed(int job, long run, String description, boolean isFull) {
        find(job)
                .flatMap(stages -> stages.diskFailed(run, description, isFull))
                .filter(machine -> isFull)
                .ifPresent(this::freeDiskOf);
    }

    private void freeDiskOf(MachineInfo machine) {
        kept.freeDisk(machine.name());
        announceKept();
    }

    public List<JobStages> openJobs() {
        return List.copyOf(jobs.values());
    }

    public Optional<JobStages> find(String id) {
        return Optional.ofNullable(jobs.get(id));
    }

    /** Empty if the job has been closed since, even if it is open again. */
    public Optional<JobStages> find(int serial) {
        return jobs.values().stream()
                .filter(each -> each.job().serial() == serial)
                .findFirst();
    }

    /** Spark has this executor now, and may start slots there. */
    public void executorAdded(String executor, int cores) {
        slots.executorAdded(executor, cores);
    }

    /** The stage of a {@link SlotRequest} has ended. If Spark gave it up, the slots that had started go on. */
    public void slotsEnded(int request, boolean failed) {
        slots.requestEnded(request, failed);
        if (failed && slots.isHopeless()) {
            jobs.values()
                    .forEach(job ->
                            job.giveUpQueued("Spark gives up every stage that would run it; see the engine's log"));
        }
    }

    /** Gives an executor's idle slots their batches. */
    public SlotReport.Reply fill(SlotReport report) {
        jobs.values().forEach(job -> effects.endedRuns().addAll(job.runsLeft(report.executor(), report.runs())));
        stepJobs();
        int usable = slots.usable(report, hashing);
        Optional<MachineInfo> machine = executors.find(report.executor());
        List<Assignment> assignments = new ArrayList<>();
        while (machine.isPresent() && assignments.size() < usable) {
            Optional<Assignment> next = start(machine.get(), !assignments.isEmpty() && !hashing);
            if (next.isEmpty()) {
                break;
            }
            assignments.add(next.get());
        }
        return slots.reply(
                report,
                assignments,
                hashing,
                () -> machine.filter(this::holdsOutputs).isPresent());
    }

    /** The job with the fewest cores goes first, and of those the one that has waited longest. All preparations together count as one job. */
    private Optional<Assignment> start(MachineInfo machine, boolean mayWait) {
        int preparingCores = jobs.values().stream()
                .filter(job -> job.job().preparing())
                .mapToInt(job -> job.runs().size())
                .sum();
        List<JobStages> inTurn = jobs.values().stream()
                .sorted(Comparator.<JobStages>comparingInt(job -> job.job().preparing()
                                ? preparingCores
                                : job.runs().size())
                        .thenComparingLong(JobStages::lastRun))
                .toList();
        for (JobStages job : inTurn) {
            Optional<Assignment> started = job.start(machine, () -> ++lastId, mayWait);
            if (started.isPresent()) {
                return started;
            }
        }
        return Optional.empty();
    }

    private boolean holdsOutputs(MachineInfo machine) {
        return jobs.values().stream().anyMatch(job -> job.hasOutputsAt(machine)) || kept.hasOutputsAt(machine);
    }

    /** Whether giving the executor up would lose an output that an open job has, or that is kept. */
    public boolean holdsOutputs(String executor) {
        return executors.find(executor).filter(this::holdsOutputs).isPresent();
    }

    public void quarantine(List<String> machines) {
        quarantined = machines;
        kept.quarantine(machines);
        announceChanges();
    }

    /** The only machines that may be given work; empty if any may. */
    public List<MachineInfo> restriction() {
        return executors.asRestriction(executors.acceptableToAll());
    }

    public Heartbeat.Reply heartbeat(Heartbeat beat) {
        MachineInfo machine = beat.machine();
        boolean hadProblem = announcedProblems.containsKey(machine.name());
        health.heardFrom(machine);
        scheduler.heardFrom(machine.executor(), beat.occupied());
        beat.probes().forEach(result -> health.probed(machine.executor(), result));
        if (beat.probes().stream().anyMatch(result -> result.finding() == ProbeResult.Finding.SCRATCH_FULL)) {
            freeDiskOf(machine);
        }
        if (beat.failed()) {
            health.doubt(machine.executor());
        }
        if (beat.progressed()) {
            health.progressed(machine.executor());
            working.progressed();
        }
        boolean joins = health.isJudged(machine) && !executors.isAlive(machine);
        if (joins) {
            executors.add(machine);
            kept.executorsChanged();
            slots.executorAdded(machine.executor(), machine.cores());
        }
        // This looks at every machine, and a thousand machines beat two thousand times a second.
        if (joins || !beat.probes().isEmpty() || hadProblem != health.problems().containsKey(machine.name())) {
            announceChanges();
        }
        // Both lists can name only the machine that has just spoken.
        MachineHealth.Step due = health.step();
        return new Heartbeat.Reply(
                driverStatus(),
                health.isJudged(machine),
                !due.probes().isEmpty(),
                !due.restarts().isEmpty(),
                sweeps.generation(),
                feeds.generation(),
                hasWork(),
                jobs.values().stream()
                        .flatMap(job -> job.heardFrom(machine, beat.waits()).stream())
                        .toList());
    }

    /**
     * To be called at each tick. Executors that have been silent for a moment are worked around only if they are few. Otherwise the fault is more
     * likely the driver's or the network's, and the others could not spare the cores.
     *
     * @param briefly includes those that have been silent for long
     */
    public void setSilent(Set<String> briefly, Set<String> forLong) {
        boolean areFew = briefly.size() * machinesPerSpeculation <= executors.size();
        silent = briefly.stream()
                .sorted()
                .flatMap(executor -> executors.find(executor).stream())
                .filter(machine -> areFew || silent.contains(machine) || forLong.contains(machine.executor()))
                .collect(ImmutableSet.toImmutableSet());
        reviewSuspects();
    }

    private void reviewSuspects() {
        Set<MachineInfo> before = executors.unreliable();
        executors.suspect(silent, slowHolders.overdue(), slowHolders.slow());
        if (!before.equals(executors.unreliable())) {
            for (JobStages job : jobs.values()) {
                Sets.difference(before, executors.unreliable()).stream()
                        .filter(executors::isAlive)
                        .forEach(job::holderRecovered);
                job.workAroundSuspects();
            }
        }
    }

    /** The names of the machines that get no new task, because reduces wait for their outputs. */
    public List<String> slowHolders() {
        return slowHolders.slow().stream().map(MachineInfo::name).toList();
    }

    public boolean pausesHashing(String name, Priority own) {
        return preemption.pausesHashing(
                name, own, jobs.values().stream().anyMatch(job -> job.hasPendingTask() && !job.isPaused()));
    }

    /** Whether a dataset is being hashed, or any task is pending, even one that waits to be located. */
    public boolean hasWork() {
        return hashing || jobs.values().stream().anyMatch(JobStages::hasPendingTask);
    }

    public void executorRemoved(String executor) {
        remove(executor, executors.find(executor));
    }

    private void remove(String executor, Optional<MachineInfo> lost) {
        health.executorRemoved(executor);
        scheduler.executorRemoved(executor);
        slots.executorRemoved(executor);
        executors.remove(executor);
        kept.executorsChanged();
        lost.ifPresent(machine -> jobs.values().forEach(job -> job.executorLost(machine)));
        reviewSuspects();
        announceChanges();
    }

    /** Spark has given an idle executor back. Its machine still counts, unless it has a problem. */
    public void executorReleased(String executor) {
        Optional<MachineInfo> released = executors.find(executor);
        released.filter(machine -> !health.problems().containsKey(machine.name()))
                .ifPresent(machine -> executors.release(executor));
        remove(executor, released);
    }

    /** Spark has been given work that is no task of a job. */
    public void workArrived() {
        demand.ifPresent(ExecutorDemand::workArrived);
    }

    /** Whether Spark has steps of a survey that have not ended. */
    public void setHashing(boolean hashing) {
        this.hashing = hashing;
    }

    /** Whether Spark should be made to add an executor, even if it has idle ones. */
    public boolean awaitsExecutor() {
        return demand.filter(ExecutorDemand::isWaiting).isPresent();
    }

    /** Of the executors that there are now. */
    public int cores() {
        return executors.cores();
    }

    /** Tells a coordinator that has just connected how the machines are. */
    public void connected() {
        working.connected();
        sharing.connected();
        preemption.connected();
        announcedProblems = Map.of();
        announceProblems();
        announceMachines();
        if (announcedKept.getLayoutsCount() > 0) {
            effects.events().add(EngineEvent.newBuilder().setKept(announcedKept).build());
        }
    }

    private void announceChanges() {
        executors.quarantine(health.toAvoid(quarantined));
        executors.bar(health.barred());
        announceProblems();
        if (!machines().equals(announcedMachines)) {
            announceMachines();
        }
    }

    private void announceProblems() {
        Map<String, String> now = new TreeMap<>(health.problems());
        if (scheduler.hasProblem()) {
            executors.names().forEach(name -> now.putIfAbsent(name, SchedulerHealth.PROBLEM));
        }
        if (!now.equals(announcedProblems)) {
            announcedProblems = now;
            MachineProblems.Builder problems = MachineProblems.newBuilder().putAllByName(announcedProblems);
            effects.events()
                    .add(EngineEvent.newBuilder().setMachineProblems(problems).build());
        }
    }

    private void announceMachines() {
        announcedMachines = machines();
        effects.events()
                .add(EngineEvent.newBuilder().setMachines(announcedMachines).build());
    }

    private Machines machines() {
        List<String> names = executors.names();
        return Machines.newBuilder()
                .addAllNames(names)
                .addAllReleased(executors.released())
                .addAllReadingKeys(health.readingKeys())
                .addAllExposingStore(health.exposingStore())
                .setShortage(
                        names.isEmpty() ? demand.map(ExecutorDemand::shortage).orElse("") : "")
                .build();
    }

    /** To be called every {@link DriverStatus#HEARTBEAT_MILLIS}, and never in bursts to catch up. */
    public void tick() {
        int fullPatienceTicks = demand.isPresent() ? FIRST_EXECUTOR_TICKS : DESERTED_AFTER_TICKS;
        patienceTicks = announcedMachines.getNamesCount() == 0 ? Math.max(0, patienceTicks - 1) : fullPatienceTicks;
        health.tick();
        kept.returning().tick();
        boolean isUnderWay = jobs.values().stream().anyMatch(job -> !job.isPaused() && job.isUnderWay());
        if (isUnderWay) {
            workArrived();
        }
        scheduler.tick(isUnderWay || hashing);
        working.tick(this::jobsWithWork).ifPresent(effects.events()::add);
        demand.ifPresent(each -> each.tick(executors, needsAnotherMachine()));
        announceChanges();
        announceKept();
        sharing.tick(jobs.values(), hashing).ifPresent(effects.events()::add);
        slowHolders.tick(jobs.values());
        reviewSuspects();
        jobs.values().forEach(JobStages::tick);
        slots.tick(jobs.values().stream().anyMatch(job -> !job.runs().isEmpty()));
        sweeps.tick(jobs.values());
        feeds.review(jobs.values(), sweeps.generation());
        boolean contended = hashing
                || jobs.values().stream()
                        .anyMatch(job -> !job.job().preparing() && !job.isPaused() && job.isUnderWay());
        preparations.values().forEach(preparation -> preparation.tick(contended));
    }

    private List<String> jobsWithWork() {
        return jobs.values().stream()
                .filter(job -> !job.job().preparing() && !job.isPaused() && job.isUnderWay())
                .map(job -> job.job().id())
                .toList();
    }

    private boolean needsAnotherMachine() {
        return (!health.problems().isEmpty() && executors.needsReleasedMachine(Set.of(), Set.of()))
                || jobs.values().stream().anyMatch(JobStages::needsReleasedMachine);
    }

    /** Whether Spark should be given an empty task, to show that its scheduler still starts any. */
    public boolean doubtsScheduler() {
        return scheduler.needsProbe();
    }

    /** Whether there has been no machine, or no task on idle ones, for so long that Spark may have forgotten them. */
    public boolean isDeserted() {
        return patienceTicks == 0 || scheduler.needsRestart();
    }

    /** Returns all that has followed since the last step. */
    public PlannerEffects step() {
        preemption.takeNews().ifPresent(effects.events()::add);
        stepJobs();
        slots.step(jobs.values().stream().mapToInt(JobStages::startable).sum(), hashing, this::jobsThatWait)
                .ifPresent(effects.slots()::add);
        return effects.take();
    }

    private void stepJobs() {
        jobs.values().forEach(job -> job.follow(preemption));
        jobs.values().forEach(JobStages::step);
    }

    private List<String> jobsThatWait() {
        return jobs.values().stream()
                .filter(job -> job.startable() > 0)
                .map(job -> job.job().id())
                .toList();
    }

    private DriverStatus driverStatus() {
        Set<Integer> open =
                jobs.values().stream().map(each -> each.job().serial()).collect(Collectors.toUnmodifiableSet());
        return new DriverStatus(lastSerial, open, kept.jobsWithRecords());
    }
}
