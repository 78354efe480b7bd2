package io.quorate.engine.machine;

import io.quorate.engine.shuffle.PieceSink;
import io.quorate.kernel.Piece;
import io.quorate.kernel.PieceSource;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.FailureKind;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Runs tasks in a child JVM, one at a time, so that its death can be laid at the door of exactly one
 * task and costs no other anything. See {@link ChildMain} for the other end.
 */
final class ChildComputer implements Computer, Closeable {
    // What SIGHUP, SIGINT, SIGKILL and SIGTERM leave. Operators send these; jobs hardly ever do.
    private static final Set<Integer> EXIT_CODES_OF_SIGNALS = Set.of(129, 130, 137, 143);
    // A JVM that has closed its output is gone within this, crash report included.
    private static final long EXIT_SECONDS = 20;

    private final MachineSettings settings;
    private final LocalJobs jobs;
    private final Path scratch;
    private volatile Process child;
    private ChildPipe pipe;

    ChildComputer(MachineSettings settings, LocalJobs jobs, Path scratch) {
        this.settings = settings;
        this.jobs = jobs;
        this.scratch = scratch;
    }

    @Override
    public Ending compute(TaskOrder order, PieceSource input, PieceSink output, Progress progress) throws IOException {
        progress.waitForSite();
        if (order.round() == 0) {
            // So that a death can be reported with the name of the file.
            jobs.of(order.job()).input();
        }
        if (child == null) {
            start();
        }
        progress.returnToJob();
        progress.tick();
        boolean reusable = false;
        try {
            pipe.send(order);
            for (Piece piece = input.next(); piece != null; piece = input.next()) {
                progress.tick();
                pipe.send(piece);
            }
            pipe.send(ChildPipe.Signal.END_OF_INPUT);
            Ending ending = receive(output, progress);
            reusable = ending instanceof Success;
            return ending;
        } catch (ChildPipe.BrokenException broken) {
            progress.tick();
            return died(order);
        } finally {
            if (!reusable) {
                close();
            }
        }
    }

    private Ending receive(PieceSink output, Progress progress) throws IOException {
        while (true) {
            Object message = pipe.receive();
            progress.tick();
            if (message instanceof Piece piece) {
                output.accept(piece);
            } else if (message instanceof Ending ending) {
                return ending;
            }
        }
    }

    private void start() throws IOException {
        Files.createDirectories(scratch);
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(option -> option.startsWith("-D") || option.startsWith("-Xss"))
                .forEach(command::add);
        command.addAll(MachineSettings.PINNED_JVM_OPTIONS);
        // The whole heap that the task had to share before: lack of memory is then its own doing.
        command.add("-Xmx" + Runtime.getRuntime().maxMemory() / 1024 + "k");
        command.addAll(List.of("-Xms64m", "-XX:+UseSerialGC", "-XX:-UsePerfData", "-XX:-CreateCoredumpOnCrash"));
        // Standard output is the pipe.
        command.addAll(List.of("-Xlog:disable", "-XX:+DisplayVMOutputToStderr"));
        command.add("-XX:ErrorFile=" + scratch + File.separator + "crash.log");
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), ChildMain.class.getName()));
        command.add(scratch.toString());
        child = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        pipe = new ChildPipe(child.getInputStream(), child.getOutputStream());
        pipe.send(settings);
        // A child that cannot even start says nothing about the job, so this failure is only trouble.
        if (pipe.receive() != ChildPipe.Signal.READY) {
            throw new IOException("a child JVM did not start as expected; see the machine's log");
        }
    }

    private Ending died(TaskOrder order) throws IOException {
        try {
            if (!child.waitFor(EXIT_SECONDS, TimeUnit.SECONDS)) {
                throw new IOException("the task's JVM wrote something else than its result to standard output");
            }
        } catch (InterruptedException e) {
            throw new InterruptedIOException("interrupted while waiting for a child JVM");
        }
        Attempt attempt = order.failure(
                FailureKind.FAILURE_KIND_DEAD_JVM,
                jobs.describeInput(order),
                "The JVM that ran nothing but this task exited with " + child.exitValue() + ".");
        return EXIT_CODES_OF_SIGNALS.contains(child.exitValue()) ? new Killed(attempt) : new NoOutput(attempt);
    }

    /** May be called from any thread. Up to a pulse late. */
    boolean isWaitingForSite() {
        return child != null && Files.exists(scratch.resolve(ChildMain.WAITING_FOR_SITE));
    }

    /** May be called from any thread. */
    Optional<String> explainHang() {
        try {
            return Optional.of(Files.readString(scratch.resolve(ChildMain.HANG_EXPLANATION)))
                    .filter(text -> !text.isEmpty());
        } catch (IOException hasNone) {
            return Optional.empty();
        }
    }

    /** May be called from any thread. */
    void kill() {
        Process running = child;
        if (running != null) {
            running.descendants().forEach(ProcessHandle::destroyForcibly);
            running.destroyForcibly();
        }
    }

    @Override
    public void close() throws IOException {
        if (child != null) {
            kill();
            child.onExit().join();
            child = null;
            LocalJobs.deleteFolder(scratch);
        }
    }
}
