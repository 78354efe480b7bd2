package io.quorate.sandbox.linux;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.sun.jna.Memory;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Makes system calls on the current thread. This is all the native code that the sandbox uses. Thread-safe. */
public final class Linux {
    public static final int AT_FDCWD = -100;
    public static final int AT_SYMLINK_NOFOLLOW = 0x100;
    public static final int O_RDONLY = 0;
    public static final int O_WRONLY = 1;
    public static final int O_NONBLOCK = 0x800;
    public static final int O_CLOEXEC = 0x80000;
    public static final int O_PATH = 0x200000;

    /** Enough for a call with two paths of the greatest length. */
    private static final int USUAL_BYTES = 1 << 14;

    private static final ThreadLocal<Block> BLOCK = ThreadLocal.withInitial(() -> Library.allocate(USUAL_BYTES));

    /** Outside the JVM's limit on direct memory, which an executor's exchange may fill. JNA frees it once its owner is unreachable. */
    private record Block(Memory owner, ByteBuffer memory) {}

    private static final class Library {
        static {
            // By itself, JNA would unpack its library below the user's home, and run ldconfig to find others.
            System.getProperties().putIfAbsent("jna.tmpdir", System.getProperty("java.io.tmpdir"));
            System.getProperties().putIfAbsent("jna.platform.library.path", "/usr/lib");
            Native.register(Library.class, Platform.C_LIBRARY_NAME);
        }

        static Block allocate(int bytes) {
            Memory owner = new Memory(bytes);
            return new Block(owner, owner.getByteBuffer(0, bytes).order(ByteOrder.nativeOrder()));
        }

        static native long syscall(
                long number, long first, long second, long third, long fourth, long fifth, long sixth);
    }

    private Linux() {}

    /** Throws unless this JVM can make such calls. */
    public static void require() throws IOException {
        if (!System.getProperty("os.name").equals("Linux")
                || SystemCalls.HERE.all().isEmpty()) {
            throw new IOException("the sandbox does not know the system calls of %s on %s"
                    .formatted(System.getProperty("os.name"), SystemCalls.HERE.processor()));
        }
        try {
            call("getpid");
        } catch (LinkageError e) {
            throw new IOException("JNA cannot load its library, which it unpacks into java.io.tmpdir: " + e, e);
        }
    }

    /**
     * Returns the call's result, or an {@link Errno}.
     *
     * @param values as for {@link Arguments}
     */
    public static long call(String name, Object... values) {
        Arguments arguments = new Arguments(values);
        if (arguments.bytes() > BLOCK.get().memory().capacity()) {
            BLOCK.set(Library.allocate(2 * arguments.bytes()));
        }
        Block block = BLOCK.get();
        long[] words = arguments.write(block.memory(), Pointer.nativeValue(block.owner()));
        long result = Library.syscall(
                SystemCalls.HERE.number(name), words[0], words[1], words[2], words[3], words[4], words[5]);
        arguments.read(block.memory());
        return result == -1 ? lastError() : result;
    }

    /** The {@link Errno} of this thread's latest call, if that has failed. */
    public static int lastError() {
        return -Native.getLastError();
    }

    /** Returns the result, or throws an {@link UncheckedIOException} if that is an error. */
    public static long checked(String what, long result) {
        if (result < 0) {
            throw new UncheckedIOException(new IOException(what + " failed with error " + -result));
        }
        return result;
    }

    /** Zeros, in the processor's order of bytes. */
    public static ByteBuffer struct(int bytes) {
        return ByteBuffer.allocate(bytes).order(ByteOrder.nativeOrder());
    }

    /** Of a {@link #struct}, and no copy. */
    @SuppressWarnings("ByteBufferBackingArray")
    public static byte[] bytesOf(ByteBuffer struct) {
        return struct.array();
    }

    public static String text(ByteBuffer buffer, long length) {
        return new String(bytesOf(buffer), 0, (int) length, ISO_8859_1);
    }

    /** Up to the first zero byte. */
    public static String untilZero(String bytes) {
        int end = bytes.indexOf('\0');
        return end < 0 ? bytes : bytes.substring(0, end);
    }
}
