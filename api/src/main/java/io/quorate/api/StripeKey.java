package io.quorate.api;

import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;

/**
 * Says which key of the last round a line, or a key of an earlier round, contributes to: see {@link Plan#stripedBy}.
 * All tasks in a process share one, so it must keep no state.
 */
@FunctionalInterface
public interface StripeKey {
    /** The line or key is its own stripe key. */
    StripeKey ITSELF = (source, scratch) -> source;

    /**
     * Returns the last round's key, or the same first fields of every such key. To allocate nothing, build it in
     * {@code scratch}, which is empty at the call.
     */
    Bytes of(Bytes source, BytesBuilder scratch);

    /**
     * May offer a quicker way to a line's stripe than building its key, for a {@link Jobs#isBuiltIn built-in} job, which asks this of every line. The
     * function returns how many of the starts are at or below a valid line's stripe key, and for another line any number
     * from zero to all of them. A wrong answer fails the job when the line's pair leaves that stripe.
     *
     * @param starts the smallest key of each stripe but the first, in order. They can be any bytes
     */
    default Optional<ToIntFunction<Bytes>> searchAmong(List<Bytes> starts) {
        return Optional.empty();
    }
}
