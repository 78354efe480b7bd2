package io.quorate.sandbox.keeper;

import static io.quorate.sandbox.linux.Registers.Word.RESULT;

import io.quorate.sandbox.linux.Errno;
import io.quorate.sandbox.linux.Ptrace;
import io.quorate.sandbox.linux.Registers;
import io.quorate.sandbox.linux.Report;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;

/**
 * Serves the stops of a sandbox's threads. A thread stops for a call, so that no signal can end that while the keeper looks. This
 * is no barrier: a task that changes a call's arguments meanwhile misleads only itself.
 */
final class Tracer {
    private static final int SIGTRAP = 5;
    private static final long WAIT_NANOS = 20_000_000;

    private final Tracees tracees;
    private final Handlers handlers;
    private final IgnoredSignals signals;
    private final CutCalls cutCalls;
    /** By threads: what is to be made of its call's result. */
    private final Map<Integer, LongUnaryOperator> endings = new HashMap<>();
    /** The threads that stay stopped, since they wait for a lock of the site's. */
    private final Set<Integer> waiting = new HashSet<>();

    private long waitingSinceNanos;

    Tracer(Tracees tracees, Handlers handlers) {
        this.tracees = tracees;
        this.handlers = handlers;
        this.signals = handlers.signals();
        this.cutCalls = handlers.cutCalls();
    }

    /** To be called before the report of a thread's end is taken. */
    void noteEnd(int thread) {
        signals.beforeReaping(thread);
        tracees.forget(thread);
        endings.remove(thread);
        waiting.remove(thread);
    }

    /** @param judges false while the sandbox runs no code of the job's, so that all calls pass */
    void serve(Report stop, boolean judges) {
        Tracee thread = tracees.get(stop.thread());
        tracees.noteStop(thread, stop.event() == Report.STOP_EVENT);
        if (cutCalls.isEntering(thread, stop)) {
            thread.ptrace.resume(true, 0);
            return;
        }
        if (cutCalls.isUnfinished(thread)) {
            if (cutCalls.addThePiece(thread) && stop.isAtACall()) {
                thread.ptrace.interrupt();
            }
        } else if (stop.isAtACall() && !endings.containsKey(thread.id)) {
            cutCalls.stopIfCut(thread);
        }
        if (stop.event() == Report.STOP_EVENT && stop.signal() != SIGTRAP) {
            signals.noteStopBySignal(thread);
            thread.ptrace.listen();
            return;
        }
        signals.afterSending(thread.id);
        if (judges) {
            judge(thread, stop);
        }
        if (!waiting.contains(thread.id)) {
            boolean isWatched = endings.containsKey(thread.id) || signals.mustWatch(thread);
            thread.ptrace.resume(isWatched, stop.isAtASignal() ? stop.signal() : 0);
        }
    }

    private void judge(Tracee thread, Report stop) {
        if (stop.event() == Report.SECCOMP_EVENT) {
            beginCall(thread);
        } else if (stop.event() == Report.STOP_EVENT) {
            signals.hideTheStop(thread);
        } else if (stop.isAtACall()) {
            handlers.readers().checkRead(thread);
            endCall(thread);
        } else if (stop.isAtASignal()) {
            signals.take(thread, stop.signal());
        }
    }

    private void beginCall(Tracee thread) {
        Ptrace.CallInfo call = thread.ptrace.callInfo();
        Handling handling = call.moment() == Ptrace.Moment.SECCOMP ? handlers.handle(thread, call) : Handling.PASS;
        if (handling instanceof Handling.Amend amend) {
            endings.put(thread.id, amend.ending());
        } else if (!(handling instanceof Handling.Pass)) {
            thread.ptrace.setCall(-1);
            endings.put(thread.id, skipped -> {
                thread.ptrace.setCall(call.number());
                return handling instanceof Handling.Answer answer ? answer.result() : hold(thread);
            });
        }
    }

    private long hold(Tracee thread) {
        if (waiting.isEmpty()) {
            waitingSinceNanos = System.nanoTime();
        }
        waiting.add(thread.id);
        return Errno.ERESTARTSYS;
    }

    private void endCall(Tracee thread) {
        LongUnaryOperator ending = endings.remove(thread.id);
        if (ending != null) {
            long linuxs = thread.ptrace.registers().get(RESULT);
            long result = ending.applyAsLong(linuxs);
            if (result != linuxs) {
                // Read anew, since the ending may have changed them.
                Registers registers = thread.ptrace.registers();
                thread.ptrace.set(registers.with(RESULT, result));
            }
        }
    }

    /**
     * As after any signal, each takes those that have come, and then makes its call again or gives it up. Returns whether any
     * still waits.
     */
    boolean wakeThoseWhoseTimeHasCome() {
        if (!waiting.isEmpty() && System.nanoTime() - waitingSinceNanos >= WAIT_NANOS) {
            for (int thread : waiting) {
                tracees.get(thread).ptrace.interrupt();
                tracees.get(thread).ptrace.resume(false, 0);
            }
            waiting.clear();
        }
        return !waiting.isEmpty();
    }
}
