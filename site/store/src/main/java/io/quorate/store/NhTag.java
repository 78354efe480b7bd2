package io.quorate.store;

import com.google.common.hash.Hasher;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;

/**
 * NH, the universal hash of UMAC (Black and others, 1999), with two independent keys. Each block of a chunk gets a sum under
 * each key, and the HMAC covers all sums and the length. Two blocks that differ collide for one pair of keys in 2^64 at most.
 * The loop is plain Java, which JDK 25 turns into vector instructions. See journal/profiling-the-night.md.
 */
final class NhTag implements ChunkTag {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** A block and both keys fit the first-level cache. */
    private static final int BLOCK_BYTES = 8192;

    private static final int BLOCK_WORDS = BLOCK_BYTES / Long.BYTES;

    private final StoreKey key;
    private final long[] firstKey;
    private final long[] secondKey;

    NhTag(StoreKey key) {
        this.key = key;
        this.firstKey = deriveKey(key, "first NH key");
        this.secondKey = deriveKey(key, "second NH key");
    }

    private static long[] deriveKey(StoreKey key, String purpose) {
        LongBuffer words = LongBuffer.allocate(BLOCK_WORDS);
        while (words.hasRemaining()) {
            byte[] next = key.newTag(purpose).putInt(words.position()).hash().asBytes();
            words.put(ByteBuffer.wrap(next).asLongBuffer());
        }
        return words.array();
    }

    @Override
    public byte[] universalHash(byte[] chunk, int offset, int length) {
        int blocks = (length + BLOCK_BYTES - 1) / BLOCK_BYTES;
        ByteBuffer sums =
                ByteBuffer.allocate(Integer.BYTES + blocks * 2 * Long.BYTES).putInt(length);
        for (int done = 0; done < length; done += BLOCK_BYTES) {
            if (length - done >= BLOCK_BYTES) {
                addBlock(chunk, offset + done, sums);
            } else {
                byte[] padded = new byte[BLOCK_BYTES];
                System.arraycopy(chunk, offset + done, padded, 0, length - done);
                addBlock(padded, 0, sums);
            }
        }
        return sums.array();
    }

    private void addBlock(byte[] block, int offset, ByteBuffer sums) {
        long first = 0;
        long second = 0;
        for (int index = 0; index < BLOCK_WORDS; index++) {
            long word = (long) WORDS.get(block, offset + Long.BYTES * index);
            first += product(word + firstKey[index]);
            second += product(word + secondKey[index]);
        }
        sums.putLong(first).putLong(second);
    }

    /**
     * UMAC adds the key to each half apart. The carry here changes nothing in its proof, which fixes the lower halves if
     * they differ; and if they do not, both words have the same carry.
     */
    private static long product(long keyedWord) {
        return (keyedWord & 0xFFFFFFFFL) * (keyedWord >>> Integer.SIZE);
    }

    @Override
    public Hasher newHmac() {
        return key.newTag("chunk by NH");
    }
}
