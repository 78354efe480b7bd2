package io.quorate.faults.control;

import java.util.List;
import java.util.Optional;

/** A standing order to misbehave, for one site or one of its machines. */
public sealed interface Fault {

    /** Empty for the whole site. */
    Optional<String> machine();

    /**
     * Flips one bit in each task that it hits.
     *
     * @param count how many tasks to hit in all, whichever processes run them
     * @param rate the chance of hitting a task that fits
     */
    record Corrupt(Optional<String> machine, Stage at, long count, double rate, TaskFilter tasks) implements Fault {}

    /** Fails every write to these disks. */
    record Fill(Optional<String> machine, List<Disk> disks) implements Fault {}

    /** Stretches every task to its own time divided by the speed. */
    record Slow(Optional<String> machine, double speed) implements Fault {}

    /** Makes every task wait before it begins. Maps are round 0, and a round beyond the list does not wait. */
    record Delay(Optional<String> machine, List<Long> millisByRound) implements Fault {}

    /**
     * An attack with the site's own key.
     *
     * @param peers those that are lied to; empty for all
     * @param withheld for {@link Trick#WITHHOLD}
     * @param fromStatement for {@link Trick#WITHHOLD}: it begins with the site's statement on so many stripes; 0 is at once
     * @param tasks for {@link Trick#STALL}
     */
    record Lie(Trick trick, List<String> peers, List<Withheld> withheld, int fromStatement, TaskFilter tasks)
            implements Fault {
        @Override
        public Optional<String> machine() {
            return Optional.empty();
        }

        public boolean isAimedAt(String peer) {
            return peers.isEmpty() || peers.contains(peer);
        }
    }

    enum Stage {
        MAP,
        SPILL,
        SHUFFLE,
        REDUCE,
        OUTPUT
    }

    enum Disk {
        JOURNAL,
        STORE,
        SCRATCH
    }

    enum Trick {
        EQUIVOCATE,
        WITHHOLD,
        TRICKLE,
        FORGE,
        FLOOD,
        AMPLIFY,
        FALSE_STORE,
        FALSE_SEALS,
        INVENT_NAMES,
        ECHO,
        STALL,
        WRONG_BYTES,
        LEAK
    }

    enum Withheld {
        VOTES,
        REVEALS,
        STATEMENTS,
        REGISTER
    }
}
