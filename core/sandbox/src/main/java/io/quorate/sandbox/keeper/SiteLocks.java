package io.quorate.sandbox.keeper;

import static io.quorate.sandbox.linux.Errno.EAGAIN;
import static io.quorate.sandbox.linux.Errno.EBADF;
import static io.quorate.sandbox.linux.FileView.MACHINE;
import static io.quorate.sandbox.linux.Linux.O_NONBLOCK;
import static io.quorate.sandbox.linux.Linux.O_RDONLY;
import static io.quorate.sandbox.linux.Linux.O_WRONLY;

import io.quorate.sandbox.linux.Descriptor;
import io.quorate.sandbox.linux.FileStatus;
import io.quorate.sandbox.linux.FileStatus.FileType;
import io.quorate.sandbox.linux.Linux;
import io.quorate.sandbox.linux.SystemCalls;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** A file in an overlay has locks of its own, so the machine's file is asked first. */
record SiteLocks(Views views) {
    private static final int LOCK_NB = 4;
    private static final int LOCK_UN = 8;
    private static final int F_GETLK = 5;
    private static final int F_SETLKW = 7;
    private static final int F_OFD_GETLK = 36;
    private static final int F_OFD_SETLKW = 38;
    private static final short F_WRLCK = 1;
    private static final short F_UNLCK = 2;
    private static final int O_NOCTTY = 0x100;

    /** Of a {@code struct flock}: type (2), whence (2), padding (4), start (8), length (8), holder (4), padding (4). */
    private static final int LOCK_BYTES = 32;

    private static final int HOLDER = 24;

    /** The files that this JVM has locked itself, and on which it keeps a descriptor since. To close any would give up its lock. */
    private static final Set<FileStatus.Inode> LOCKED_HERE = ConcurrentHashMap.newKeySet();

    /** Linux cannot be asked about such a lock, so the keeper takes it for a moment. NFS makes it one of fcntl. */
    Handling lockFile(Tracee thread, int descriptor, int how) {
        if ((how & LOCK_UN) != 0) {
            return Handling.PASS;
        }
        return askOriginal(thread, descriptor, original -> {
            long result = original.call("flock", how | LOCK_NB);
            // A process that the JVM is just starting may share the descriptor, so closing it is not enough.
            original.call("flock", LOCK_UN);
            if (result != EAGAIN && (result != EBADF || anyLock(original).isEmpty())) {
                return Handling.PASS;
            }
            return (how & LOCK_NB) != 0 ? new Handling.Answer(EAGAIN) : Handling.WAIT;
        });
    }

    Handling lockRecord(Tracee thread, int descriptor, int command, long address) {
        return askOriginal(thread, descriptor, original -> {
            ByteBuffer wanted = thread.memory(address, LOCK_BYTES);
            if (wanted.limit() < LOCK_BYTES || wanted.getShort(0) == F_UNLCK) {
                return Handling.PASS;
            }
            if (wanted.getShort(2) != 0) {
                original.call("lseek", thread.positionOf(descriptor), 0);
            }
            Optional<ByteBuffer> held = lockInTheWay(original, wanted);
            if (held.isEmpty()) {
                return Handling.PASS;
            }
            if (command == F_GETLK || command == F_OFD_GETLK) {
                thread.write(address, held.get());
                return new Handling.Answer(0);
            }
            return command == F_SETLKW || command == F_OFD_SETLKW ? Handling.WAIT : new Handling.Answer(EAGAIN);
        });
    }

    private Handling askOriginal(Tracee thread, int descriptor, Function<Descriptor, Handling> question) {
        String path = thread.pathOf(descriptor);
        if (!views.isCutOff(path, FileType.REGULAR, FileType.FOLDER)) {
            return Handling.PASS;
        }
        if (!LOCKED_HERE.contains(MACHINE.status(path).inode())) {
            Descriptor original = open(path);
            if (anyLock(original).filter(SiteLocks::isOfThisJvm).isEmpty()) {
                try (original) {
                    return original.isOpen() ? question.apply(original) : Handling.PASS;
                }
            }
            LOCKED_HERE.add(original.status().inode());
        }
        thread.cannotBeFollowed();
        return Handling.PASS;
    }

    private static Descriptor open(String path) {
        int flags = O_NONBLOCK | O_NOCTTY | (int) SystemCalls.HERE.number("O_NOFOLLOW");
        Descriptor readable = MACHINE.open(path, O_RDONLY | flags);
        return readable.isOpen() ? readable : MACHINE.open(path, O_WRONLY | flags);
    }

    private static boolean isOfThisJvm(ByteBuffer lock) {
        return lock.getInt(HOLDER) == ProcessHandle.current().pid();
    }

    private static Optional<ByteBuffer> anyLock(Descriptor file) {
        return lockInTheWay(file, Linux.struct(LOCK_BYTES).putShort(0, F_WRLCK));
    }

    private static Optional<ByteBuffer> lockInTheWay(Descriptor file, ByteBuffer lock) {
        return file.call("fcntl", F_OFD_GETLK, lock.putInt(HOLDER, 0)) == 0 && lock.getShort(0) != F_UNLCK
                ? Optional.of(lock)
                : Optional.empty();
    }
}
