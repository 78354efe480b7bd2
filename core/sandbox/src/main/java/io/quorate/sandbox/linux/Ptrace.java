package io.quorate.sandbox.linux;

import io.quorate.sandbox.linux.Arguments.Vector;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * The requests of {@code ptrace} for one thread. Linux takes them only from the thread that has seized it. A request for a
 * thread that has been killed does nothing, and gives zeros.
 */
public final class Ptrace {
    private static final int CONT = 7;
    private static final int DETACH = 17;
    private static final int SYSCALL = 24;
    private static final int GETSIGINFO = 0x4202;
    private static final int GETREGSET = 0x4204;
    private static final int SETREGSET = 0x4205;
    private static final int SEIZE = 0x4206;
    private static final int INTERRUPT = 0x4207;
    private static final int LISTEN = 0x4208;
    private static final int GET_SYSCALL_INFO = 0x420e;

    /** It marks the stops at calls, takes seccomp's, follows each new thread and process, and kills all when the tracer ends. */
    private static final int OPTIONS = 0x10008f;

    private static final int GENERAL_SET = 1;
    private static final int SIGINFO_BYTES = 128;
    private static final int CALL_INFO_BYTES = 88;

    public enum Moment {
        OUTSIDE_A_CALL,
        ENTRY,
        EXIT,
        SECCOMP
    }

    /** The call at which a thread has stopped. */
    public static final class CallInfo {
        private final ByteBuffer info = Linux.struct(CALL_INFO_BYTES);

        public Moment moment() {
            return switch (info.get(0)) {
                case 1 -> Moment.ENTRY;
                case 2 -> Moment.EXIT;
                case 3 -> Moment.SECCOMP;
                default -> Moment.OUTSIDE_A_CALL;
            };
        }

        /** As {@code AUDIT_ARCH} names it. */
        public long processor() {
            return Integer.toUnsignedLong(info.getInt(4));
        }

        public long stack() {
            return info.getLong(16);
        }

        public long number() {
            return info.getLong(24);
        }

        public long argument(int place) {
            return info.getLong(32 + Long.BYTES * place);
        }
    }

    private final int thread;

    public Ptrace(int thread) {
        this.thread = thread;
    }

    private long request(int request, Object address, Object data) {
        return Linux.call("ptrace", request, thread, address, data);
    }

    /** Returns 0 or an {@link Errno}. */
    public long seize() {
        return request(SEIZE, 0, OPTIONS);
    }

    /** Has it stop soon, or once more if it is stopped. Returns whether it will. */
    public boolean interrupt() {
        return request(INTERRUPT, 0, 0) == 0;
    }

    /** The signal is the one at which it has stopped, if it is to get that, or else 0. */
    public void resume(boolean stopsAtCalls, int signal) {
        request(stopsAtCalls ? SYSCALL : CONT, 0, signal);
    }

    /** Leaves it stopped by a signal, until another continues it. */
    public void listen() {
        request(LISTEN, 0, 0);
    }

    /** Returns whether it was there to be let go. */
    public boolean detach() {
        return request(DETACH, 0, 0) == 0;
    }

    /** Fills the buffer from its memory. Returns how many bytes could be read, or an {@link Errno}. */
    public long read(long address, ByteBuffer bytes) {
        return copy("process_vm_readv", address, bytes);
    }

    public long write(long address, ByteBuffer bytes) {
        return copy("process_vm_writev", address, bytes);
    }

    private long copy(String call, long address, ByteBuffer here) {
        ByteBuffer there = Linux.struct(16).putLong(address).putLong(here.capacity());
        return Linux.call(call, thread, new Vector(here), 1, there, 1, 0);
    }

    public CallInfo callInfo() {
        CallInfo call = new CallInfo();
        request(GET_SYSCALL_INFO, CALL_INFO_BYTES, call.info);
        return call;
    }

    /** The {@code si_code} of the signal at which it has stopped. */
    public Optional<Integer> causeOfSignal() {
        ByteBuffer info = Linux.struct(SIGINFO_BYTES);
        return request(GETSIGINFO, 0, info) == 0 ? Optional.of(info.getInt(8)) : Optional.empty();
    }

    public Registers registers() {
        Registers registers = new Registers(SystemCalls.HERE);
        request(GETREGSET, GENERAL_SET, new Vector(registers.buffer()));
        return registers;
    }

    public void set(Registers registers) {
        request(SETREGSET, GENERAL_SET, new Vector(registers.buffer()));
    }

    /** Changes which call it is about to make. With -1 it makes none. */
    public void setCall(long number) {
        long set = SystemCalls.HERE.number("CALL_SET");
        if (set == GENERAL_SET) {
            set(registers().with(Registers.Word.NUMBER, number));
        } else {
            request(SETREGSET, set, new Vector(Linux.struct(Integer.BYTES).putInt(0, (int) number)));
        }
    }
}
