package io.quorate.api.simd;

import static io.quorate.api.simd.Sha256Lanes.DIGEST_BYTES;
import static io.quorate.api.simd.Sha256Lanes.LANES;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Random;

/** Has the vector SHA-256 compiled, and compares it with the JDK's. */
final class Sha256Drill {
    private Sha256Drill() {}

    static boolean masters(Sha256Lanes lanes) {
        int messageBytes = 2 * Sha256Lanes.BLOCK_BYTES;
        byte[] messages = new byte[LANES * messageBytes];
        new Random(0).nextBytes(messages);
        int[] scratch = new int[Sha256Lanes.SCRATCH_INTS];
        byte[] digests = new byte[LANES * DIGEST_BYTES];
        return VectorCode.compiles(() -> lanes.digest(messages, messageBytes, scratch, digests))
                && Arrays.equals(digests, digestOneByOne(messages, messageBytes));
    }

    static byte[] digestOneByOne(byte[] messages, int messageBytes) {
        try {
            MessageDigest sha256 = MessageDigest.getInstance("SHA-256");
            byte[] digests = new byte[LANES * DIGEST_BYTES];
            for (int lane = 0; lane < LANES; lane++) {
                sha256.update(messages, lane * messageBytes, messageBytes);
                sha256.digest(digests, lane * DIGEST_BYTES, DIGEST_BYTES);
            }
            return digests;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
