package io.quorate.api;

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
}
