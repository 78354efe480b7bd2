package io.quorate.sandbox;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;

/**
 * What a {@link Keeper} puts where a sandbox differs from its machine. It either acts as the machine would, or has the kernel
 * record that a task has met it.
 */
sealed interface StandIn {
    /** The keeper knows it by the key. */
    void placeWith(Keeper keeper, String key) throws IOException;

    /**
     * Why a task that has met it fails, if it does.
     *
     * @throws IOException if a new sandbox would serve the task, so that its outcome only does not count
     */
    Optional<String> refusal() throws IOException;

    /** The name has a character for each byte of the address. */
    record AbstractSocket(int type, String name) implements StandIn {
        @Override
        public void placeWith(Keeper keeper, String key) throws IOException {
            keeper.request("decoy", key, type, name.getBytes(ISO_8859_1));
        }

        @Override
        public Optional<String> refusal() {
            return Optional.of(RefusedConnections.REASON);
        }
    }

    /** The inode tells it from an earlier socket of the same name. */
    record SocketFile(int type, Path file, Object inode) implements StandIn {
        boolean isTemporary() {
            return Overlays.TEMPORARY.stream().anyMatch(file::startsWith);
        }

        @Override
        public void placeWith(Keeper keeper, String key) throws IOException {
            keeper.request("decoy", key, type, file);
        }

        @Override
        public Optional<String> refusal() throws IOException {
            if (!isTemporary()) {
                throw MissedChanges.of(file);
            }
            return Optional.of(RefusedConnections.REASON);
        }
    }

    /** Whoever searches processes by name reads that of the first, which is bubblewrap's and no task's. */
    record NameOfFirstProcess(String file) implements StandIn {
        @Override
        public void placeWith(Keeper keeper, String key) throws IOException {
            keeper.request("watch", key, "OPEN", "/proc/1/" + file);
        }

        @Override
        public Optional<String> refusal() {
            return Optional.of("The task searched the machine's processes, as ps, pgrep and pkill do. It cannot see a"
                    + " service of the site's, so what it computes after that does not count. Let it know its own"
                    + " processes by their numbers.");
        }
    }

    /**
     * To lock a record exclusively one opens its file for writing, which would change the overlay. So a small file is covered
     * with a locked copy, and a larger one may not be opened.
     *
     * @param copied when the file had last changed, if it is to be covered
     */
    record LockedFile(Path file, Set<SiteLocks.Lock> locks, Optional<Object> copied) implements StandIn {
        /** A lock file is empty, or holds a process's number. */
        private static final long LARGEST_COPY_BYTES = 4096;

        static LockedFile of(Path file, Set<SiteLocks.Lock> locks) {
            boolean covers = excludesReaders(locks) && file.toFile().length() <= LARGEST_COPY_BYTES;
            return new LockedFile(file, locks, covers ? Snapshot.changeTime(file) : Optional.empty());
        }

        private static boolean excludesReaders(Set<SiteLocks.Lock> locks) {
            return locks.stream().anyMatch(lock -> lock.kind() == SiteLocks.Kind.EXCLUSIVE_RECORD);
        }

        @Override
        public void placeWith(Keeper keeper, String key) throws IOException {
            if (copied.isPresent()) {
                keeper.request("copy", key, file, Files.isWritable(file) ? 0644 : 0444);
            }
            for (SiteLocks.Lock lock : locks) {
                keeper.request("lock", key, file, lock.kind(), lock.start(), lock.length());
            }
            if (excludesReaders(locks)) {
                keeper.request("watch", key, "OPEN", file);
            }
        }

        @Override
        public Optional<String> refusal() throws IOException {
            if (!SiteLocks.read().contains(this)) {
                throw MissedChanges.of(file);
            }
            if (copied.isPresent()) {
                return Optional.empty();
            }
            return Optional.of("The task opened " + file + " while the site had locked it for writing. Its sandbox"
                    + " cannot wait for that lock, so what it computes does not count. Ship a copy with the job.");
        }
    }

    /** The user may write it, the sandbox may not, and Linux records a refused write there only as a use. */
    record Unwritable(Path place) implements StandIn {
        @Override
        public void placeWith(Keeper keeper, String key) throws IOException {
            keeper.request("guard", key, place);
        }

        @Override
        public Optional<String> refusal() {
            return Optional.of("The task used " + place + ", which the site's user may write and its sandbox cannot."
                    + " It may have hidden a refused write, so what it computes does not count. Ship what it reads and"
                    + " write to $TMPDIR, or have the site make that place read-only.");
        }
    }

    /** A file that was copied as the sandbox started. */
    record Copy(Path file, Optional<Object> changeTime) implements StandIn {
        @Override
        public void placeWith(Keeper keeper, String key) throws IOException {
            keeper.request("watch", key, "READ", file);
        }

        @Override
        public Optional<String> refusal() throws IOException {
            if (!changeTime.equals(Snapshot.changeTime(file))) {
                throw MissedChanges.of(file);
            }
            return Optional.empty();
        }
    }

    /** The site has added, removed or replaced it, where the sandbox cannot follow. */
    record ChangedName(Path name) implements StandIn {
        @Override
        public void placeWith(Keeper keeper, String key) throws IOException {
            keeper.request("guard", key, name, Files.isDirectory(name) ? "FOLDER" : "FILE");
        }

        @Override
        public Optional<String> refusal() throws IOException {
            throw MissedChanges.of(name);
        }
    }
}
