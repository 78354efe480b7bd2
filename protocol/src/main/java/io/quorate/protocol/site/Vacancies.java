package io.quorate.protocol.site;

import io.quorate.protocol.register.Register;
import io.quorate.protocol.voting.QueueLimits;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntSupplier;

/**
 * Whether a site takes another job from a client. It plays no part in judging what a peer proposes, since sites count
 * differently and must judge alike. So each of them can let in what it has room for, and no more.
 */
final class Vacancies {
    /** A client repeats its offer every few seconds, so one that is this old has been given up. */
    private static final long HOLD_MILLIS = 30_000;

    private final QueueLimits limits;
    private final IntSupplier unendedJobs;
    private final Register register;
    private final Map<String, Long> heldUntilMillis = new HashMap<>();

    Vacancies(QueueLimits limits, IntSupplier unendedJobs, Register register) {
        this.limits = limits;
        this.unendedJobs = unendedJobs;
        this.register = register;
    }

    /** Holds a place until the name is bound, or says why there is none. */
    Optional<String> hold(String name, long nowMillis) {
        heldUntilMillis.entrySet().removeIf(held -> nowMillis > held.getValue() || register.isDecided(held.getKey()));
        if (!heldUntilMillis.containsKey(name)
                && unendedJobs.getAsInt() + heldUntilMillis.size() >= limits.capacity()) {
            return Optional.of("the queue is full, with " + limits.capacity()
                    + " jobs that have not ended; wait for one, or cancel one");
        }
        heldUntilMillis.put(name, nowMillis + HOLD_MILLIS);
        return Optional.empty();
    }
}
