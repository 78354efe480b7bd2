package io.quorate.sandbox.keeper;

import io.quorate.sandbox.keeper.Encounter.Kind;
import io.quorate.sandbox.linux.Registers;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Linux wakes a traced thread even for a signal that it ignores, such as that of a child's end. That must not show. The thread that
 * is woken need not be the one that takes the signal, so all are watched while one may be on its way.
 */
final class IgnoredSignals {
    private static final int SIGPIPE = 13;
    private static final int SIGCHLD = 17;
    private static final int SIGXFSZ = 25;
    private static final long SIG_IGN = 1;

    /** SIGALRM, SIGVTALRM and SIGPROF. */
    private static final Set<Integer> OF_TIMERS = Set.of(14, 26, 27);

    /** The causes of a signal that name kill, sigqueue and tgkill. */
    private static final Set<Integer> SENT_BY_A_CALL = Set.of(0, -1, -6);

    private final Tracees tracees;
    private final CutCalls cutCalls;
    private final SignalReaders readers;
    private final Encounters met;
    /** By threads: the processes to which it may send such a signal before its next stop. */
    private final Map<Integer, List<Integer>> receivers = new HashMap<>();
    /** By threads: its registers when a signal stopped its process. */
    private final Map<Integer, Registers> whenStopped = new HashMap<>();
    /** Processes. No call announces a timer's signal, so their threads are watched from before it could first be ignored. */
    private final Set<Integer> mayIgnoreATimer = new HashSet<>();

    private final Set<Integer> haveSetATimer = new HashSet<>();
    private final Set<Integer> haveSetToIgnore = new HashSet<>();

    IgnoredSignals(Tracees tracees, CutCalls cutCalls, SignalReaders readers, Encounters met) {
        this.tracees = tracees;
        this.cutCalls = cutCalls;
        this.readers = readers;
        this.met = met;
    }

    /** Whether the thread must stop at the entry and the exit of every call. */
    boolean mustWatch(Tracee thread) {
        return cutCalls.isUnfinished(thread)
                || (!mayIgnoreATimer.isEmpty()
                        && mayIgnoreATimer.contains(thread.process())
                        && thread.status().hasSiblings())
                || readers.isHeldBy(thread)
                || receivers.values().stream().anyMatch(processes -> processes.contains(thread.process()));
    }

    /** Before a call that sends the signal to any of the task's processes. */
    void beforeSending(Tracee thread, int signal) {
        announce(thread, signal, signal == 0 ? List.of() : tracees.processes());
    }

    private void announce(Tracee sender, int signal, List<Integer> processes) {
        List<Integer> watched = thatCouldMiss(signal, processes);
        if (!watched.isEmpty()) {
            receivers.put(sender.id, watched);
            tracees.stop(watched);
        }
    }

    private static List<Integer> thatCouldMiss(int signal, List<Integer> processes) {
        return processes.stream()
                .map(ThreadStatus::of)
                .filter(status -> status.hasSiblings() && status.ignores(signal))
                .map(ThreadStatus::process)
                .toList();
    }

    /** At a thread's next stop, it has sent what it announced. */
    void afterSending(int thread) {
        List<Integer> watched = receivers.remove(thread);
        if (watched != null) {
            tracees.stop(watched);
        }
    }

    /** Linux signals the parent only once the tracer has taken the report of the end. */
    void beforeReaping(int thread) {
        afterSending(thread);
        ThreadStatus ended = ThreadStatus.of(thread);
        if (ended.process() == thread) {
            tracees.stop(thatCouldMiss(SIGCHLD, List.of(ended.parent())));
        }
        List.of(whenStopped.keySet(), mayIgnoreATimer, haveSetATimer, haveSetToIgnore)
                .forEach(all -> all.remove(thread));
        readers.forget(thread);
        cutCalls.forget(thread);
    }

    /** @param address of the new action for a timer's signal */
    void setAction(Tracee thread, long address) {
        if (address != 0 && thread.struct(address, Long.BYTES).getLong() == SIG_IGN) {
            haveSetToIgnore.add(thread.process());
            watchForTimersIf(haveSetATimer.contains(thread.process()), thread);
        }
    }

    /** A new process inherits what is ignored, but no timer. */
    void setTimer(Tracee thread) {
        haveSetATimer.add(thread.process());
        watchForTimersIf(
                haveSetToIgnore.contains(thread.process()) || OF_TIMERS.stream().anyMatch(thread.status()::ignores),
                thread);
    }

    private void watchForTimersIf(boolean condition, Tracee thread) {
        if (condition && mayIgnoreATimer.add(thread.process())) {
            tracees.stop(List.of(thread.process()));
        }
    }

    /** To be stopped by a signal cuts a call short on the machine too. */
    void noteStopBySignal(Tracee thread) {
        whenStopped.put(thread.id, thread.ptrace.registers());
        cutCalls.forgetWait(thread);
    }

    /** At a stop that the thread would not have had on the machine. */
    void hideTheStop(Tracee thread) {
        Registers now = thread.ptrace.registers();
        if (!whenStopped.containsKey(thread.id) || !whenStopped.get(thread.id).equalTo(now)) {
            cutCalls.goOn(thread, now).ifPresent(thread.ptrace::set);
        }
    }

    /** As the thread is about to get any signal. */
    void take(Tracee thread, int signal) {
        ThreadStatus status = thread.status();
        if (!status.ignores(signal)) {
            cutCalls.forgetWait(thread);
            announce(thread, SIGCHLD, status.isStoppedBy(signal) ? List.of(status.parent()) : List.of());
            return;
        }
        readers.checkPoll(thread, signal);
        // These come from the write itself, and would come again.
        if (signal != SIGPIPE && signal != SIGXFSZ) {
            hideTheStop(thread);
        }
        boolean wasForeseen = signal == SIGCHLD
                || (OF_TIMERS.contains(signal) && mayIgnoreATimer.contains(status.process()))
                || thread.ptrace.causeOfSignal().map(SENT_BY_A_CALL::contains).orElse(true);
        met.meetIf(status.hasSiblings() && !wasForeseen, Kind.INTERRUPTED, "");
    }
}
