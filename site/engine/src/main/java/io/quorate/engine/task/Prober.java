package io.quorate.engine.task;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import io.quorate.engine.TaskHooks;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.ProbeResult;
import io.quorate.engine.model.ProbeResult.Finding;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.wire.TaskResult;
import io.quorate.store.Store;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Finds out whether this machine can run a task. It writes a file to the site's store and reads it back. Then it runs a
 * job of two maps and one reduce, whose answer is known. That job reads its input from the scratch disk, writes its part
 * there and reads the part back. One probe runs at a time.
 */
final class Prober {
    private static final int MAPS = 2;
    private static final String INPUT = "b\na\nc\na\nb\na\n";
    private static final ByteString ANSWER = Digests.sha256(ByteString.copyFromUtf8("a\t3\nb\t2\nc\t1\n"));
    // Enough for a path and an error. The description goes into heartbeats and onto one line of a terminal.
    private static final int MAX_CAUSE_CHARACTERS = 300;

    private final Store store;
    private final ChildPool children;
    private final Path folder;
    /** Null until its files have been written. */
    private BuiltInJob job;

    Prober(Store store, ChildPool children, Path folder) {
        this.children = children;
        this.store = store;
        this.folder = folder;
    }

    synchronized ProbeResult probe(MachineInfo machine) {
        ScratchDisk disk = new ScratchDisk(folder);
        try {
            if (TaskHooks.INSTALLED.isPresent()) {
                TaskHooks.INSTALLED.get().beforeProbe();
            }
            disk.check();
        } catch (IOException e) {
            return disk.unwritable(e);
        }
        if (job != null && !job.hasInput()) {
            return new ProbeResult(Finding.SCRATCH_DELETED, "the files in its scratch folder were deleted");
        }
        try {
            store.probe();
        } catch (IOException | RuntimeException e) {
            return failure(Finding.FAILED, "the store cannot be written", e);
        }
        try {
            runJob(machine);
        } catch (IOException | RuntimeException | LinkageError e) {
            return failure(Finding.FAILED, "a test job failed", e);
        }
        try {
            children.probe();
        } catch (IOException e) {
            return failure(Finding.FAILED, "no child JVM starts; see the machine's log", e);
        }
        return new ProbeResult(Finding.PASSED, "");
    }

    private void runJob(MachineInfo machine) throws IOException {
        if (job == null) {
            job = new BuiltInJob(folder, ProbeJob.class, file -> Files.writeString(file, INPUT));
        }
        TaskResult result = job.run(job.specification(MAPS).addPartitions(1).build(), machine, () -> false)
                .orElseThrow();
        if (!result.getPartSha256().equals(ANSWER)) {
            throw new IOException("its answer was wrong");
        }
    }

    private static ProbeResult failure(Finding finding, String what, Throwable cause) {
        // Spark's paths are long, so the reason goes first.
        String text = cause instanceof FileSystemException failed && failed.getReason() != null
                ? failed.getReason() + ", at " + failed.getFile()
                : cause.toString();
        return new ProbeResult(finding, what + ": " + Ascii.truncate(text, MAX_CAUSE_CHARACTERS, "..."));
    }
}
