package io.quorate.api;

import java.util.Objects;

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

    /** The bytes of a key from {@code start} up to {@code end}. One or two whole words are found quickest. */
    record Within(int start, int end) implements StripeKey {
        public Within {
            Objects.checkFromToIndex(start, end, Context.MAX_PAIR_BYTES);
        }

        @Override
        public Bytes of(Bytes source, BytesBuilder scratch) {
            return scratch.viewPart(source, start, end);
        }
    }
}
