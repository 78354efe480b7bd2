package io.quorate.protocol.simulation;

import java.util.function.IntPredicate;

/** One of an engine's machines, and what is wrong with it. */
final class Machine {
    enum Defect {
        /** A wrong output, the same one each time. */
        REPEATS_ERROR,
        /** A wrong output, another one each time. */
        FLIPS_BITS,
        /** The right output, and a counter that went wrong after the task's digest was taken. */
        FLIPS_A_COUNTER,
        /** The wrong output that every other colluding machine gives, at whatever site. */
        COLLUDES,
        /** An exception that no other machine throws. */
        THROWS,
        /** The exception that every other framing machine throws. */
        FRAMES_THE_JOB,
        LACKS_MEMORY,
        FULL_DISK,
        /** The input is sound, and this machine's reads of it fail. */
        CANNOT_READ_INPUT,
        DAMAGES_SPILLS,
        NEVER_FINISHES
    }

    final String name;
    int slots = 2;
    /** How many times as long its tasks take. */
    double slowness = 1;

    boolean alive = true;
    int running;
    /** Counts its deaths, since a task that was running before one is gone. */
    int life;
    /** Whether it ever gave a wrong output or a false exception, or damaged what it held. */
    boolean spoiledATask;

    private Defect defect;
    private IntPredicate afflicted;
    private int strikesLeft;

    Machine(String name) {
        this.name = name;
    }

    void afflict(Defect newDefect, IntPredicate tasks, int strikes) {
        defect = newDefect;
        afflicted = tasks;
        strikesLeft = strikes;
    }

    void afflict(Defect newDefect) {
        afflict(newDefect, task -> true, Integer.MAX_VALUE);
    }

    void repair() {
        strikesLeft = 0;
    }

    boolean isSound() {
        return strikesLeft == 0;
    }

    boolean hasFreeSlot() {
        return running < slots;
    }

    /** The defect that strikes an attempt that starts now, or null. */
    Defect strike(int task) {
        if (strikesLeft == 0 || !afflicted.test(task)) {
            return null;
        }
        strikesLeft--;
        return defect;
    }
}
