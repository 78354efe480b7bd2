package io.quorate.client;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Striped;
import io.grpc.Deadline;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLockInterruptionException;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;

/** Lets one thread of one process write to a folder at a time. It ends with its process, and leaves no file behind. */
public final class FolderLock implements Closeable {
    private static final String NAME = ".quorate-lock";
    private static final Duration LOOK = Duration.ofMillis(50);

    // The system's lock belongs to the whole process, so threads take turns here first.
    private static final Striped<Lock> THREADS = Striped.lazyWeakLock(1 << 16);

    private final Path file;
    private final Held held;
    private final Lock turn;

    /** Both channels are of one file. Closing either ends the process's lock on it. */
    private record Held(FileChannel locked, FileChannel probe, Object inode) {}

    private interface Opener {
        FileChannel open(Path file) throws IOException;
    }

    private FolderLock(Path file, Held held, Lock turn) {
        this.file = file;
        this.held = held;
        this.turn = turn;
    }

    /** Makes the folder, and waits for whoever has it. */
    public static FolderLock take(Path folder) throws IOException {
        return take(folder, Optional.empty());
    }

    static FolderLock take(Path folder, Optional<Deadline> deadline) throws IOException {
        return take(folder, deadline, FolderLock::open);
    }

    private static FolderLock take(Path folder, Optional<Deadline> deadline, Opener opener) throws IOException {
        Path file = Files.createDirectories(folder).toRealPath().resolve(NAME);
        Lock turn = THREADS.get(file);
        try {
            while (!turn.tryLock(LOOK.toMillis(), TimeUnit.MILLISECONDS)) {
                deadline.ifPresent(end -> requireTimeLeft(file, end));
            }
        } catch (InterruptedException e) {
            throw QuorateException.interrupted();
        }
        try {
            return new FolderLock(file, lock(file, deadline, opener), turn);
        } catch (IOException | RuntimeException e) {
            turn.unlock();
            throw e;
        }
    }

    /** As {@link #take(Path)}, for a folder that several users of the system may write to. */
    public static FolderLock takeAmongUsers(Path folder) throws IOException {
        return take(folder, Optional.empty(), FolderLock::openAmongUsers);
    }

    static FolderLock takeAmongUsers(Path folder, Deadline deadline) throws IOException {
        return take(folder, Optional.of(deadline), FolderLock::openAmongUsers);
    }

    /** Whoever had the lock deletes its file, so a waiter must see that it has locked the file that has the name now. */
    private static Held lock(Path file, Optional<Deadline> deadline, Opener opener) throws IOException {
        while (true) {
            Closer unlessHeld = Closer.create();
            Held held = null;
            try {
                FileChannel locked = unlessHeld.register(opener.open(file));
                await(locked, file, deadline);
                Optional<Object> inode = inodeOf(file);
                FileChannel probe = unlessHeld.register(opener.open(file));
                if (inode.isPresent() && isLockedByThisProcess(probe)) {
                    held = new Held(locked, probe, inode.get());
                    return held;
                }
            } catch (OverlappingFileLockException e) {
                throw new IOException("this program is writing to it under another name", e);
            } finally {
                if (held == null) {
                    unlessHeld.close();
                }
            }
        }
    }

    private static void await(FileChannel channel, Path file, Optional<Deadline> deadline) throws IOException {
        try {
            if (deadline.isEmpty()) {
                channel.lock();
                return;
            }
            while (channel.tryLock() == null) {
                requireTimeLeft(file, deadline.get());
                Thread.sleep(LOOK.toMillis());
            }
        } catch (InterruptedException | FileLockInterruptionException e) {
            throw QuorateException.interrupted();
        }
    }

    private static void requireTimeLeft(Path file, Deadline deadline) {
        if (deadline.isExpired()) {
            throw QuorateException.noAnswer(
                    "another command was still writing to " + file.getParent() + " at the timeout; repeat this");
        }
    }

    private static FileChannel open(Path file) throws IOException {
        return FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    /** Only who may write a file can lock it. The empty file has that mode before it has its name, since its maker may be killed. */
    private static FileChannel openAmongUsers(Path file) throws IOException {
        while (true) {
            try {
                return FileChannel.open(file, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS);
            } catch (NoSuchFileException absent) {
                Path draft = Files.createTempFile(file.getParent(), NAME, null);
                try {
                    Files.setAttribute(
                            draft,
                            "posix:permissions",
                            PosixFilePermissions.fromString("rw-rw-rw-"),
                            LinkOption.NOFOLLOW_LINKS);
                    Files.createLink(file, draft);
                } catch (FileAlreadyExistsException anotherWasFirst) {
                    // That one serves as well.
                } catch (UnsupportedOperationException | FileSystemException noModesOrLinks) {
                    return open(file);
                } finally {
                    Files.deleteIfExists(draft);
                }
            }
        }
    }

    /** Java has no other way to tell that two channels are of the same file. */
    private static boolean isLockedByThisProcess(FileChannel channel) throws IOException {
        try {
            channel.tryLock();
            return false;
        } catch (OverlappingFileLockException sameFile) {
            return true;
        }
    }

    private static Optional<Object> inodeOf(Path file) throws IOException {
        try {
            BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
            return Optional.of(Objects.requireNonNullElse(attributes.fileKey(), attributes.creationTime()));
        } catch (NoSuchFileException gone) {
            return Optional.empty();
        }
    }

    /** No lock keeps others from removing or renaming the folder. Its path may then be another writer's. */
    void requireHeld() throws IOException {
        if (!isHeld()) {
            throw new IOException("it was removed, emptied or renamed meanwhile; repeat this");
        }
    }

    private boolean isHeld() throws IOException {
        return inodeOf(file).equals(Optional.of(held.inode()));
    }

    @Override
    public void close() throws IOException {
        try (Closer channels = Closer.create()) {
            channels.register(held.locked());
            channels.register(held.probe());
            if (isHeld()) {
                Files.deleteIfExists(file);
            }
        } finally {
            turn.unlock();
        }
    }
}
