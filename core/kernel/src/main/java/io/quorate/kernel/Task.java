package io.quorate.kernel;

import io.quorate.api.LineTally;
import io.quorate.api.RejectLimit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What one attempt holds, from its start until it is closed. */
final class Task implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(Task.class.getName());

    /** Five times what the widest merge takes, unless records are longer than a piece. */
    private static final long MOST_MERGE_BYTES = 64 << 20;

    private final Resources resources;
    private final Map<String, Path> files;
    private final Blame blame;
    private final FaultInjection tampering;
    private final List<Spill> spills = new ArrayList<>();
    private final List<Runnable> releases = new ArrayList<>();
    private Workspace workspace = Workspace.borrow();

    /** See {@link TaskOutput#reusableWith}. Whatever shows the job more than its splits must empty it. */
    volatile Optional<List<byte[]>> reusableWith = Optional.empty();
    /** In a map of lines, the tally of the split that is being read, or was read last. Otherwise null. */
    LineTally lines;
    /** See {@link TaskOutput#linesByFile}. */
    final Map<Integer, LineTally> linesByFile = new HashMap<>();
    /** See {@link TaskOutput#setAside}. */
    List<Integer> setAside = List.of();

    /** Null unless a split is being mapped. */
    InputPosition position;
    /** While a mapper has a batch, and so no current line. */
    boolean isInBatch;

    /** Only in a reduce of a round that judges files. */
    Optional<RejectLimit> rejectLimit = Optional.empty();

    Task(Resources resources, Map<String, Path> files) {
        this.resources = resources;
        this.files = files;
        this.blame = new Blame(resources.progress());
        this.tampering = new FaultInjection(resources.tamper());
    }

    Resources resources() {
        return resources;
    }

    Map<String, Path> files() {
        return files;
    }

    Blame blame() {
        return blame;
    }

    FaultInjection tampering() {
        return tampering;
    }

    Workspace workspace() {
        return workspace;
    }

    boolean isClosed() {
        return workspace == null;
    }

    /** Once a task is closed, its memory belongs to another. */
    void requireOpen() {
        if (isClosed()) {
            throw new IllegalStateException("this context's task has ended: do not keep a context in a static field");
        }
    }

    /** The share of memory for reading spills; each of a task's two sorts may take it. */
    long mergeBytes() {
        return Math.min(MOST_MERGE_BYTES, resources.memoryBytes() / 8);
    }

    Spill newSpill() throws IOException {
        resources.tamper().beforeSpill();
        Spill spill = new Spill(Files.createTempFile(resources.scratch(), "spill-", ""));
        spills.add(spill);
        return spill;
    }

    void onClose(Runnable release) {
        releases.add(release);
    }

    @Override
    public void close() {
        if (isClosed()) {
            return;
        }
        Workspace borrowed = workspace;
        workspace = null;
        releases.forEach(Runnable::run);
        borrowed.giveBack(resources.memoryBytes());
        if (!spills.isEmpty() && resources.progress() instanceof Watcher watcher) {
            watcher.spilled(spills.stream().mapToLong(Spill::writtenBytes).sum());
        }
        for (Spill spill : spills) {
            try {
                spill.delete();
            } catch (IOException e) {
                // A file left in scratch costs space, which is no reason to throw a finished task away.
                LOG.log(System.Logger.Level.WARNING, "cannot delete a spill", e);
            }
        }
    }
}
