package io.quorate.engine.spark;

import io.quorate.engine.machine.MachineSettings;
import io.quorate.engine.machine.Workshop;
import io.quorate.engine.work.Orders;
import java.io.Serializable;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.rpc.RpcEndpointRef;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sets an executor up, then sends its pulse to the driver for as long as it lives. */
final class MachineAgent implements ExecutorPlugin {
    private static final Logger LOG = LoggerFactory.getLogger(MachineAgent.class);

    /** Names the machine. Set it for the Spark worker, whose executors inherit it. */
    private static final String NAME_VARIABLE = "QUORATE_MACHINE";

    private static final long STARTING_POLL_MILLIS = 20;
    private static final int EXIT_CODE = 70;

    /** Answered with the {@link MachineSettings}. */
    record Hello() implements Serializable {}

    /** Comes before the first pulse. The answer says nothing. */
    record Ready(String executor, RpcEndpointRef desk) implements Serializable {}

    /** The answer to a pulse if the driver wants a new executor in place of this one. */
    record Restart() implements Serializable {}

    /** Answered with {@link Orders} or {@link Restart}. */
    record Pulse(
            String executor,
            String name,
            String host,
            int blockPort,
            Map<Long, Integer> overrunningTasks,
            boolean progressed)
            implements Serializable {}

    private final ExecutorFolders folders = new ExecutorFolders();
    private volatile boolean stopped;

    @Override
    public void init(PluginContext context, Map<String, String> extraConfiguration) {
        Thread thread = new Thread(() -> live(context), "pulse");
        thread.setDaemon(true);
        thread.start();
    }

    private void live(PluginContext context) {
        try {
            SparkBlocks blocks = awaitBlocks();
            Gate.guardBlocks(SparkEnv.get());
            // Before anything is written: what a killed executor left may be what fills the disk.
            ExecutorFolders.deleteOrphans(blocks.folders());
            for (Path folder : blocks.folders()) {
                folders.claim(folder);
            }
            Path scratch = blocks.folders().get(0).resolve("quorate");
            Workshop workshop = new Workshop((MachineSettings) context.ask(new Hello()), blocks, scratch);
            context.ask(new Ready(
                    context.executorID(), Desk.open(workshop, new Editions(context::ask, Editions.PATIENCE))));
            String name = Optional.ofNullable(System.getenv(NAME_VARIABLE)).orElse(blocks.host());
            while (!stopped && !workshop.needsRestart()) {
                beat(context, name, blocks, workshop);
                Thread.sleep(Orders.PULSE_MILLIS);
            }
            if (stopped) {
                return;
            }
            LOG.warn("Restarting, to be rid of a task that will not stop");
        } catch (Exception | Error e) {
            LOG.error("This machine cannot work", e);
        }
        Runtime.getRuntime().halt(EXIT_CODE);
    }

    private void beat(PluginContext context, String name, SparkBlocks blocks, Workshop workshop) {
        try {
            Pulse pulse = new Pulse(
                    context.executorID(),
                    name,
                    blocks.host(),
                    blocks.port(),
                    workshop.overrunningTasks(),
                    workshop.takeProgress());
            Object answer = context.ask(pulse);
            if (answer instanceof Restart) {
                Runtime.getRuntime().halt(EXIT_CODE);
            }
            workshop.obey((Orders) answer);
        } catch (Exception | OutOfMemoryError e) {
            // Spark ends an executor whose driver is really gone, and a task that fills the heap will end too.
            LOG.debug("A pulse was not answered", e);
        }
    }

    private static SparkBlocks awaitBlocks() throws InterruptedException {
        while (true) {
            Optional<SparkBlocks> blocks = SparkBlocks.ifReady();
            if (blocks.isPresent()) {
                return blocks.get();
            }
            Thread.sleep(STARTING_POLL_MILLIS);
        }
    }

    @Override
    public void shutdown() {
        stopped = true;
    }
}
