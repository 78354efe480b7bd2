package io.quorate.engine.plan;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.OptionalLong;

/**
 * How often the outputs of one round have been made again because they could not be read, without that helping a reduce.
 * One replacement can cost as much as the whole round, so the limit is on outputs, however many reduces miss them.
 */
final class Replacements {
    /** Each goes to another machine than the one before, if the site has one. */
    static final int MOST_IN_VAIN = 3;

    /** Five seconds, which double up to ten minutes. */
    private static final int FIRST_PAUSE_TICKS = 10;

    private static final int LONGEST_PAUSE_TICKS = 1_200;

    private final Multiset<Integer> byTask = HashMultiset.create();
    private boolean inVain;
    private int pauseTicks = FIRST_PAUSE_TICKS;
    private OptionalLong pausedAtTick = OptionalLong.empty();

    void count(int task) {
        byTask.add(task);
        inVain |= byTask.count(task) >= MOST_IN_VAIN;
    }

    boolean areInVain() {
        return inVain;
    }

    /** A reduce has missed the latest outputs. Past the limit, the first such miss starts a pause, and only one after its end has them replaced. */
    boolean takeTurn(long tick) {
        if (!inVain) {
            return true;
        }
        pausedAtTick = OptionalLong.of(pausedAtTick.orElse(tick));
        if (tick - pausedAtTick.getAsLong() < pauseTicks) {
            return false;
        }
        pausedAtTick = OptionalLong.empty();
        pauseTicks = Math.min(2 * pauseTicks, LONGEST_PAUSE_TICKS);
        return true;
    }
}
