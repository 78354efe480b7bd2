package io.quorate.engine.spark;

import io.quorate.engine.Settings;
import io.quorate.engine.spark.MachineAgent.Pulse;
import io.quorate.engine.work.Assignment;
import io.quorate.engine.work.Bundle;
import io.quorate.engine.work.Edition;
import io.quorate.engine.work.Machine;
import io.quorate.engine.work.Orders;
import io.quorate.engine.work.Report;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.spark.SimpleFutureAction;
import org.apache.spark.SparkContext;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerExecutorAdded;
import org.apache.spark.scheduler.SparkListenerExecutorRemoved;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.concurrent.ExecutionContext;
import scala.reflect.ClassTag;
import scala.runtime.BoxedUnit;

/** The Spark driver. One thread calls its methods; the listener is called from Spark's. */
public final class SparkHost {
    private static final Logger LOG = LoggerFactory.getLogger(SparkHost.class);

    // About 10 KB. A larger edition goes to each machine once, not with each task.
    private static final int MOST_TASKS_IN_A_PARCEL = 1024;

    public interface Listener {
        void heardFrom(Machine machine);

        void overran(long assignmentId, int task);

        void executorRemoved(String executor);

        /** Called once at least for every assignment, unless it was released first. */
        void ended(Assignment assignment, Report report);

        Orders orders();
    }

    private record Launched(SimpleFutureAction<?> job, Set<Long> unreleased, Set<Long> unreported) {}

    private record Shared(Edition edition, Broadcast<Edition> broadcast) {}

    private record Round(int job, int round) {}

    private final Settings settings;
    private final Listener listener;
    private final SparkContext context;
    private final Map<Long, Launched> launched = new HashMap<>();
    private final Map<Round, Shared> editions = new HashMap<>();

    public SparkHost(Settings settings, Path scratch, Listener listener) {
        this.settings = settings;
        this.listener = listener;
        EnginePlugin.setDriver(new Switchboard());
        this.context = new SparkContext(SparkSettings.of(settings, scratch));
        // Or Spark would walk the stack to name every wave.
        context.setCallSite("wave");
        context.setLocalProperty("callSite.long", "wave");
    }

    public boolean isStopped() {
        return context.isStopped();
    }

    public void launch(List<Assignment> assignments) {
        List<Wave.Parcel> parcels = new ArrayList<>();
        Set<Long> unreported = ConcurrentHashMap.newKeySet();
        for (Assignment assignment : assignments) {
            parcels.add(pack(parcels.size(), assignment));
            unreported.add(assignment.id());
        }
        Set<Long> ids = new HashSet<>(unreported);
        SimpleFutureAction<BoxedUnit> job = context.submitJob(
                new Wave(context, parcels),
                new Wave.OnlyElement(),
                Wave.sequenceOf(IntStream.range(0, parcels.size())
                        .<Object>mapToObj(index -> index)
                        .toList()),
                (index, report) -> ended(assignments.get((Integer) index), report, unreported),
                () -> BoxedUnit.UNIT);
        // However Spark gives a wave up, its assignments go back to the planner.
        job.onComplete(
                result -> {
                    assignments.forEach(assignment -> ended(assignment, new Report.Lost(), unreported));
                    return BoxedUnit.UNIT;
                },
                ExecutionContext.fromExecutor(Runnable::run));
        Launched wave = new Launched(job, ids, unreported);
        ids.forEach(id -> launched.put(id, wave));
    }

    private BoxedUnit ended(Assignment assignment, Report report, Set<Long> unreported) {
        if (unreported.remove(assignment.id())) {
            listener.ended(assignment, report);
        }
        return BoxedUnit.UNIT;
    }

    private Wave.Parcel pack(int index, Assignment assignment) {
        if (!(assignment.work() instanceof Bundle bundle)
                || bundle.round() == 0
                || bundle.job().layout().size(bundle.round() - 1) <= MOST_TASKS_IN_A_PARCEL) {
            return new Wave.Parcel(index, assignment, null);
        }
        Edition edition = bundle.upstream();
        // Spark frees a broadcast once nothing refers to it.
        Shared shared = editions.compute(
                new Round(bundle.job().serial(), bundle.round()),
                (round, last) -> last != null && last.edition().equals(edition)
                        ? last
                        : new Shared(edition, context.broadcast(edition, ClassTag.apply(Edition.class))));
        Assignment bare = new Assignment(assignment.id(), assignment.machine(), bundle.withUpstream(Edition.EMPTY));
        return new Wave.Parcel(index, bare, shared.broadcast());
    }

    /** Nobody waits for this assignment any more. A wave that is left with only such is cancelled. */
    public void release(long assignmentId) {
        Launched wave = launched.remove(assignmentId);
        if (wave != null
                && wave.unreleased().remove(assignmentId)
                && wave.unreleased().isEmpty()
                && !wave.unreported().isEmpty()) {
            wave.job().cancel();
        }
    }

    public void forgetClosedJobs(Orders orders) {
        editions.keySet().removeIf(round -> orders.isClosed(round.job()));
    }

    /** Joins what Spark says of an executor with what its agent says. */
    private final class Switchboard extends SparkListener implements DriverPlugin {
        private final Map<String, Integer> cores = new ConcurrentHashMap<>();
        private final Map<String, Machine> machines = new ConcurrentHashMap<>();

        @Override
        public Map<String, String> init(SparkContext starting, PluginContext plugin) {
            starting.addSparkListener(this);
            return Map.of();
        }

        @Override
        public Object receive(Object message) {
            if (!(message instanceof Pulse pulse)) {
                return settings.machineSettings();
            }
            Integer offered = settings.isEmbedded() ? Integer.valueOf(settings.cores()) : cores.get(pulse.executor());
            if (offered != null) {
                listener.heardFrom(machines.computeIfAbsent(pulse.executor(), executor -> introduce(pulse, offered)));
            }
            pulse.overrunningTasks().forEach(listener::overran);
            return listener.orders();
        }

        private Machine introduce(Pulse pulse, int offeredCores) {
            String name = settings.isEmbedded() ? settings.machine().orElse(pulse.name()) : pulse.name();
            int used = Math.min(offeredCores, settings.cores());
            LOG.info("Machine {} joins as executor {}, with {} cores", name, pulse.executor(), used);
            return new Machine(pulse.executor(), name, pulse.host(), pulse.blockPort(), used);
        }

        @Override
        public void onExecutorAdded(SparkListenerExecutorAdded added) {
            cores.put(added.executorId(), added.executorInfo().totalCores());
        }

        @Override
        public void onExecutorRemoved(SparkListenerExecutorRemoved removed) {
            LOG.info("Executor {} is gone: {}", removed.executorId(), removed.reason());
            cores.remove(removed.executorId());
            machines.remove(removed.executorId());
            listener.executorRemoved(removed.executorId());
        }
    }
}
