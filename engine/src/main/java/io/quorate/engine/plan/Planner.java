package io.quorate.engine.plan;

import io.quorate.engine.work.Assignment;
import io.quorate.engine.work.Machine;
import io.quorate.engine.work.OpenedJob;
import io.quorate.engine.work.Orders;
import io.quorate.engine.work.Report;
import io.quorate.engine.work.Work;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.Machines;
import io.quorate.protocol.wire.OpenJob;
import io.quorate.protocol.wire.RunTasks;
import io.quorate.protocol.wire.SurveyFiles;
import io.quorate.protocol.wire.Trouble;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Shares the machines' cores between jobs and surveys. Work is handed out only when a core is about
 * to be free, so every choice (order, machine, upstream edition) is made as late as it can be.
 *
 * <p>Tell it what happened, then call {@link #step}. Not thread-safe.
 */
public final class Planner {
    /**
     * What the shell must do now.
     *
     * @param abandoned assignments whose reports are no longer wanted
     */
    public record Step(List<Assignment> assignments, List<Assignment> abandoned, List<EngineEvent> events) {}

    private record Flight(Assignment assignment, Backlog owner) {}

    private final Fleet fleet = new Fleet();
    private final Map<String, JobPlan> jobs = new LinkedHashMap<>();
    private final Map<SurveyFiles, SurveyPlan> surveys = new LinkedHashMap<>();
    private final Map<Long, Flight> flights = new TreeMap<>();
    private final Map<String, Integer> flightsByExecutor = new HashMap<>();
    /** Whoever was served longest ago comes first. */
    private final Map<Backlog, Integer> flightsByOwner = new LinkedHashMap<>();

    private final List<Assignment> assignments = new ArrayList<>();
    private final List<Assignment> abandoned = new ArrayList<>();
    private final List<EngineEvent> events = new ArrayList<>();
    private List<String> announcedMachines = List.of();
    private int lastSerial;
    private long lastAssignment;

    /**
     * Opens a job, unless it is open.
     *
     * @param suspects the tasks that were running when an earlier engine died
     */
    public void open(OpenJob request, Collection<Integer> suspects) {
        if (!jobs.containsKey(request.getJobId())) {
            OpenedJob job = new OpenedJob(
                    ++lastSerial, request.getJobId(), request.getSpecification(), request.getDatasetRoot());
            JobPlan plan = new JobPlan(job, suspects, fleet, events::add);
            jobs.put(job.id(), plan);
            flightsByOwner.put(plan, 0);
        }
    }

    public Optional<OpenedJob> find(String jobId) {
        return Optional.ofNullable(jobs.get(jobId)).map(JobPlan::job);
    }

    public List<String> openJobs() {
        return List.copyOf(jobs.keySet());
    }

    public void run(RunTasks request) {
        JobPlan plan = jobs.get(request.getJobId());
        if (plan != null) {
            plan.run(request);
            return;
        }
        for (int task : request.getTasksList()) {
            Attempt.Builder attempt = Attempt.newBuilder()
                    .setJobId(request.getJobId())
                    .setTask(task)
                    .setTrouble(Trouble.newBuilder().setDescription("the job is not open in the engine"));
            events.add(EngineEvent.newBuilder().setAttempt(attempt).build());
        }
    }

    /** Its running work keeps its cores until the machines have stopped it. */
    public void close(String jobId) {
        flightsByOwner.remove(jobs.remove(jobId));
    }

    public void survey(SurveyFiles request) {
        if (!surveys.containsKey(request)) {
            SurveyPlan plan = new SurveyPlan(
                    request,
                    answer -> events.add(
                            EngineEvent.newBuilder().setSurveyed(answer).build()));
            surveys.put(request, plan);
            flightsByOwner.put(plan, 0);
        }
    }

    public void quarantine(Collection<String> machines) {
        fleet.quarantine(machines);
    }

    /** Holds the job's maps back for a moment, or until enough are {@link #located} for every machine to find one. */
    public void awaitLocations(OpenedJob job) {
        planOf(job).ifPresent(JobPlan::awaitLocations);
    }

    public void located(OpenedJob job, Map<Integer, List<String>> hostsByMap) {
        planOf(job).ifPresent(plan -> plan.located(hostsByMap));
    }

    private Optional<JobPlan> planOf(OpenedJob job) {
        return Optional.ofNullable(jobs.get(job.id())).filter(plan -> plan.job().serial() == job.serial());
    }

    public void heardFrom(Machine machine) {
        if (fleet.heardFrom(machine)) {
            fleetChanged();
        }
    }

    public void executorRemoved(String executor) {
        fleet.remove(executor);
        fleetChanged();
    }

    /** To be called every {@link Orders#PULSE_MILLIS}, and never in bursts to catch up. */
    public void tick() {
        jobs.values().forEach(JobPlan::tick);
        if (!fleet.tick().isEmpty()) {
            fleetChanged();
        }
    }

    private void fleetChanged() {
        jobs.values().forEach(JobPlan::fleetChanged);
        abandonFlightsOfTheDead();
        if (!fleet.aliveNames().equals(announcedMachines)) {
            announceMachines();
        }
    }

    private void abandonFlightsOfTheDead() {
        for (Flight flight : List.copyOf(flights.values())) {
            if (!fleet.isAlive(flight.assignment().machine())) {
                abandoned.add(flight.assignment());
                ended(flight.assignment().id(), new Report.Lost());
            }
        }
    }

    public void announceMachines() {
        announcedMachines = fleet.aliveNames();
        events.add(EngineEvent.newBuilder()
                .setMachines(Machines.newBuilder().addAllNames(announcedMachines))
                .build());
    }

    /** One task of a bundle is taking long. The others are run elsewhere, so that their votes need not wait. */
    public void overran(long assignmentId, int task) {
        Flight flight = flights.get(assignmentId);
        if (flight != null && flight.owner() instanceof JobPlan plan) {
            plan.overran(flight.assignment(), task);
        }
    }

    /** A report on an abandoned assignment is ignored. */
    public void ended(long assignmentId, Report report) {
        Flight flight = flights.remove(assignmentId);
        if (flight == null) {
            return;
        }
        flightsByExecutor.merge(flight.assignment().machine().executor(), -1, Integer::sum);
        if (flightsByOwner.computeIfPresent(flight.owner(), (owner, count) -> count - 1) != null) {
            flight.owner().ended(flight.assignment(), report);
        }
        if (flight.owner() instanceof SurveyPlan survey && survey.isAnswered()) {
            surveys.values().remove(survey);
            flightsByOwner.remove(survey);
        }
    }

    /**
     * Returns all that has followed since the last step.
     *
     * @param assign false to learn the events only, and leave free cores for a later step
     */
    public Step step(boolean assign) {
        if (assign) {
            for (JobPlan plan : jobs.values()) {
                startAudits(plan);
            }
        }
        jobs.values().forEach(JobPlan::settle);
        if (assign) {
            fillCores(false);
            fillCores(true);
        }
        Step step = new Step(List.copyOf(assignments), List.copyOf(abandoned), List.copyOf(events));
        assignments.clear();
        abandoned.clear();
        events.clear();
        return step;
    }

    private void startAudits(JobPlan plan) {
        plan.takeAudits().forEach(audit -> {
            Assignment assignment =
                    new Assignment(++lastAssignment, audit.source().holder(), audit);
            if (fleet.isAlive(assignment.machine())) {
                launch(assignment, plan);
            } else {
                plan.ended(assignment, new Report.Lost());
            }
        });
    }

    /**
     * @param ahead whether to queue a little work behind busy cores, so that they do not idle while a
     *     report travels. Only while work is plentiful: near the end it would wait as other machines idle
     */
    private void fillCores(boolean ahead) {
        PriorityQueue<Machine> byRoom =
                new PriorityQueue<>(Comparator.comparingInt((Machine machine) -> -room(machine, ahead))
                        .thenComparing(Machine::executor));
        fleet.usable().stream().filter(machine -> room(machine, ahead) > 0).forEach(byRoom::add);
        while (!byRoom.isEmpty() && (!ahead || countReady() > fleet.usableCores())) {
            Machine machine = byRoom.remove();
            if (assignTo(machine) && room(machine, ahead) > 0) {
                byRoom.add(machine);
            }
        }
    }

    private int room(Machine machine, boolean ahead) {
        int queued = ahead ? (machine.cores() + 3) / 4 : 0;
        return machine.cores() + queued - flightsByExecutor.getOrDefault(machine.executor(), 0);
    }

    private int countReady() {
        return flightsByOwner.keySet().stream().mapToInt(Backlog::countReady).sum();
    }

    private boolean assignTo(Machine machine) {
        List<Backlog> neediestFirst = new ArrayList<>(flightsByOwner.keySet());
        neediestFirst.sort(Comparator.comparing(flightsByOwner::get));
        for (Backlog backlog : neediestFirst) {
            Optional<Work> work = backlog.next(machine);
            if (work.isPresent()) {
                launch(new Assignment(++lastAssignment, machine, work.get()), backlog);
                return true;
            }
        }
        return false;
    }

    private void launch(Assignment assignment, Backlog owner) {
        flights.put(assignment.id(), new Flight(assignment, owner));
        flightsByExecutor.merge(assignment.machine().executor(), 1, Integer::sum);
        flightsByOwner.put(owner, flightsByOwner.remove(owner) + 1);
        assignments.add(assignment);
        owner.launched(assignment);
    }

    /**
     * Whether there has been no machine for so long that the cluster may have forgotten this engine, as a
     * restarted master does. Without machines there are no outputs, so starting again loses nothing.
     */
    public boolean isDeserted() {
        return fleet.isDeserted();
    }

    /** Whether no machine has any work. */
    public boolean isIdle() {
        return flights.isEmpty();
    }

    public Orders orders() {
        Set<Integer> open =
                jobs.values().stream().map(plan -> plan.job().serial()).collect(Collectors.toUnmodifiableSet());
        return new Orders(lastSerial, open, fleet.silentExecutors());
    }
}
