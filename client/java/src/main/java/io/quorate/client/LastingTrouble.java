package io.quorate.client;

import io.grpc.Deadline;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.function.Supplier;

/** Tells when the tries of one errand at one site have failed for so long that the trouble is not a passing one. */
final class LastingTrouble {
    private final Duration patience;
    private Deadline lastTry;
    private volatile boolean isShown;

    /** @param patience counted from the first failure. A try that begins within it may take any time */
    LastingTrouble(Duration patience) {
        this.patience = patience;
    }

    <T> T watch(Supplier<T> attempt) {
        try {
            return attempt.get();
        } catch (StatusRuntimeException e) {
            if (lastTry == null) {
                lastTry = Patience.after(patience);
            }
            isShown = lastTry.isExpired() || e.getStatus().getCode() == Status.Code.DATA_LOSS;
            throw e;
        }
    }

    boolean isShown() {
        return isShown;
    }
}
