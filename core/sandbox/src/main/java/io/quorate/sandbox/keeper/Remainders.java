package io.quorate.sandbox.keeper;

import static io.quorate.sandbox.linux.FileView.MACHINE;
import static io.quorate.sandbox.linux.Registers.Word.FIFTH;
import static io.quorate.sandbox.linux.Registers.Word.FIRST;
import static io.quorate.sandbox.linux.Registers.Word.FOURTH;
import static io.quorate.sandbox.linux.Registers.Word.NEXT;
import static io.quorate.sandbox.linux.Registers.Word.NUMBER;
import static io.quorate.sandbox.linux.Registers.Word.RESULT;
import static io.quorate.sandbox.linux.Registers.Word.RETURN;
import static io.quorate.sandbox.linux.Registers.Word.SECOND;
import static io.quorate.sandbox.linux.Registers.Word.SIXTH;
import static io.quorate.sandbox.linux.Registers.Word.THIRD;

import io.quorate.sandbox.keeper.Encounter.Kind;
import io.quorate.sandbox.linux.Errno;
import io.quorate.sandbox.linux.FileStatus;
import io.quorate.sandbox.linux.FileStatus.FileType;
import io.quorate.sandbox.linux.Registers;
import io.quorate.sandbox.linux.Registers.Word;
import io.quorate.sandbox.linux.SystemCalls;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Map;
import java.util.Optional;

/** What is left of a call that has just ended, if a signal may have cut it short. */
record Remainders(Tracee thread, Registers ended, Encounters met) {
    private static final int MSG_PEEK = 2;
    private static final int MSG_WAITALL = 0x100;
    private static final int MSG_WAITFORONE = 0x10000;
    private static final long SPLICE_F_NONBLOCK = 2;
    private static final int SO_TYPE = 3;
    private static final int SO_RCVLOWAT = 18;

    /** Such as that of {@code /dev/zero}. */
    private static final int MEMORY_DRIVER = 1;

    /** The registers of a call that does more of it. */
    Optional<Registers> next() {
        // Linux has set the thread back to make its call again, and what looks like a result is the call's number.
        if (ended.get(NEXT) != ended.get(RETURN)) {
            return Optional.empty();
        }
        if (ended.get(NUMBER) >= 0 && done() == Errno.EINTR) {
            return Optional.of(ended);
        }
        return done() > 0 ? ofATransfer() : Optional.empty();
    }

    private Optional<Registers> ofATransfer() {
        return switch (ended.call()) {
            case "write" -> piece("write", 0, buffer());
            case "writev" -> piece("write", 0, buffers());
            case "pwrite64" -> ofAWriteAt(buffer());
            case "pwritev", "pwritev2" -> ofAWriteAt(buffers());
            case "read", "pread64" -> ofARead(0, buffer());
            case "readv", "preadv", "preadv2" -> ofARead(0, buffers());
            case "sendto" -> piece("sendto", ended.get(FOURTH), buffer());
            case "sendmsg" -> piece("sendto", ended.get(THIRD), buffersOfMessage());
            case "recvfrom" -> ofARead(ended.get(FOURTH), buffer());
            case "recvmsg" -> ofARead(ended.get(THIRD), buffersOfMessage());
            case "getdents", "getdents64" -> lessened(THIRD).map(rest -> advanced(rest, SECOND, 1));
            case "getrandom" -> lessened(SECOND).map(rest -> advanced(rest, FIRST, 1));
            case "sendmmsg" -> otherMessages();
            case "recvmmsg" ->
                otherMessages()
                        .filter(rest -> (ended.get(FOURTH) & MSG_WAITFORONE) == 0)
                        .flatMap(rest -> ended.get(FIFTH) == 0 ? Optional.of(rest) : cannotGoOn());
            case "sendfile" -> lessened(FOURTH);
            case "copy_file_range" -> lessened(FIFTH);
            case "splice" ->
                lessened(FIFTH)
                        .filter(rest -> isMemory(source()) || source().is(FileType.PIPE))
                        .map(rest -> rest.with(SIXTH, SPLICE_F_NONBLOCK));
            case "io_getevents", "io_pgetevents" -> lessened(SECOND).flatMap(rest -> cannotGoOn());
            default -> Optional.empty();
        };
    }

    private long done() {
        return ended.get(RESULT);
    }

    private Optional<Registers> lessened(Word count) {
        return done() < ended.get(count) ? Optional.of(ended.with(count, ended.get(count) - done())) : Optional.empty();
    }

    private Registers advanced(Registers rest, Word address, int unitBytes) {
        return rest.with(address, ended.get(address) + unitBytes * done());
    }

    private Optional<Registers> otherMessages() {
        return lessened(THIRD).map(rest -> advanced(rest, SECOND, Tracee.MESSAGE_BYTES));
    }

    /** An address and a length. */
    private LongBuffer buffer() {
        return LongBuffer.wrap(new long[] {ended.get(SECOND), ended.get(THIRD)});
    }

    private LongBuffer buffers() {
        return buffersAt(ended.get(SECOND), ended.get(THIRD));
    }

    private LongBuffer buffersOfMessage() {
        ByteBuffer message = thread.struct(ended.get(SECOND), 32);
        return buffersAt(message.getLong(16), message.getLong(24));
    }

    private LongBuffer buffersAt(long address, long count) {
        return thread.struct(address, 16 * (int) (count & 0x7ff)).asLongBuffer();
    }

    /** That call, for the first piece that is left of the buffers. */
    private Optional<Registers> piece(String call, long fourth, LongBuffer buffers) {
        for (long skipped = done(); buffers.hasRemaining(); ) {
            long address = buffers.get();
            long length = buffers.get();
            if (skipped < length) {
                return Optional.of(ended.with(Map.of(SECOND, address + skipped, THIRD, length - skipped))
                        .with(Map.of(NUMBER, SystemCalls.HERE.number(call), FOURTH, fourth, FIFTH, 0L, SIXTH, 0L)));
            }
            skipped -= length;
        }
        return Optional.empty();
    }

    private Optional<Registers> ofAWriteAt(LongBuffer buffers) {
        long position = ended.get(FOURTH);
        return position == -1 ? piece("write", 0, buffers) : piece("pwrite64", position + done(), buffers);
    }

    /**
     * A signal shortens no read of a file, a pipe or a datagram, nor one of a stream that has all that it waits for. Any other
     * short read goes on, or does not count.
     */
    private Optional<Registers> ofARead(long flags, LongBuffer buffers) {
        Optional<Registers> rest = piece("read", flags, buffers);
        if (rest.isEmpty()) {
            return rest;
        }
        FileStatus source = source();
        if (!source.is(FileType.SOCKET)) {
            return isMemory(source) ? rest : source.is(FileType.CHARACTER_DEVICE) ? cannotGoOn() : Optional.empty();
        }
        int type = option(SO_TYPE);
        if (type != 0
                && (type != Sockets.SOCK_STREAM || ((flags & MSG_WAITALL) == 0 && done() >= option(SO_RCVLOWAT)))) {
            return Optional.empty();
        }
        return type != 0 && (flags & (MSG_WAITALL | MSG_PEEK)) == MSG_WAITALL
                ? Optional.of(rest.get().with(NUMBER, SystemCalls.HERE.number("recvfrom")))
                : cannotGoOn();
    }

    private FileStatus source() {
        return MACHINE.target(thread.linkTo((int) ended.get(FIRST)));
    }

    private static boolean isMemory(FileStatus file) {
        return file.is(FileType.CHARACTER_DEVICE) && file.driver() == MEMORY_DRIVER;
    }

    private int option(int name) {
        return thread.socketOption((int) ended.get(FIRST), name)
                .map(ByteBuffer::getInt)
                .orElse(0);
    }

    private Optional<Registers> cannotGoOn() {
        met.meet(Kind.INTERRUPTED, "");
        return Optional.empty();
    }
}
