package io.quorate.sandbox.keeper;

import io.quorate.sandbox.keeper.Encounter.Kind;
import io.quorate.sandbox.linux.Linux;
import io.quorate.sandbox.linux.Ptrace;
import io.quorate.sandbox.linux.Puppet;
import io.quorate.sandbox.linux.Report;
import io.quorate.sandbox.linux.SystemCalls;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * A thread that traces one sandbox. It sees both the task's files and the machine's, and the task stops for it at each call that
 * names a file or a service. Where the two differ it acts as the machine would, or reports an {@link Encounter}.
 *
 * <p>Linux kills the whole sandbox when that thread ends, so no task runs unseen. Thread-safe.
 */
public final class Keeper implements Closeable {
    /** Bubblewrap needs these. */
    public static final List<String> OPTIONS = Handshake.BUBBLEWRAP_OPTIONS;

    /** The outer layer's script must end so. It runs the shell's arguments, which are bubblewrap's command. */
    public static final String END_OF_SCRIPT = Handshake.END_OF_SCRIPT;

    /** While a thread waits for a lock, the others' stops are looked for so often. */
    private static final long LOOK_NANOS = 200_000;

    private final Layout layout;
    private final boolean mountsProc;
    private final OwnNumbers numbers;
    private final Encounters met = new Encounters();
    private final Tracees tracees = new Tracees(met);
    private final Views views;
    private final UsedNames names;
    private final CopiedFiles copies;
    private final HadoopCalls hadoop;
    private final CompletableFuture<Void> traced = new CompletableFuture<>();

    private List<String> lastingProcesses = List.of();
    private boolean judges;
    private volatile Optional<Process> shell = Optional.empty();
    private volatile Optional<ProcessHandle> bubblewrap = Optional.empty();
    private volatile Optional<ProcessHandle> command = Optional.empty();
    private volatile boolean isClosed;
    /** Null unless the thread has failed. */
    private volatile Throwable failure;

    /**
     * Notes how the machine looks. To be made before the sandbox is built from that.
     *
     * @param mountsProc whether it gives the inner layer a read-only {@code /proc} of its own before bubblewrap sets that up
     */
    public Keeper(Layout layout, boolean mountsProc) throws IOException {
        Linux.require();
        this.layout = layout;
        this.mountsProc = mountsProc;
        numbers = OwnNumbers.besideThisHost();
        views = new Views(layout);
        names = new UsedNames(layout, views, met);
        copies = new CopiedFiles(layout, views, names, met);
        hadoop = new HadoopCalls(views, met);
    }

    /** Starts the sandbox's outer layer. All calls pass until {@link #enter}. */
    public Process start(ProcessBuilder outerLayer) throws IOException {
        Handshake handshake;
        try {
            handshake = new Handshake();
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
        try {
            Process process =
                    outerLayer.command(handshake.around(outerLayer.command())).start();
            shell = Optional.of(process);
            Thread thread = new Thread(() -> run(process, handshake), "keeper-" + process.pid());
            thread.setDaemon(true);
            thread.start();
            return process;
        } catch (IOException | RuntimeException | Error e) {
            shell.ifPresent(Process::destroyForcibly);
            handshake.close();
            throw e;
        }
    }

    private void run(Process process, Handshake handshake) {
        try (handshake) {
            Optional<Handshake.Started> started = handshake.await(process);
            if (started.isPresent()) {
                bubblewrap = ProcessHandle.of(started.get().bubblewrap());
                Linux.checked("ptrace", new Ptrace(started.get().bubblewrap()).seize());
                Inside inside = new Inside(process.pid(), started.get().deputy());
                if (!isClosed) {
                    handshake.sendFilter();
                    handshake.close();
                    trace(process.pid(), started.get().bubblewrap(), inside);
                }
            }
        } catch (Throwable e) {
            failure = e;
            if (!isClosed) {
                System.getLogger(Keeper.class.getName())
                        .log(System.Logger.Level.WARNING, "A task's sandbox ends, since its keeper failed", e);
            }
        } finally {
            traced.complete(null);
        }
    }

    private Tracer newTracer(Inside inside) {
        Processes processes = new Processes(numbers, mountsProc, views, tracees, inside, met);
        Walk walk = new Walk(views, names, copies, processes, hadoop);
        Changes changes = new Changes(walk, views, names, copies, processes, hadoop, met);
        CutCalls cutCalls = new CutCalls(SystemCalls.HERE, met);
        SignalReaders readers = new SignalReaders(tracees, met);
        Handlers handlers = new Handlers(
                new Lookups(walk, views, names, copies, processes, hadoop),
                changes,
                new Moves(walk, views, copies, inside, met),
                new SiteLocks(views),
                processes,
                new Sockets(layout, walk, changes, met),
                new SharedObjects(met),
                new IgnoredSignals(tracees, cutCalls, readers, met),
                readers,
                cutCalls,
                met);
        return new Tracer(tracees, handlers);
    }

    /** Until bubblewrap ends. All stops are collected first, so that no thread can keep the others waiting. */
    private void trace(long outerPid, int bubblewrapPid, Inside inside) {
        Tracer tracer = newTracer(inside);
        while (true) {
            boolean anyWaits = tracer.wakeThoseWhoseTimeHasCome();
            List<Report> stops = new ArrayList<>();
            for (Optional<Report> next = Report.peek(!anyWaits); next.isPresent(); next = Report.peek(false)) {
                Report report = next.get();
                if (report.hasEnded() && report.thread() == bubblewrapPid) {
                    return;
                }
                if (report.hasEnded()) {
                    tracer.noteEnd(report.thread());
                }
                report.take().filter(taken -> !taken.hasEnded()).ifPresent(stops::add);
            }
            for (Report stop : stops) {
                synchronized (this) {
                    if (!views.isOpen()) {
                        build(outerPid, stop, inside);
                    }
                    tracer.serve(stop, judges);
                }
            }
            if (anyWaits && stops.isEmpty()) {
                LockSupport.parkNanos(LOOK_NANOS);
            }
        }
    }

    /** Takes its part in the building of the sandbox: as the first process is born, and as the command is about to start. */
    private void build(long outerPid, Report stop, Inside inside) {
        Tracee thread = tracees.get(stop.thread());
        if (!inside.isPrepared()) {
            if (thread.status().innerNumber() == 1) {
                inside.prepare(thread.id, numbers, mountsProc);
            }
        } else if (stop.event() == Report.SECCOMP_EVENT
                && thread.ptrace.registers().call().equals("execve")) {
            inside.enter();
            inside.holdPorts(layout.heldPorts());
            views.open(outerPid, thread, inside);
            SocketBarrier.confine(new Puppet(thread.id), Paths.of(layout.reachableSockets()));
            command = ProcessHandle.of(thread.id);
        }
    }

    /** The process of bubblewrap's command, once that has started. */
    public Optional<ProcessHandle> command() {
        return command;
    }

    /** To be called once the command has started, and before it runs any code of the job's. */
    public synchronized void enter() throws IOException {
        request(() -> lastingProcesses = views.processes());
        judges = true;
    }

    /** It forgets which names the last task has used. */
    public synchronized void beginTask() throws IOException {
        request(() -> {
            names.beginTask();
            copies.beginTask();
        });
    }

    /** Returns all that the sandbox's tasks have met so far. */
    public synchronized List<Encounter> endTask() throws IOException {
        request(() -> {
            copies.endTask();
            hadoop.endTask();
            met.meetIf(!lastingProcesses.containsAll(views.processes()), Kind.SPENT, "");
        });
        return met.all();
    }

    /** Whether the site has changed what the sandbox was built from. */
    public synchronized boolean isStale() {
        return isClosed || failure != null || isSpent() || names.areStale() || copies.areStale();
    }

    public synchronized boolean isSpent() {
        return met.include(Kind.SPENT);
    }

    /** Throws if the keeper has failed. */
    public void check() throws IOException {
        if (isClosed || failure != null) {
            throw new IOException(
                    "the keeper of a task's sandbox has ended" + (failure == null ? "" : ": " + failure), failure);
        }
    }

    private void request(Runnable step) throws IOException {
        check();
        if (!views.isOpen()) {
            throw new IOException("a task's sandbox has not started its command");
        }
        try {
            step.run();
        } catch (UncheckedIOException e) {
            close();
            throw e.getCause();
        }
    }

    /** Ends the sandbox, without waiting for that. Every later request fails. */
    @Override
    public void close() {
        isClosed = true;
        bubblewrap.ifPresent(ProcessHandle::destroyForcibly);
        shell.ifPresent(process -> process.toHandle().destroyForcibly());
        var unused = traced.thenRun(this::release);
    }

    private synchronized void release() {
        views.close();
    }
}
