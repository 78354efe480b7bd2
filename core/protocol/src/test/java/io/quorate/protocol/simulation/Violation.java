package io.quorate.protocol.simulation;

import com.google.errorprone.annotations.FormatMethod;

/** A broken promise. */
final class Violation extends AssertionError {
    private static final long serialVersionUID = 1L;

    /** What the oracle holds the sites to. */
    enum Promise {
        ONE_VALUE_PER_NAME,
        NO_SELF_CONTRADICTION,
        CAUGHT_UP_FIRST,
        ONLY_WHAT_A_CLIENT_ASKED,
        NO_WRONG_RESULT,
        NO_UNVOTED_RESULT,
        OUTPUT_IS_STORED,
        VOTES_ONLY_FOR_OWN_WORK,
        NO_FALSE_FAILURE,
        CERTIFIED_STRIPE_IS_FINAL,
        TRAFFIC_BOUND,
        BOUNDED_RESOURCES,
        ENGINE_CONTRACT,
        COMPLETION
    }

    Violation(Promise promise, String detail) {
        super(promise + ": " + detail);
    }

    @FormatMethod
    static void require(boolean holds, Promise promise, String format, Object... arguments) {
        if (!holds) {
            throw new Violation(promise, String.format(format, arguments));
        }
    }
}
