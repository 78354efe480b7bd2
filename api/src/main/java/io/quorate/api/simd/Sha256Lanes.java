package io.quorate.api.simd;

/** The SHA-256 of sixteen messages at once. One message cannot be hashed faster, since each round needs the last. */
public interface Sha256Lanes {
    int LANES = 16;
    int DIGEST_BYTES = 32;
    int BLOCK_BYTES = 64;

    /** For each lane: the schedule's 64 words, the state, and the result of one block. */
    int SCRATCH_INTS = (64 + 8 + 8) * LANES;

    /**
     * The messages lie one after the other, as their digests will.
     *
     * @param messageBytes a multiple of {@link #BLOCK_BYTES}
     */
    void digest(byte[] messages, int messageBytes, int[] scratch, byte[] digests);
}
