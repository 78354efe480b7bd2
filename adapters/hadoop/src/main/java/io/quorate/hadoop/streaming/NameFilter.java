package io.quorate.hadoop.streaming;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.Collection;
import java.util.stream.IntStream;

/** A Bloom filter of file names, and of the paths of their folders, which end in a slash. It does not spell them out. Immutable. */
public final class NameFilter {
    /** With so many, another name passes for one of the filter's once in 3 million. More would begin to fail correct jobs. */
    public static final int MOST_NAMES = 4_096;

    /** With so much room, another name passes for one of the filter's once in 30 billion. */
    private static final int BYTES_PER_NAME = 8;

    /** The filter is part of a job's specification. */
    private static final int MOST_BYTES = 16 * 1024;

    /** A few names would fill a smaller one unevenly. */
    private static final int LEAST_BYTES = 128;

    private final byte[] bits;

    private NameFilter(byte[] bits) {
        this.bits = bits;
    }

    public static NameFilter of(Collection<String> names) {
        if (names.size() > MOST_NAMES) {
            throw new IllegalArgumentException("a filter holds at most " + MOST_NAMES + " names, not " + names.size());
        }
        long wantedBytes = Math.max(LEAST_BYTES, (long) BYTES_PER_NAME * names.size());
        NameFilter filter = new NameFilter(new byte[names.isEmpty() ? 0 : (int) Math.min(MOST_BYTES, wantedBytes)]);
        names.stream().flatMapToInt(filter::bitsOf).forEach(bit -> filter.bits[bit / 8] |= (byte) (1 << (bit % 8)));
        return filter;
    }

    static NameFilter parse(String text) {
        return new NameFilter(Base64.getDecoder().decode(text));
    }

    public String encode() {
        return Base64.getEncoder().encodeToString(bits);
    }

    boolean isEmpty() {
        return bits.length == 0;
    }

    boolean mayContain(String name) {
        return !isEmpty() && bitsOf(name).allMatch(bit -> (bits[bit / 8] & (1 << (bit % 8))) != 0);
    }

    private IntStream bitsOf(String name) {
        try {
            ByteBuffer hash =
                    ByteBuffer.wrap(MessageDigest.getInstance("SHA-512").digest(name.getBytes(UTF_8)));
            return IntStream.range(0, hash.capacity() / Integer.BYTES)
                    .map(word -> Math.floorMod(hash.getInt(word * Integer.BYTES), bits.length * 8));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-512", e);
        }
    }
}
