package io.quorate.sandbox;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.quorate.api.AdapterContext;
import io.quorate.sandbox.keeper.Encounter;
import io.quorate.sandbox.keeper.Keeper;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * A command that a {@link ChildSandbox} has started. Every site's sandbox refuses the same things, so no vote would notice a
 * task that went on without them. This class judges that from the kernel's records and the {@link Keeper}'s. Without a
 * sandbox it finds nothing. Not thread-safe.
 */
public final class ConfinedProcess implements Closeable {
    /** At the speed of memory, a task passes its size by under 100 MB in this time. */
    private static final long LOOK_MILLIS = 10;

    private static final ScheduledExecutorService WATCHER =
            Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                    .setNameFormat("scratch-watch")
                    .setDaemon(true)
                    .build());

    /** What stands in for the machine's own. */
    record Services(PrivateNetwork network, Keeper keeper) {}

    private final Process process;
    private final Optional<Services> services;
    private final Optional<Keeper> keeper;
    private final ScratchMemory memory;
    private Optional<RefusedConnections> connections = Optional.empty();
    private Optional<Future<?>> watch = Optional.empty();
    private List<String> firstChanges = List.of();
    private long firstUsedBytes;
    private long kills;
    private volatile long sizeBytes;
    private volatile boolean outgrewItsSize;

    ConfinedProcess(Process process, Optional<Services> services) {
        this.process = process;
        this.services = services;
        this.keeper = services.map(Services::keeper);
        this.memory = new ScratchMemory(process.pid());
    }

    /** Has the command's streams and exit code. */
    public Process process() {
        return process;
    }

    /** The command's own process, once it runs. Above it are two of bubblewrap's, and the outer layer's shell. */
    public ProcessHandle command() {
        return keeper.flatMap(Keeper::command).orElse(process.toHandle());
    }

    /**
     * To be called once the command has started, and before it runs any code of the job's.
     *
     * @param scratchBytes how much more it may hold in files. It is killed beyond that
     */
    public void watch(long scratchBytes) throws IOException {
        if (services.isEmpty()) {
            return;
        }
        sizeBytes = scratchBytes;
        connections = Optional.of(new RefusedConnections(Path.of("/proc/" + process.pid() + "/net")));
        services.get().keeper().enter();
        refreshView();
        firstChanges = memory.listChanges();
        firstUsedBytes = memory.usedBytes();
        kills = ScratchMemory.kills();
        watch = Optional.of(WATCHER.scheduleWithFixedDelay(this::look, 0, LOOK_MILLIS, TimeUnit.MILLISECONDS));
    }

    /** To be called before each task, so that it finds the site's files as they are now. An overlay remembers names. */
    public void refreshView() throws IOException {
        if (keeper.isPresent()) {
            keeper.get().beginTask();
        }
    }

    /** Whether the next task needs a new sandbox, since {@link #refreshView} could not bring this one up to date. */
    public boolean isStale() {
        return keeper.filter(Keeper::isStale).isPresent();
    }

    private void look() {
        if (memory.usedBytes() - firstUsedBytes > sizeBytes) {
            outgrewItsSize = true;
            kill();
        }
    }

    /** May be called from any thread. Why the command was killed, if that was for the size of its files. */
    public Optional<String> excess() {
        return outgrewItsSize
                ? Optional.of("The task held over " + (sizeBytes >> 20) + " MiB in scratch files. If it needs more,"
                        + " submit the job under a new ID with a higher -D " + AdapterContext.SCRATCH_MIB + ".")
                : Optional.empty();
    }

    /**
     * Why the job is at fault for what has happened since the last call, if it is.
     *
     * @throws IOException if the machine may be, so that the task's outcome does not count
     */
    public Optional<String> refusal() throws IOException {
        if (connections.isEmpty()) {
            return Optional.empty();
        }
        List<Encounter> met = keeper.orElseThrow().endTask();
        for (Encounter encounter : met) {
            Optional<String> refusal = Refusals.of(encounter);
            if (refusal.isPresent()) {
                return refusal;
            }
        }
        if (connections.get().foundSinceLastAsked()) {
            if (connections.get().foundAtStart()) {
                throw new IOException(
                        "a task or this machine's own software has tried to reach the network, which tasks do"
                                + " not have. A JVM does so here even as it starts: look at /etc/hosts, /etc/nsswitch.conf and"
                                + " Java's options");
            }
            return Optional.of(RefusedConnections.REASON);
        }
        if (connections.get().foundClosedPort()
                && services.orElseThrow().network().missesAServiceThatHasStarted(met)) {
            throw new IOException("the task called the port of a service that has started meanwhile");
        }
        long killsBefore = kills;
        kills = ScratchMemory.kills();
        if (kills != killsBefore) {
            throw new IOException("the machine has killed a process for lack of memory, perhaps one of the task's");
        }
        return Optional.empty();
    }

    /** Whether another task would find a process of the last one's, or a change outside the scratch folders. */
    public boolean hasChangedItsView() {
        try {
            return keeper.isPresent()
                    && (keeper.get().isSpent() || !memory.listChanges().equals(firstChanges));
        } catch (IOException endedOrLockedAFolder) {
            return true;
        }
    }

    /** May be called from any thread. */
    public void kill() {
        List<ProcessHandle> descendants = process.descendants().toList();
        // The JDK finds those by the number alone, which may be a stranger's once the process has ended.
        boolean areItsOwn = process.toHandle().isAlive();
        // First, or the keeper would take the end of its processes for a failure.
        keeper.ifPresent(Keeper::close);
        if (areItsOwn) {
            descendants.stream().filter(each -> !isGuard(each)).forEach(ProcessHandle::destroyForcibly);
        }
        process.destroyForcibly();
    }

    /** A streaming command's guard ends the command's whole session, and then itself, once its JVM is gone. */
    private static boolean isGuard(ProcessHandle process) {
        return process.info().commandLine().orElse("").endsWith(" quorate-guard");
    }

    @Override
    public void close() {
        watch.ifPresent(looks -> looks.cancel(false));
        kill();
        // This too would go by the number, and wait for a stranger.
        if (process.isAlive()) {
            process.onExit().join();
        }
        connections.ifPresent(RefusedConnections::close);
    }
}
