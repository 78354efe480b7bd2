package io.quorate.engine.plan;

import java.util.HashSet;
import java.util.Set;

/**
 * The machines that had prepared outputs when the last engine ended, and have no executor yet. A job that is resumed waits for them while
 * they keep coming, or it would read their input again for want of a few seconds.
 */
final class ReturningMachines {
    /** Twenty seconds for the first, and then five for each next. */
    private static final int FIRST_TICKS = 40;

    private static final int NEXT_TICKS = 10;

    private final Set<String> names = new HashSet<>();
    private int patienceTicks = FIRST_TICKS;

    void expect(String name) {
        names.add(name);
    }

    void arrived(Iterable<String> present) {
        for (String name : present) {
            patienceTicks = names.remove(name) ? NEXT_TICKS : patienceTicks;
        }
    }

    void tick() {
        if (!names.isEmpty() && --patienceTicks == 0) {
            names.clear();
        }
    }

    boolean areAwaited() {
        return !names.isEmpty();
    }
}
