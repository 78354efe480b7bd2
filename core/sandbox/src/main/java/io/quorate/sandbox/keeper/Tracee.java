package io.quorate.sandbox.keeper;

import static io.quorate.sandbox.linux.Errno.EACCES;
import static io.quorate.sandbox.linux.Errno.ENAMETOOLONG;
import static io.quorate.sandbox.linux.Errno.EPERM;
import static io.quorate.sandbox.linux.FileView.MACHINE;

import io.quorate.sandbox.keeper.Encounter.Kind;
import io.quorate.sandbox.linux.Descriptor;
import io.quorate.sandbox.linux.Linux;
import io.quorate.sandbox.linux.Ptrace;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.stream.LongStream;

/** A thread of the sandbox's: its memory and its descriptors. If the keeper may not see them, that is an {@link Encounter}. */
final class Tracee {
    /** Of a {@code struct mmsghdr}. */
    static final int MESSAGE_BYTES = 64;

    /** Linux takes no more in one call. */
    private static final int MOST_MESSAGES = 1024;

    private static final int SOL_SOCKET = 1;
    private static final int SHORT_STRING_BYTES = 256;
    private static final int PATH_BYTES = 4096;

    /** The machine's number for it. */
    final int id;

    final Ptrace ptrace;
    private final Encounters met;
    private int process;
    private String callName = "";

    Tracee(int id, Encounters met) {
        this.id = id;
        this.ptrace = new Ptrace(id);
        this.met = met;
    }

    int process() {
        if (process == 0) {
            process = status().process();
        }
        return process;
    }

    ThreadStatus status() {
        return ThreadStatus.of(id);
    }

    /** Without a tracer Linux drops such a signal as it is sent, so that not even a wait for it sees it. */
    boolean wouldDrop(int signal) {
        ThreadStatus own = status();
        return own.ignores(signal)
                && !own.blocks(signal)
                && !ThreadStatus.of(process()).blocks(signal);
    }

    /** A file in its folder of {@code /proc}. */
    String file(String name) {
        return "/proc/" + id + "/" + name;
    }

    /** Of the latest call that was handed to the keeper. */
    String callName() {
        return callName;
    }

    void begins(String call) {
        callName = call;
    }

    void cannotBeFollowed() {
        met.meet(Kind.UNSEEN, callName);
    }

    /** A thread that has been killed, or a bad address or descriptor, hides nothing: Linux refuses such a call. */
    private void noteIfUnseen(long result) {
        if (result == EPERM || result == EACCES || result == ENAMETOOLONG) {
            cannotBeFollowed();
        }
    }

    /** Its limit is the number of bytes that could be read. Zeros follow them, which {@link #struct} shows. */
    ByteBuffer memory(long address, int length) {
        ByteBuffer bytes = Linux.struct(length);
        long count = ptrace.read(address, bytes);
        noteIfUnseen(count);
        return bytes.limit((int) Math.max(0, count));
    }

    ByteBuffer struct(long address, int length) {
        return memory(address, length).clear();
    }

    String bytes(long address, int length) {
        ByteBuffer bytes = memory(address, length);
        return Linux.text(bytes, bytes.limit());
    }

    String string(long address) {
        String start = address == 0 ? "" : bytes(address, SHORT_STRING_BYTES);
        return Linux.untilZero(start.isEmpty() || start.contains("\0") ? start : bytes(address, PATH_BYTES));
    }

    void write(long address, ByteBuffer bytes) {
        noteIfUnseen(ptrace.write(address, bytes));
    }

    /** The addresses of the messages of one call. */
    static long[] messagesAt(long address, int count) {
        return LongStream.range(0, Math.min(Integer.toUnsignedLong(count), MOST_MESSAGES))
                .map(index -> address + MESSAGE_BYTES * index)
                .toArray();
    }

    String linkTo(int descriptor) {
        return file(descriptor == Linux.AT_FDCWD ? "cwd" : "fd/" + descriptor);
    }

    /** As the thread sees it. It is not absolute for a pipe or the like, and empty for a bad descriptor. */
    String pathOf(int descriptor) {
        Optional<String> path = MACHINE.readLink(linkTo(descriptor));
        if (path.isEmpty()) {
            noteIfUnseen(Linux.lastError());
        }
        return path.orElse("");
    }

    long positionOf(int descriptor) {
        return fieldOf(descriptor, "pos", 10);
    }

    long fieldOf(int descriptor, String field, int radix) {
        return ThreadStatus.lastNumber(MACHINE.content(file("fdinfo/" + descriptor)), field, radix);
    }

    /** Empty unless the descriptor is a socket's. */
    Optional<ByteBuffer> socketOption(int descriptor, int option) {
        ByteBuffer value = Linux.struct(16);
        try (Descriptor socket = copyOfSocket(descriptor)) {
            return socket.call(
                                    "getsockopt",
                                    SOL_SOCKET,
                                    option,
                                    value,
                                    Linux.struct(4).putInt(0, 16))
                            == 0
                    ? Optional.of(value)
                    : Optional.empty();
        }
    }

    /** Not open unless the descriptor is a socket's. */
    Descriptor copyOfSocket(int socket) {
        boolean isSocket = MACHINE.readLink(linkTo(socket)).orElse("").startsWith("socket:");
        return Descriptor.copyOf(process(), isSocket ? socket : -1);
    }
}
