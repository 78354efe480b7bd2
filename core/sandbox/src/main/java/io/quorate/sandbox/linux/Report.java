package io.quorate.sandbox.linux;

import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * Linux's word that a traced thread has stopped or ended. Only the current thread's tracees are asked for, so the JDK's own
 * children are left to the JDK.
 */
public record Report(int thread, boolean hasEnded, int event, int signal) {
    public static final int SECCOMP_EVENT = 7;
    public static final int STOP_EVENT = 128;

    /** In place of a signal, at the entry or exit of a call. */
    public static final int AT_A_CALL = 0x85;

    private static final int ALL_OF_THIS_THREAD = 0x60000000;
    private static final int WITHOUT_WAITING = 1;
    private static final int STOPS = 2;
    private static final int ENDS = 4;
    private static final int ONLY_TO_LOOK = 0x1000000;
    private static final int CLD_DUMPED = 3;

    /** Of any tracee. It stays until it is {@linkplain #take taken}, and so does the thread's folder in {@code /proc}. */
    public static Optional<Report> peek(boolean waits) {
        return ask(0, ENDS | ONLY_TO_LOOK | (waits ? 0 : WITHOUT_WAITING));
    }

    /** Waits for a thread's next one, and takes it. */
    public static Optional<Report> next(int thread) {
        return ask(thread, STOPS | ENDS);
    }

    /** Empty if this was a stop, and the thread has been killed since. */
    public Optional<Report> take() {
        return ask(thread, (hasEnded ? ENDS : STOPS) | WITHOUT_WAITING);
    }

    private static Optional<Report> ask(int thread, int options) {
        ByteBuffer info = Linux.struct(128);
        long result;
        do {
            result = Linux.call("waitid", thread == 0 ? 0 : 1, thread, info, ALL_OF_THIS_THREAD | options);
        } while (result == Errno.EINTR);
        int status = info.getInt(24);
        return result < 0 || info.getInt(16) == 0
                ? Optional.empty()
                : Optional.of(new Report(info.getInt(16), info.getInt(8) <= CLD_DUMPED, status >> 8, status & 0xff));
    }

    public boolean isAtACall() {
        return signal == AT_A_CALL;
    }

    /** Whether the thread is about to get its signal. */
    public boolean isAtASignal() {
        return event == 0 && !isAtACall();
    }
}
