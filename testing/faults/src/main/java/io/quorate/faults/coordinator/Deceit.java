package io.quorate.faults.coordinator;

import io.quorate.protocol.core.Effects;
import io.quorate.protocol.site.Event;
import java.util.Optional;

/** One way of lying. It stands between an honest core and the world, from its order until the healing. */
interface Deceit {

    /** What the core gets to see of an event. */
    default Optional<Event> admit(Event event) {
        return Optional.of(event);
    }

    /** Changes, in place, what the core wants done. */
    default void distort(Effects effects, long nowMillis) {}

    /** Hands over what it has held back. */
    default void end(Effects effects, long nowMillis) {}
}
