package io.quorate.hadoop.driver;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Copies of the files that a driver has open on its default file system. On a cluster it may write a local file of the same path
 * meanwhile. Here {@code java.io} would truncate the very file that it reads, and nothing sees that call. So it reads a copy,
 * which lies in the {@link Trash} in case the driver is killed. Not thread-safe.
 */
final class Snapshots {
    /** The coarsest clock of a common disk. A file that is younger may change and keep its time. */
    private static final Duration TICK = Duration.ofSeconds(2);

    /** What was done to a file, around Hadoop, while it was open. */
    enum Fate {
        /** At most, bytes were appended. */
        KEPT,
        REWRITTEN_ALIKE,
        /** Its copy stays in the trash. */
        DELETED,
        /** Both versions are kept, one of them in the trash. */
        OVERWRITTEN
    }

    private record Version(Object inode, long lengthBytes, FileTime changed) {
        static Version of(Path file) throws IOException {
            BasicFileAttributes found = Files.readAttributes(file, BasicFileAttributes.class);
            return new Version(found.fileKey(), found.size(), found.lastModifiedTime());
        }
    }

    final class Snapshot {
        final Path copy;
        private final Path file;
        private final Version version;
        private Instant compared = Instant.now();
        private int readers;

        private Snapshot(Path file) throws IOException {
            this.file = file;
            version = Version.of(file);
            copy = trash.copyIn(file);
        }

        private boolean isCurrent() throws IOException {
            Instant now = Instant.now();
            boolean isCurrent = Files.exists(file)
                    && Version.of(file).equals(version)
                    && (version.changed().toInstant().plus(TICK).isBefore(compared) || Files.mismatch(copy, file) < 0);
            if (isCurrent) {
                compared = now;
            }
            return isCurrent;
        }

        private Fate fate() throws IOException {
            if (isCurrent()) {
                return Fate.KEPT;
            }
            if (!Files.isRegularFile(file)) {
                return Fate.DELETED;
            }
            long mismatch = Files.mismatch(copy, file);
            if (mismatch < 0) {
                return Fate.REWRITTEN_ALIKE;
            }
            return mismatch == Files.size(copy) ? Fate.KEPT : Fate.OVERWRITTEN;
        }
    }

    private final Trash trash;
    private final Map<Path, Snapshot> watched = new HashMap<>();

    /** The one that was closed last, or null. A driver may open one large file again and again. */
    private Snapshot spare;

    Snapshots(Trash trash) {
        this.trash = trash;
    }

    /** @param isOwn whether this run has made the file, as its repeat would */
    Snapshot open(Path file, boolean isOwn) throws IOException {
        Snapshot snapshot = watched.get(file);
        if (snapshot == null) {
            if (spare != null && spare.file.equals(file) && spare.isCurrent()) {
                snapshot = spare;
                spare = null;
            } else {
                dropSpare();
                snapshot = new Snapshot(file);
            }
            if (!isOwn) {
                trash.setOpen(file, snapshot.copy, true);
            }
            watched.put(file, snapshot);
        }
        snapshot.readers++;
        return snapshot;
    }

    /** Whether the file has a copy that no longer stands for it. */
    boolean isOutdated(Path file) throws IOException {
        return watched.containsKey(file) && !watched.get(file).isCurrent();
    }

    /** A file that has changed is judged later, since its writer may not have flushed yet. */
    void close(Snapshot snapshot) throws IOException {
        if (--snapshot.readers == 0 && snapshot.equals(watched.get(snapshot.file)) && snapshot.isCurrent()) {
            dropSpare();
            spare = watched.remove(snapshot.file);
            trash.setOpen(snapshot.file, snapshot.copy, false);
        }
    }

    /** Ends the watch on the files at or under the path. One that was overwritten in place is put back. Streams stay readable. */
    Map<Path, Fate> settle(Path path) throws IOException {
        if (spare != null && spare.file.startsWith(path)) {
            dropSpare();
        }
        Map<Path, Fate> fates = new TreeMap<>();
        for (Snapshot each : List.copyOf(watched.values())) {
            if (each.file.startsWith(path)) {
                Fate fate = each.fate();
                watched.remove(each.file);
                fates.put(each.file, fate);
                if (fate == Fate.KEPT || fate == Fate.REWRITTEN_ALIKE) {
                    trash.deleteCopy(each.copy);
                } else if (fate == Fate.OVERWRITTEN
                        && Version.of(each.file).inode().equals(each.version.inode())) {
                    trash.putBack(each.copy, each.file);
                }
            }
        }
        return fates;
    }

    void dropSpare() throws IOException {
        if (spare != null) {
            trash.deleteCopy(spare.copy);
            spare = null;
        }
    }
}
