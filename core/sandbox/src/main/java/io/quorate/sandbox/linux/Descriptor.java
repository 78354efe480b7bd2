package io.quorate.sandbox.linux;

import java.nio.ByteBuffer;

/**
 * A descriptor of this process's. If it could not be opened, every call on it fails. Not thread-safe.
 */
public final class Descriptor implements AutoCloseable {
    private static final int PIECE_BYTES = 2048;
    private static final int AT_EMPTY_PATH = 0x1000;

    private long number;

    /** From the result of the call that was to open it. */
    public Descriptor(long result) {
        number = result;
    }

    /** Of another process's descriptor. */
    public static Descriptor copyOf(int process, long descriptor) {
        try (Descriptor handle = new Descriptor(Linux.call("pidfd_open", process, 0))) {
            return new Descriptor(handle.call("pidfd_getfd", descriptor, 0));
        }
    }

    public boolean isOpen() {
        return number >= 0;
    }

    /** -1 unless it is open, since some errors' numbers have a meaning as descriptors. */
    public long number() {
        return isOpen() ? number : -1;
    }

    public Descriptor required(String what) {
        Linux.checked(what, number);
        return this;
    }

    /** A call whose first argument is this descriptor. */
    public long call(String name, Object... others) {
        Object[] all = new Object[others.length + 1];
        all[0] = number();
        System.arraycopy(others, 0, all, 1, others.length);
        return Linux.call(name, all);
    }

    public FileStatus status() {
        return FileStatus.of(this, "", AT_EMPTY_PATH);
    }

    /** What one read gives. It is empty at the end, and after an error. */
    public String readSome() {
        ByteBuffer piece = Linux.struct(PIECE_BYTES);
        long count;
        do {
            count = call("read", piece, PIECE_BYTES);
        } while (count == Errno.EINTR);
        return Linux.text(piece, Math.max(0, count));
    }

    @Override
    public void close() {
        if (isOpen()) {
            call("close");
            number = Errno.EBADF;
        }
    }
}
