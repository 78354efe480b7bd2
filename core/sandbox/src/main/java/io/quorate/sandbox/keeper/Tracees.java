package io.quorate.sandbox.keeper;

import static io.quorate.sandbox.linux.FileView.MACHINE;

import io.quorate.sandbox.linux.Ptrace;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The threads that have stopped for the keeper and have not ended since. */
final class Tracees {
    private final Encounters met;
    private final Map<Integer, Tracee> all = new HashMap<>();
    private final Set<Integer> toStop = new HashSet<>();

    Tracees(Encounters met) {
        this.met = met;
    }

    Tracee get(int id) {
        return all.computeIfAbsent(id, first -> new Tracee(id, met));
    }

    boolean include(int id) {
        return all.containsKey(id);
    }

    void forget(int id) {
        all.remove(id);
        toStop.remove(id);
    }

    List<Integer> processes() {
        return all.values().stream()
                .map(Tracee::process)
                .filter(process -> process != 0)
                .distinct()
                .toList();
    }

    /** Has each of their threads stop before it runs on. */
    void stop(Collection<Integer> processes) {
        for (int process : processes) {
            for (String thread : MACHINE.entries("/proc/" + process + "/task")) {
                if (new Ptrace(Integer.parseInt(thread)).interrupt()) {
                    toStop.add(Integer.parseInt(thread));
                }
            }
        }
    }

    /** Any other stop withdraws the request for that one, so it is made again. */
    void noteStop(Tracee thread, boolean isTheRequested) {
        if (isTheRequested) {
            toStop.remove(thread.id);
        } else if (toStop.contains(thread.id)) {
            thread.ptrace.interrupt();
        }
    }
}
