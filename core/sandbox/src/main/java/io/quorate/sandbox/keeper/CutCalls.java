package io.quorate.sandbox.keeper;

import static io.quorate.sandbox.linux.Errno.EAGAIN;
import static io.quorate.sandbox.linux.Errno.EINTR;
import static io.quorate.sandbox.linux.Errno.ERESTARTNOHAND;
import static io.quorate.sandbox.linux.Errno.ERESTARTSYS;
import static io.quorate.sandbox.linux.Registers.Word.FIRST;
import static io.quorate.sandbox.linux.Registers.Word.FOURTH;
import static io.quorate.sandbox.linux.Registers.Word.RESULT;
import static io.quorate.sandbox.linux.Registers.Word.THIRD;

import io.quorate.sandbox.keeper.Encounter.Kind;
import io.quorate.sandbox.linux.Registers;
import io.quorate.sandbox.linux.Report;
import io.quorate.sandbox.linux.SystemCalls;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Has a thread go on with a wait or a transfer of bytes that has ended early only because it is traced. */
final class CutCalls {
    private static final int SO_RCVTIMEO = 20;
    private static final int SO_SNDTIMEO = 21;

    /** @param result the call's, once that time has passed */
    private record Timeout(double seconds, long result) {}

    private final SystemCalls table;
    private final Encounters met;
    /** By threads: the registers with which a call had ended, while another does the rest. */
    private final Map<Integer, Registers> unfinished = new HashMap<>();
    /** The threads that have entered that other call. */
    private final Set<Integer> begun = new HashSet<>();
    /** By threads: when a wait with a timeout was first cut. */
    private final Map<Integer, Long> firstCutNanos = new HashMap<>();

    CutCalls(SystemCalls table, Encounters met) {
        this.table = table;
        this.met = met;
    }

    void forget(int thread) {
        unfinished.remove(thread);
        begun.remove(thread);
        firstCutNanos.remove(thread);
    }

    /** To be called when a signal ends the thread's wait, as it would on the machine. */
    void forgetWait(Tracee thread) {
        firstCutNanos.remove(thread.id);
    }

    boolean isUnfinished(Tracee thread) {
        return unfinished.containsKey(thread.id);
    }

    /** Whether the thread has only stopped on its way into the call that does the rest. */
    boolean isEntering(Tracee thread, Report stop) {
        return isUnfinished(thread)
                && (stop.event() == Report.SECCOMP_EVENT || (stop.isAtACall() && begun.add(thread.id)));
    }

    /** At a call's end. Linux makes a call again only on the way through a signal, so the thread gets one more stop. */
    void stopIfCut(Tracee thread) {
        if (new Remainders(thread, thread.ptrace.registers(), met).next().isPresent()) {
            thread.ptrace.interrupt();
        }
    }

    /** At such a stop, or at an ignored signal. Returns the registers with which the thread goes on, if they are others. */
    Optional<Registers> goOn(Tracee thread, Registers ended) {
        Optional<Registers> rest = new Remainders(thread, ended, met).next();
        // Another processor has decided by now that the call is not made again.
        if (rest.isEmpty() || !table.processor().equals("amd64")) {
            met.meetIf(rest.isPresent(), Kind.INTERRUPTED, "");
            return Optional.empty();
        }
        // A timeout starts anew each time, so among many signals it would never pass.
        Timeout timeout = timeoutOf(thread, ended);
        long now = System.nanoTime();
        if (timeout.seconds() >= 0
                && (now - firstCutNanos.computeIfAbsent(thread.id, first -> now)) / 1e9 > timeout.seconds()) {
            forgetWait(thread);
            return Optional.of(ended.get(RESULT) > 0 ? ended : ended.with(RESULT, timeout.result()));
        }
        if (ended.get(RESULT) > 0 || firstCutNanos.containsKey(thread.id)) {
            unfinished.put(thread.id, ended);
        }
        return Optional.of(rest.get().with(RESULT, ERESTARTNOHAND));
    }

    /** Makes it look as if the first call had done the rest too, however far that got. Returns whether another might do more. */
    boolean addThePiece(Tracee thread) {
        Registers first = unfinished.remove(thread.id);
        long result = begun.remove(thread.id) ? resultWithoutATracer(thread) : EINTR;
        boolean isTransfer = first.get(RESULT) > 0;
        boolean wasCut = result == EINTR || result <= ERESTARTSYS;
        thread.ptrace.set(first.with(RESULT, isTransfer ? first.get(RESULT) + Math.max(0, result) : result));
        if (!wasCut) {
            forgetWait(thread);
        }
        return wasCut || (isTransfer && result > 0);
    }

    /** A wait for a signal must not see one that Linux would have dropped. */
    Handling waitForSignal(Tracee thread) {
        return new Handling.Amend(linuxs -> {
            long result = resultWithoutATracer(thread);
            if (result == EINTR) {
                thread.ptrace.interrupt();
            }
            return result;
        });
    }

    private static long resultWithoutATracer(Tracee thread) {
        Registers ended = thread.ptrace.registers();
        long result = ended.get(RESULT);
        return ended.call().equals("rt_sigtimedwait") && result > 0 && thread.wouldDrop((int) result) ? EINTR : result;
    }

    /** Its seconds are negative if the call has none. */
    private static Timeout timeoutOf(Tracee thread, Registers call) {
        return switch (call.call()) {
            case "epoll_wait", "epoll_pwait" -> new Timeout((int) call.get(FOURTH) / 1e3, 0);
            case "epoll_pwait2" -> new Timeout(secondsAt(thread, call.get(FOURTH)), 0);
            case "rt_sigtimedwait" -> new Timeout(secondsAt(thread, call.get(THIRD)), EAGAIN);
            case "semtimedop" -> new Timeout(secondsAt(thread, call.get(FOURTH)), EAGAIN);
            case "read", "readv", "recvfrom", "recvmsg", "recvmmsg", "accept", "accept4" ->
                ofSocket(thread, call, SO_RCVTIMEO);
            case "write", "writev", "sendto", "sendmsg", "sendmmsg", "sendfile" -> ofSocket(thread, call, SO_SNDTIMEO);
            default -> new Timeout(-1, 0);
        };
    }

    private static double secondsAt(Tracee thread, long address) {
        if (address == 0) {
            return -1;
        }
        ByteBuffer time = thread.struct(address, 16);
        return time.getLong(0) + time.getLong(8) / 1e9;
    }

    private static Timeout ofSocket(Tracee thread, Registers call, int option) {
        double seconds = thread.socketOption((int) call.get(FIRST), option)
                .map(time -> time.getLong(0) + time.getLong(8) / 1e6)
                .orElse(0.0);
        return new Timeout(seconds == 0 ? -1 : seconds, EAGAIN);
    }
}
