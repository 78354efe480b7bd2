package io.quorate.engine;

import io.quorate.engine.ControlServer.Connection;
import io.quorate.engine.plan.MachineHealth;
import io.quorate.engine.plan.Planner;
import io.quorate.engine.plan.Rehearsals;
import io.quorate.engine.spark.SparkHost;
import io.quorate.engine.work.Assignment;
import io.quorate.engine.work.Machine;
import io.quorate.engine.work.OpenedJob;
import io.quorate.engine.work.Orders;
import io.quorate.engine.work.Probe;
import io.quorate.engine.work.Report;
import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.MachineProblems;
import io.quorate.protocol.wire.RunTasks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The one thread that tells the {@link Planner} what the coordinator and Spark say, and does what it decides. */
final class Engine implements Scheduler, SparkHost.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(Engine.class);

    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(Orders.PULSE_MILLIS);
    private final Settings settings;
    private final Milestones milestones = new Milestones();
    private final Planner planner = new Planner();
    private final MachineHealth health = new MachineHealth();
    private final BlockingQueue<Runnable> inbox = new LinkedBlockingQueue<>();
    private final Markers markers;
    private final Locator locator;
    private final SparkHost spark;
    private final Rehearsals rehearsals;
    private Optional<Connection> coordinator = Optional.empty();
    private List<String> quarantined = List.of();
    private List<String> avoided = List.of();
    private Map<String, String> announcedProblems = Map.of();
    private volatile Orders orders = Orders.NONE;

    Engine(Settings settings, WorkDirectory work) throws IOException {
        this.settings = settings;
        this.markers = new Markers(work.markers());
        this.locator = new Locator(settings.machineSettings());
        this.rehearsals = new Rehearsals(settings.rehearsalScenes());
        this.spark = new SparkHost(settings, work.scratch(), this);
    }

    @Override
    public String run() throws InterruptedException {
        long tickAt = System.nanoTime();
        List<Runnable> batch = new ArrayList<>();
        while (true) {
            Optional.ofNullable(inbox.poll(tickAt - System.nanoTime(), TimeUnit.NANOSECONDS))
                    .ifPresent(batch::add);
            inbox.drainTo(batch);
            // What a stopping Spark reports is not worth passing on, and the markers must stay as they are.
            if (spark.isStopped()) {
                return "Spark has stopped";
            }
            if (planner.isDeserted()) {
                return "Spark has long given the engine no machine";
            }
            batch.forEach(Runnable::run);
            batch.clear();
            long now = System.nanoTime();
            if (now - tickAt >= 0) {
                planner.tick();
                health.tick();
                tickAt = now + TICK_NANOS;
            }
            perform(health.step());
            applyHealth();
            perform(planner.step(true));
            if (planner.isIdle()) {
                rehearsals.takeDue().forEach(spark::launch);
            }
        }
    }

    private void perform(MachineHealth.Step step) {
        step.probes().forEach(spark::launch);
        for (Machine machine : step.restarts()) {
            LOG.warn("Restarting the executor of machine {}, which cannot run a task", machine.name());
            spark.restart(machine.executor());
        }
    }

    /** Must come before each step of the planner, so that a machine with a problem never seems well in between. */
    private void applyHealth() {
        List<String> toAvoid = health.toAvoid(quarantined);
        if (!toAvoid.equals(avoided)) {
            avoided = toAvoid;
            planner.quarantine(avoided);
        }
        if (!health.problems().equals(announcedProblems)) {
            announcedProblems = health.problems();
            LOG.warn("Machines that cannot run a task: {}", announcedProblems);
            EngineEvent event = EngineEvent.newBuilder()
                    .setMachineProblems(MachineProblems.newBuilder().putAllByName(announcedProblems))
                    .build();
            coordinator.ifPresent(connection -> connection.send(event));
        }
    }

    private void perform(Planner.Step step) {
        Orders latest = planner.orders();
        if (!latest.equals(orders)) {
            orders = latest;
            spark.forgetClosedJobs(latest);
            milestones.forgetClosedJobs(latest);
        }
        step.abandoned().forEach(spark::cancel);
        if (settings.isEmbedded()) {
            step.assignments().forEach(markers::mark);
        }
        for (Assignment assignment : step.assignments()) {
            rehearsals.takeInTheWayOf(assignment).ifPresent(spark::cancel);
            spark.launch(assignment);
        }
        for (EngineEvent event : step.events()) {
            log(event);
            coordinator.ifPresent(connection -> connection.send(event));
        }
    }

    static void log(EngineEvent event) {
        if (event.hasMachines()) {
            LOG.info("Machines alive: {}", event.getMachines().getNamesList());
        } else if (event.hasMended()) {
            LOG.warn(
                    "Replacing the output of task {} of job {}: {}",
                    event.getMended().getTask(),
                    event.getMended().getJobId(),
                    event.getMended().getDescription());
        }
    }

    @Override
    public void connected(Connection connection) {
        inbox.add(() -> {
            applyHealth();
            perform(planner.step(false));
            coordinator.ifPresent(Connection::close);
            coordinator = Optional.of(connection);
            announcedProblems = Map.of();
            applyHealth();
            planner.announceMachines();
            perform(planner.step(false));
        });
    }

    @Override
    public void received(Connection connection, EngineCommand command) {
        inbox.add(() -> {
            if (coordinator.equals(Optional.of(connection))) {
                obey(command, connection);
            }
        });
    }

    private void obey(EngineCommand command, Connection connection) {
        switch (command.getKindCase()) {
            case OPEN_JOB ->
                planner.open(
                        command.getOpenJob(),
                        markers.tasksOf(command.getOpenJob().getJobId()));
            case RUN_TASKS -> runTasks(command.getRunTasks());
            case CLOSE_JOB -> closeJobs(command.getCloseJob()::equals);
            case KEEP_JOBS ->
                closeJobs(Predicate.not(Set.copyOf(command.getKeepJobs().getIdsList())::contains));
            case QUARANTINE -> quarantined = command.getQuarantine().getNamesList();
            case SURVEY -> planner.survey(command.getSurvey());
            case PING ->
                connection.send(
                        EngineEvent.newBuilder().setPong(command.getPing()).build());
            case KIND_NOT_SET -> LOG.warn("Ignoring a command that this version of the engine does not know");
        }
    }

    private void runTasks(RunTasks request) {
        planner.run(request);
        if (!settings.isEmbedded() && !settings.machineSettings().hasLocalStore()) {
            planner.find(request.getJobId()).ifPresent(job -> locate(job, request.getTasksList()));
        }
    }

    private void locate(OpenedJob job, List<Integer> tasks) {
        List<Integer> maps = tasks.stream()
                .filter(task -> task >= 0 && task < job.specification().getMaps())
                .sorted()
                .toList();
        if (!maps.isEmpty()) {
            planner.awaitLocations(job);
            locator.locate(job, maps, hosts -> inbox.add(() -> planner.located(job, hosts)));
        }
    }

    private void closeJobs(Predicate<String> which) {
        planner.openJobs().stream().filter(which).forEach(planner::close);
        markers.clearJobs(which);
    }

    @Override
    public void heardFrom(Machine machine) {
        inbox.add(() -> {
            health.heardFrom(machine);
            admitIfJudged(machine);
        });
    }

    private void admitIfJudged(Machine machine) {
        if (health.isJudged(machine)) {
            rehearsals.heardFrom(machine);
            planner.heardFrom(machine);
        }
    }

    @Override
    public void progressed(String executor) {
        inbox.add(() -> health.progressed(executor));
    }

    @Override
    public void overran(long assignmentId, int task) {
        inbox.add(() -> planner.overran(assignmentId, task));
    }

    @Override
    public void executorRemoved(String executor) {
        inbox.add(() -> {
            health.executorRemoved(executor);
            planner.executorRemoved(executor);
            rehearsals.executorRemoved(executor);
        });
    }

    @Override
    public void ended(Assignment assignment, Report report) {
        inbox.add(() -> {
            health.ended(assignment, report);
            if (assignment.work() instanceof Probe) {
                if (report instanceof Report.Probed) {
                    admitIfJudged(assignment.machine());
                }
                return;
            }
            if (!(report instanceof Report.Lost)) {
                markers.clear(assignment);
            }
            milestones.ended(assignment, report);
            planner.ended(assignment.id(), report);
            rehearsals.ended(assignment, report);
        });
    }

    @Override
    public Orders orders() {
        return orders;
    }
}
