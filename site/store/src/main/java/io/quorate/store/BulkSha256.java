package io.quorate.store;

import java.util.Optional;
import java.util.function.UnaryOperator;

/** A process's way to hash several whole chunks at once for less, if it has one. */
public interface BulkSha256 {
    int CHUNKS = 16;
    BulkSha256 NONE = Optional::empty;

    /** Asked for each chunk. The function takes {@link #CHUNKS} joined chunks to their joined digests. */
    Optional<UnaryOperator<byte[]>> ifReady();
}
