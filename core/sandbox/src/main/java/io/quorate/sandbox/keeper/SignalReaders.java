package io.quorate.sandbox.keeper;

import static io.quorate.sandbox.linux.FileView.MACHINE;

import io.quorate.sandbox.keeper.Encounter.Kind;
import io.quorate.sandbox.linux.Registers;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A {@code signalfd} shows a traced process the signals that it ignores. No filter can tell a read of one from another, so all
 * calls of a process are watched while it holds one.
 */
final class SignalReaders {
    private static final Set<String> READS = Set.of("read", "readv", "preadv2", "splice");
    private static final int NONE = -1;

    /** Far above net.core.optmem_max, beyond which Linux refuses a message. */
    private static final int MOST_CONTROL_BYTES = 1 << 20;

    private final Tracees tracees;
    private final Encounters met;
    /** By processes: the descriptor of one. */
    private final Map<Integer, Integer> held = new HashMap<>();

    private boolean anyWasMade;
    private boolean mayBeShared;

    SignalReaders(Tracees tracees, Encounters met) {
        this.tracees = tracees;
        this.met = met;
    }

    void forget(int process) {
        held.remove(process);
    }

    Handling make(Tracee thread) {
        anyWasMade = true;
        return Handling.watch(descriptor -> {
            if (descriptor >= 0) {
                held.put(thread.process(), (int) descriptor);
                tracees.stop(List.of(thread.process()));
            }
        });
    }

    /** Any process may be the one that gets it, so all are watched from here on. */
    void share() {
        if (anyWasMade && !mayBeShared) {
            mayBeShared = true;
            tracees.stop(tracees.processes());
        }
    }

    /** Every word of a message's control data is taken for a descriptor. */
    void checkSent(Tracee thread, long[] messages) {
        for (int index = 0; index < messages.length && !mayBeShared && isHeldBy(thread); index++) {
            ByteBuffer header = thread.struct(messages[index], 48);
            long length = header.getLong(40);
            IntBuffer words = thread.memory(
                            header.getLong(32), length > 0 && length <= MOST_CONTROL_BYTES ? (int) length : 0)
                    .asIntBuffer();
            if (IntStream.range(0, words.limit()).anyMatch(word -> isReader(thread, words.get(word)))) {
                share();
            }
        }
    }

    /** A process is searched for one when it is new, and when the one that it held is gone. */
    boolean isHeldBy(Tracee thread) {
        if (!anyWasMade || mayBeShared) {
            return anyWasMade;
        }
        Integer known = held.get(thread.process());
        if (known == null || (known != NONE && !isReader(thread, known))) {
            held.put(thread.process(), readersOf(thread).findFirst().orElse(NONE));
        }
        return held.get(thread.process()) != NONE;
    }

    /** At the entry or the exit of a call. */
    void checkRead(Tracee thread) {
        if (!isHeldBy(thread)) {
            return;
        }
        Registers call = thread.ptrace.registers();
        int descriptor = (int) call.get(Registers.Word.FIRST);
        if (READS.contains(call.call()) && isReader(thread, descriptor)) {
            met.meetIf(signalsOf(thread, descriptor).anyMatch(thread::wouldDrop), Kind.UNSEEN, "signalfd");
        }
    }

    /**
     * As the thread takes a signal that it ignores. The descriptor was ready until now, which a poll may have seen. So it is on the
     * machine if the signal was blocked until now.
     */
    void checkPoll(Tracee thread, int signal) {
        if (isHeldBy(thread) && !thread.ptrace.registers().call().equals("rt_sigprocmask")) {
            IntStream signals = readersOf(thread).flatMap(descriptor -> signalsOf(thread, descriptor));
            met.meetIf(signals.anyMatch(each -> each == signal), Kind.UNSEEN, "signalfd");
        }
    }

    private static boolean isReader(Tracee thread, int descriptor) {
        return MACHINE.readLink(thread.linkTo(descriptor)).equals(Optional.of("anon_inode:[signalfd]"));
    }

    private static IntStream readersOf(Tracee thread) {
        return MACHINE.entries(thread.file("fd")).stream()
                .mapToInt(Integer::parseInt)
                .filter(descriptor -> isReader(thread, descriptor));
    }

    private static IntStream signalsOf(Tracee thread, int descriptor) {
        long wanted = thread.fieldOf(descriptor, "sigmask", 16);
        return IntStream.rangeClosed(1, Long.SIZE).filter(signal -> ThreadStatus.has(wanted, signal));
    }
}
