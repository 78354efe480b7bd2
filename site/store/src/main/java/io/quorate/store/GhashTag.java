package io.quorate.store;

import com.google.common.hash.Hasher;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * GHASH, the universal hash of AES-GCM: two chunks collide for one key in 2^115 at most. The JDK's fastest way to it is to
 * encrypt the chunk, and drop the ciphertext. The nonce is always the same, which is sound here only because neither the
 * ciphertext nor GCM's own tag is ever shown.
 */
final class GhashTag implements ChunkTag {
    /** Only compiled code uses the AES instructions, and many short calls have it compiled sooner. */
    private static final int SLICE_BYTES = 8192;

    private static final int BLOCK_BYTES = 16;
    private static final GCMParameterSpec NONCE = nonce(0);
    private static final GCMParameterSpec OTHER_NONCE = nonce(1);
    private static final ThreadLocal<Cipher> CIPHER = ThreadLocal.withInitial(GhashTag::newCipher);
    private static final ThreadLocal<byte[]> CIPHERTEXT =
            ThreadLocal.withInitial(() -> new byte[SLICE_BYTES + 2 * BLOCK_BYTES]);

    private final StoreKey key;
    private final SecretKeySpec aesKey;

    GhashTag(StoreKey key) {
        this.key = key;
        this.aesKey = new SecretKeySpec(key.newTag("GHASH key").hash().asBytes(), 0, BLOCK_BYTES, "AES");
    }

    @Override
    public byte[] universalHash(byte[] chunk, int offset, int length) {
        Cipher cipher = CIPHER.get();
        byte[] ciphertext = CIPHERTEXT.get();
        try {
            // A cipher takes no nonce twice in a row, and a new cipher would cost as much as the chunk.
            cipher.init(Cipher.ENCRYPT_MODE, aesKey, OTHER_NONCE);
            cipher.init(Cipher.ENCRYPT_MODE, aesKey, NONCE);
            for (int done = 0; done < length; done += SLICE_BYTES) {
                cipher.update(chunk, offset + done, Math.min(SLICE_BYTES, length - done), ciphertext);
            }
            return cipher.doFinal();
        } catch (GeneralSecurityException e) {
            CIPHER.remove();
            throw new IllegalStateException("this JDK's AES-GCM does not work", e);
        }
    }

    @Override
    public Hasher newHmac() {
        return key.newTag("chunk by GHASH");
    }

    private static GCMParameterSpec nonce(int first) {
        byte[] nonce = new byte[12];
        nonce[0] = (byte) first;
        return new GCMParameterSpec(Byte.SIZE * BLOCK_BYTES, nonce);
    }

    private static Cipher newCipher() {
        try {
            return Cipher.getInstance("AES/GCM/NoPadding");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has AES-GCM", e);
        }
    }
}
