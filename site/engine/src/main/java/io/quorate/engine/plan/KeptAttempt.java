package io.quorate.engine.plan;

import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.Attempt;
import java.util.Optional;

/**
 * The attempt that made an output, kept so that it can be reported again. A job with too many counters runs on until its
 * sites have failed it, so beyond a limit they are dropped. Such a task is computed again if it is asked for.
 */
record KeptAttempt(Attempt withoutCounters, CounterNames names, Optional<ByteString> counters) {
    private static final Optional<ByteString> NO_COUNTERS = Optional.of(ByteString.EMPTY);

    static KeptAttempt of(Attempt attempt, CounterNames names) {
        return attempt.getCountersCount() == 0
                ? new KeptAttempt(attempt, names, NO_COUNTERS)
                : new KeptAttempt(
                        attempt.toBuilder().clearCounters().build(), names, names.pack(attempt.getCountersList()));
    }

    boolean isWhole() {
        return counters.isPresent();
    }

    /** It must be {@linkplain #isWhole whole}. */
    Attempt unpack() {
        return counters.orElseThrow().isEmpty()
                ? withoutCounters
                : withoutCounters.toBuilder()
                        .addAllCounters(names.unpack(counters.orElseThrow()))
                        .build();
    }
}
