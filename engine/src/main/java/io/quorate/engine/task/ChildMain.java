package io.quorate.engine.task;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.quorate.engine.model.AttemptOutcome;
import io.quorate.engine.model.DriverStatus;
import io.quorate.kernel.Piece;
import io.quorate.kernel.PieceSource;
import io.quorate.store.Store;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Properties;
import java.util.TimeZone;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A JVM that serves one job. It takes its orders from {@link ChildTaskExecutor}, and dies with its parent. */
final class ChildMain {
    /** A file in the scratch folder, which exists while the task waits for the store. */
    static final String WAITING_FOR_SITE = "waiting-for-site";

    /** Another, with what the task has to say should it be found hanging. */
    static final String HANG_EXPLANATION = "hang-explanation";

    /** Another, which the parent deletes: the task has made progress before the end of its input. */
    static final String MOVED = "moved";

    static final String WORKING_FOLDER = "work";
    static final String TEMPORARY_FOLDER = "tmp";

    // Libraries unpack their native code when they are loaded. Loading them again for that would only unpack it again.
    private static final Pattern NATIVE_LIBRARY = Pattern.compile(".*\\.so(\\.lck)?");

    private final ChildPipe pipe = new ChildPipe(new FileInputStream("/dev/fd/3"), new FileOutputStream("/dev/fd/4"));
    private final Thread worker = Thread.currentThread();
    private final Progress progress = new Progress();
    private final Path scratch;
    private volatile boolean computing;
    private volatile boolean inputEnded;
    private String writtenExplanation = "";

    private ChildMain(Path scratch) throws IOException {
        this.scratch = scratch;
    }

    /** The arguments are a scratch folder, and the folder to which the parent has fetched the job's files. */
    public static void main(String[] arguments) throws IOException {
        MachineSettings.pinLocaleAndTimeZone();
        try {
            new ChildMain(Path.of(arguments[0])).serve(Path.of(arguments[1]));
        } catch (ChildPipe.BrokenException parentIsGone) {
            halt(Path.of(arguments[0]));
        }
    }

    private static void halt(Path scratch) {
        try {
            ChildTaskExecutor.killProcessesOfTasks(scratch);
        } finally {
            Runtime.getRuntime().halt(0);
        }
    }

    private void serve(Path downloads) throws IOException {
        MachineSettings settings = (MachineSettings) pipe.receive();
        Store store = settings.openStore();
        LocalJobs jobs = new LocalJobs(store, scratch, downloads);
        TaskExecutor taskExecutor = new KernelTaskExecutor(store, jobs, settings.compression());
        List<Object> defaults = currentDefaults();
        Properties properties = (Properties) System.getProperties().clone();
        pipe.send(ChildPipe.Signal.READY);
        Thread reporter = new Thread(this::reportProgress, "progress");
        reporter.setDaemon(true);
        reporter.start();
        while (true) {
            TaskSpec spec = (TaskSpec) pipe.receive();
            AttemptOutcome outcome = compute(taskExecutor, spec);
            // The next task must start as this one did, wherever it runs. The classes go with the defaults and
            // files, because a class initialiser that set a default or wrote a file has to run again.
            try {
                if (deleteFilesOfTask()
                        || !(outcome instanceof AttemptOutcome.Computed)
                        || !currentDefaults().equals(defaults)) {
                    jobs.of(spec.job()).retireLoader();
                    System.setProperties((Properties) properties.clone());
                    MachineSettings.pinLocaleAndTimeZone();
                }
            } finally {
                // A file that cannot be deleted ends this JVM, but is not the task's failure.
                pipe.send(outcome);
            }
        }
    }

    /** Returns whether the task has left any. */
    private boolean deleteFilesOfTask() throws IOException {
        boolean found = false;
        for (String folder : List.of(WORKING_FOLDER, TEMPORARY_FOLDER)) {
            for (Path file : MoreFiles.listFiles(Files.createDirectories(scratch.resolve(folder)))) {
                if (!NATIVE_LIBRARY.matcher(file.toString()).matches()) {
                    MoreFiles.deleteRecursively(file, RecursiveDeleteOption.ALLOW_INSECURE);
                    found = true;
                }
            }
        }
        return found;
    }

    private static List<Object> currentDefaults() {
        return List.of(
                TimeZone.getDefault(),
                Locale.getDefault(),
                Locale.getDefault(Locale.Category.FORMAT),
                Locale.getDefault(Locale.Category.DISPLAY),
                System.getProperties().clone());
    }

    private AttemptOutcome compute(TaskExecutor taskExecutor, TaskSpec spec) throws IOException {
        inputEnded = false;
        progress.start(spec.task());
        computing = true;
        if (spec.round() == 0) {
            nextPiece();
        }
        PieceSource input = this::nextPiece;
        AttemptOutcome outcome;
        try {
            outcome = taskExecutor.compute(spec, input, pipe::send, progress);
        } catch (IOException | RuntimeException | LinkageError e) {
            outcome = new AttemptOutcome.Failed(spec.trouble(e.toString()));
        }
        // The parent listens only once it has sent everything.
        while (!inputEnded) {
            nextPiece();
        }
        computing = false;
        return outcome;
    }

    private Piece nextPiece() throws IOException {
        if (!inputEnded && pipe.receive() instanceof Piece piece) {
            return piece;
        }
        inputEnded = true;
        return null;
    }

    /** In a file, because the parent does not read the pipe while it is blocked in sending input. */
    private void writeMarkers(boolean moved) {
        Path marker = scratch.resolve(WAITING_FOR_SITE);
        try {
            if (computing && progress.isWaitingForSite()) {
                Files.write(marker, new byte[0]);
            } else {
                Files.deleteIfExists(marker);
            }
            if (moved && !inputEnded) {
                Files.write(scratch.resolve(MOVED), new byte[0]);
            }
            String explanation = progress.explainHang().orElseGet(() -> moved || !computing ? "" : stackOfWorker());
            if (!explanation.equals(writtenExplanation)) {
                Files.write(scratch.resolve(HANG_EXPLANATION), explanation.getBytes(StandardCharsets.UTF_8));
                writtenExplanation = explanation;
            }
        } catch (IOException e) {
            System.err.println("cannot tell the machine whether its task waits for the store: " + e);
        }
    }

    private String stackOfWorker() {
        return Arrays.stream(worker.getStackTrace())
                .map(frame -> "\tat " + frame)
                .collect(Collectors.joining("\n"));
    }

    private void reportProgress() {
        Optional<ProcessHandle> parent = ProcessHandle.current().parent();
        // An orphan is given another parent at once, whereas a dead parent may linger as a zombie.
        while (ProcessHandle.current().parent().equals(parent)) {
            try {
                Thread.sleep(DriverStatus.HEARTBEAT_MILLIS);
                boolean moved = progress.hasMovedSinceLastAsked();
                writeMarkers(moved);
                if (moved && inputEnded) {
                    pipe.send(ChildPipe.Signal.PROGRESS);
                }
            } catch (InterruptedException byTheJob) {
                // Only the end of the parent ends this thread.
            } catch (ChildPipe.BrokenException e) {
                break;
            }
        }
        halt(scratch);
    }
}
