package io.quorate.engine.machine;

import io.quorate.engine.work.Orders;
import io.quorate.kernel.Piece;
import io.quorate.kernel.PieceSource;
import io.quorate.store.Store;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** The JVM of tasks on probation. It takes its orders from {@link ChildComputer}, and dies with its parent. */
final class ChildMain {
    /** A file in the scratch folder, which exists while the task waits for the store. */
    static final String WAITING_FOR_SITE = "waiting-for-site";

    /** Another, with what the task has to say should it be found hanging. */
    static final String HANG_EXPLANATION = "hang-explanation";

    private final ChildPipe pipe =
            new ChildPipe(new FileInputStream(FileDescriptor.in), new FileOutputStream(FileDescriptor.out));
    private final Progress progress = new Progress();
    private final Path scratch;
    private volatile boolean inputEnded;
    private String writtenExplanation = "";

    private ChildMain(Path scratch) {
        this.scratch = scratch;
    }

    /** The one argument is a scratch folder. */
    public static void main(String[] arguments) throws IOException {
        System.setIn(InputStream.nullInputStream());
        System.setOut(System.err);
        MachineSettings.pinLocaleAndTimeZone();
        try {
            new ChildMain(Path.of(arguments[0])).serve();
        } catch (ChildPipe.BrokenException parentIsGone) {
            Runtime.getRuntime().halt(0);
        }
    }

    private void serve() throws IOException {
        MachineSettings settings = (MachineSettings) pipe.receive();
        Store store = settings.openStore();
        Computer computer = new KernelComputer(store, new LocalJobs(store, scratch), settings.compress());
        pipe.send(ChildPipe.Signal.READY);
        Thread reporter = new Thread(this::reportProgress, "progress");
        reporter.setDaemon(true);
        reporter.start();
        while (true) {
            pipe.send(compute(computer, (TaskOrder) pipe.receive()));
        }
    }

    private Computer.Ending compute(Computer computer, TaskOrder order) throws IOException {
        inputEnded = false;
        if (order.round() == 0) {
            nextPiece();
        }
        PieceSource input = this::nextPiece;
        Computer.Ending ending;
        try {
            ending = computer.compute(order, input, pipe::send, progress);
        } catch (IOException | RuntimeException | LinkageError e) {
            ending = new Computer.NoOutput(order.trouble(e.toString()));
        }
        // The parent listens only once it has sent everything.
        while (!inputEnded) {
            nextPiece();
        }
        return ending;
    }

    private Piece nextPiece() throws IOException {
        if (!inputEnded && pipe.receive() instanceof Piece piece) {
            return piece;
        }
        inputEnded = true;
        return null;
    }

    /** In a file, because the parent does not read the pipe while it is blocked in sending input. */
    private void writeMarkers() {
        Path marker = scratch.resolve(WAITING_FOR_SITE);
        try {
            if (progress.isWaitingForSite()) {
                Files.write(marker, new byte[0]);
            } else {
                Files.deleteIfExists(marker);
            }
            String explanation = progress.explainHang().orElse("");
            if (!explanation.equals(writtenExplanation)) {
                Files.write(scratch.resolve(HANG_EXPLANATION), explanation.getBytes(StandardCharsets.UTF_8));
                writtenExplanation = explanation;
            }
        } catch (IOException e) {
            System.err.println("cannot tell the machine whether its task waits for the store: " + e);
        }
    }

    private void reportProgress() {
        Optional<ProcessHandle> parent = ProcessHandle.current().parent();
        // An orphan is given another parent at once, whereas a dead parent may linger as a zombie.
        while (ProcessHandle.current().parent().equals(parent)) {
            try {
                Thread.sleep(Orders.PULSE_MILLIS);
                writeMarkers();
                if (progress.hasMovedSinceLastAsked() && inputEnded) {
                    pipe.send(ChildPipe.Signal.PROGRESS);
                }
            } catch (InterruptedException | ChildPipe.BrokenException e) {
                break;
            } catch (OutOfMemoryError taskHasTheHeap) {
                // The task will meet the same error, and report it.
            }
        }
        Runtime.getRuntime().halt(0);
    }
}
