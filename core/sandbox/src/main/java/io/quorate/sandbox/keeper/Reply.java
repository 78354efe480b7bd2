package io.quorate.sandbox.keeper;

import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;

/** What becomes of a call that a thread is about to make. A result is negative if it is an error. */
sealed interface Reply {
    Reply PASS = new Pass();
    Reply WAIT = new Wait();

    /** Linux makes it. */
    record Pass() implements Reply {}

    /** The thread waits a while, and then tries again. */
    record Wait() implements Reply {}

    /** It ends so, without being made. */
    record Answer(long result) implements Reply {}

    /** Linux makes it, and the thread gets what this makes of the result. */
    record Amend(LongUnaryOperator ending) implements Reply {}

    /** Linux makes it, and this sees the result. */
    static Reply watch(LongConsumer ending) {
        return new Amend(result -> {
            ending.accept(result);
            return result;
        });
    }
}
