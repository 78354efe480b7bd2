package io.quorate.engine.spark;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.quorate.engine.machine.Workshop;
import io.quorate.engine.work.Assignment;
import io.quorate.engine.work.Probe;
import io.quorate.engine.work.Report;
import java.io.Serializable;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.spark.SparkEnv;
import org.apache.spark.rpc.RpcCallContext;
import org.apache.spark.rpc.RpcEndpointRef;
import org.apache.spark.rpc.RpcEnv;
import org.apache.spark.rpc.ThreadSafeRpcEndpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.PartialFunction;
import scala.runtime.AbstractPartialFunction;
import scala.runtime.BoxedUnit;

/**
 * Where an executor takes its assignments. Each is one call on the connection that Spark keeps between driver and
 * executor, and its {@link Report} is the reply. They start in the order of arrival, one on each core.
 *
 * <p>Spark's scheduler is left out: the planner has made every choice already, and a Spark job for each of them cost a
 * tenth of a site's time. Spark marks its RPC classes as internal, so check this one when it is upgraded.
 */
final class Desk implements ThreadSafeRpcEndpoint {
    private static final Logger LOG = LoggerFactory.getLogger(Desk.class);

    private static final long FULL_HEAP_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The driver has given up on the assignment. It is answered all the same. */
    record Cancel(long assignmentId) implements Serializable {}

    private final RpcEnv environment = SparkEnv.get().rpcEnv();
    private final Workshop workshop;
    private final Editions editions;
    private final Set<Long> wanted = ConcurrentHashMap.newKeySet();

    private final Executor besideTheCores = Executors.newSingleThreadExecutor(
            new ThreadFactoryBuilder().setNameFormat("probe").setDaemon(true).build());
    /** Null until the first assignment, which says how many the driver uses. */
    private ExecutorService cores;

    private Desk(Workshop workshop, Editions editions) {
        this.editions = editions;
        this.workshop = workshop;
    }

    /** Returns the address to give to the driver. */
    static RpcEndpointRef open(Workshop workshop, Editions editions) {
        Desk desk = new Desk(workshop, editions);
        return desk.environment.setupEndpoint("quorate-desk", desk);
    }

    @Override
    public RpcEnv rpcEnv() {
        return environment;
    }

    @Override
    public PartialFunction<Object, BoxedUnit> receive() {
        return handler(message -> wanted.remove(((Cancel) message).assignmentId()));
    }

    @Override
    public PartialFunction<Object, BoxedUnit> receiveAndReply(RpcCallContext caller) {
        return handler(message -> accept((Parcel) message, caller));
    }

    private void accept(Parcel parcel, RpcCallContext caller) {
        Assignment assignment = parcel.assignment();
        if (cores == null) {
            cores = Executors.newFixedThreadPool(
                    assignment.machine().cores(),
                    new ThreadFactoryBuilder()
                            .setNameFormat("core-%d")
                            .setDaemon(true)
                            .build());
        }
        wanted.add(assignment.id());
        // A probe must not wait behind real work. On an idle machine it takes a core, to show that the cores work.
        Executor threads = assignment.work() instanceof Probe && workshop.isBusy() ? besideTheCores : cores;
        threads.execute(() -> {
            reply(caller, perform(parcel));
            wanted.remove(assignment.id());
        });
    }

    private Report perform(Parcel parcel) {
        long id = parcel.assignment().id();
        try {
            return workshop.perform(parcel.unpack(editions), () -> !wanted.contains(id));
        } catch (InterruptedException | OutOfMemoryError shuttingDownOrCrowdedOut) {
            return new Report.Lost();
        } catch (Exception | Error e) {
            LOG.warn("Assignment {} broke down", id, e);
            return new Report.Lost();
        }
    }

    /** The driver waits for as long as the machine lives, and a neighbour that has filled the heap will end soon. */
    private static void reply(RpcCallContext caller, Report report) {
        while (true) {
            try {
                caller.reply(report);
                return;
            } catch (OutOfMemoryError e) {
                LockSupport.parkNanos(FULL_HEAP_PAUSE_NANOS);
            }
        }
    }

    private static PartialFunction<Object, BoxedUnit> handler(Consumer<Object> action) {
        return new AbstractPartialFunction<>() {
            @Override
            public boolean isDefinedAt(Object message) {
                return true;
            }

            @Override
            public BoxedUnit apply(Object message) {
                action.accept(message);
                return BoxedUnit.UNIT;
            }
        };
    }
}
