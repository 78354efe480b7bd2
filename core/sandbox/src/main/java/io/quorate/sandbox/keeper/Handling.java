package io.quorate.sandbox.keeper;

import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;

/** What becomes of a call that a thread is about to make. A result is negative if it is an error. */
sealed interface Handling {
    Handling PASS = new Pass();
    Handling WAIT = new Wait();

    /** Linux makes it. */
    record Pass() implements Handling {}

    /** The thread waits a while, and then tries again. */
    record Wait() implements Handling {}

    /** It ends so, without being made. */
    record Answer(long result) implements Handling {}

    /** Linux makes it, and the thread gets what this makes of the result. */
    record Amend(LongUnaryOperator ending) implements Handling {}

    /** Linux makes it, and this sees the result. */
    static Handling watch(LongConsumer ending) {
        return new Amend(result -> {
            ending.accept(result);
            return result;
        });
    }
}
