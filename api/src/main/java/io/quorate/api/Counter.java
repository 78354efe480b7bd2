package io.quorate.api;

/** A number that a task reports with its output. Sites vote on it like the output itself. It overflows as a {@code long} does. */
public interface Counter {
    /** Counters travel with every attempt's report, so a task has few. */
    int MAX_PER_TASK = 256;

    int MAX_NAME_CHARACTERS = 256;

    void add(long amount);

    default void increment() {
        add(1);
    }
}
