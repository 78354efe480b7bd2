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
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.spark.SparkContext;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.rpc.RpcEndpointRef;
import org.apache.spark.rpc.RpcTimeout;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerExecutorAdded;
import org.apache.spark.scheduler.SparkListenerExecutorRemoved;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.concurrent.ExecutionContext;
import scala.concurrent.duration.FiniteDuration;
import scala.reflect.ClassTag;
import scala.runtime.BoxedUnit;

/** The Spark driver. One thread calls its methods; the listener is called from Spark's. */
public final class SparkHost {
    private static final Logger LOG = LoggerFactory.getLogger(SparkHost.class);

    // About 10 KB. A larger edition goes to each machine once, not with each task.
    private static final int MOST_TASKS_IN_A_PARCEL = 1024;

    // A task may take any time. Hangs are the machine's to find, and silence the planner's.
    private static final RpcTimeout NEVER = new RpcTimeout(new FiniteDuration(3_650, TimeUnit.DAYS), "none");

    // A call fails when its executor dies. The planner should hear of that first, or it would send more work there.
    private static final Executor AFTER_THE_NEWS =
            CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, Runnable::run);

    private static final ExecutionContext ON_THE_SPOT = ExecutionContext.fromExecutor(Runnable::run);

    public interface Listener {
        void heardFrom(Machine machine);

        /** A task on this executor has made progress since its last pulse. */
        void progressed(String executor);

        void overran(long assignmentId, int task);

        void executorRemoved(String executor);

        /** Called once for every assignment, when its machine answers or is gone. */
        void ended(Assignment assignment, Report report);

        Orders orders();
    }

    private record Shared(Edition edition, Broadcast<Edition> broadcast) {}

    private record Round(int job, int round) {}

    private final Settings settings;
    private final Listener listener;
    private final SparkContext context;
    private final Map<String, RpcEndpointRef> desks = new ConcurrentHashMap<>();
    private final Set<String> toRestart = ConcurrentHashMap.newKeySet();
    private final Map<Round, Shared> editions = new ConcurrentHashMap<>();

    public SparkHost(Settings settings, Path scratch, Listener listener) {
        this.settings = settings;
        this.listener = listener;
        EnginePlugin.setDriver(new Switchboard());
        this.context = new SparkContext(SparkSettings.of(settings, scratch));
        // An embedded driver shares that port with its executor, whose agent sees to it.
        if (!settings.isEmbedded()) {
            Gate.guardBlocks(context.env());
        }
    }

    public boolean isStopped() {
        return context.isStopped();
    }

    public void launch(Assignment assignment) {
        RpcEndpointRef desk = desks.get(assignment.machine().executor());
        if (desk == null) {
            lose(assignment);
            return;
        }
        desk.<Report>ask(pack(assignment), NEVER, ClassTag.apply(Report.class))
                .onComplete(
                        answer -> {
                            if (answer.isSuccess()) {
                                listener.ended(assignment, answer.get());
                            } else {
                                LOG.debug("Assignment {} got no answer: {}", assignment.id(), answer);
                                lose(assignment);
                            }
                            return BoxedUnit.UNIT;
                        },
                        ON_THE_SPOT);
    }

    private void lose(Assignment assignment) {
        AFTER_THE_NEWS.execute(() -> listener.ended(assignment, new Report.Lost()));
    }

    private Parcel pack(Assignment assignment) {
        if (!(assignment.work() instanceof Bundle bundle)
                || bundle.round() == 0
                || bundle.job().layout().size(bundle.round() - 1) <= MOST_TASKS_IN_A_PARCEL) {
            return new Parcel(assignment, null);
        }
        Edition edition = bundle.upstream();
        // Spark frees a broadcast once nothing refers to it.
        Shared shared = editions.compute(
                new Round(bundle.job().serial(), bundle.round()),
                (round, last) -> last != null && last.edition().equals(edition)
                        ? last
                        : new Shared(edition, broadcast(edition)));
        Assignment bare = new Assignment(assignment.id(), assignment.machine(), bundle.withUpstream(Edition.EMPTY));
        return new Parcel(bare, shared.broadcast());
    }

    private Broadcast<Edition> broadcast(Edition edition) {
        SparkBlocks.restoreFolders(context.env().blockManager());
        return context.broadcast(edition, ClassTag.apply(Edition.class));
    }

    /** Nobody waits for this assignment any more, so its machine should drop it if it ever wakes. */
    public void cancel(Assignment assignment) {
        RpcEndpointRef desk = desks.get(assignment.machine().executor());
        if (desk != null) {
            desk.send(new Desk.Cancel(assignment.id()));
        }
    }

    /** The executor ends at its next pulse. Its cluster starts another; an embedded one takes the engine with it. */
    public void restart(String executor) {
        toRestart.add(executor);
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
            Gate.guardCalls(starting.env());
            starting.addSparkListener(this);
            return Map.of();
        }

        @Override
        public Object receive(Object message) {
            if (message instanceof MachineAgent.Ready ready) {
                desks.put(ready.executor(), ready.desk());
                return true;
            }
            if (message instanceof Editions.Wanted wanted) {
                return editions.values().stream()
                        .filter(shared -> shared.broadcast().id() == wanted.broadcast())
                        .findFirst()
                        .orElseThrow(() -> new IllegalStateException("that edition has been replaced"))
                        .edition();
            }
            if (!(message instanceof Pulse pulse)) {
                return settings.machineSettings();
            }
            Integer offered = settings.isEmbedded() ? Integer.valueOf(settings.cores()) : cores.get(pulse.executor());
            if (offered != null) {
                listener.heardFrom(machines.computeIfAbsent(pulse.executor(), executor -> introduce(pulse, offered)));
            }
            pulse.overrunningTasks().forEach(listener::overran);
            if (pulse.progressed()) {
                listener.progressed(pulse.executor());
            }
            return toRestart.contains(pulse.executor()) ? new MachineAgent.Restart() : listener.orders();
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
            toRestart.remove(removed.executorId());
            desks.remove(removed.executorId());
            machines.remove(removed.executorId());
            listener.executorRemoved(removed.executorId());
        }
    }
}
