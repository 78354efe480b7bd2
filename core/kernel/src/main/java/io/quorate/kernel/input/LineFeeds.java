package io.quorate.kernel.input;

import io.quorate.api.simd.LoopChoice;
import io.quorate.api.simd.TextLoops;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Optional;

/**
 * Finds the LFs in a buffer, a stretch at a time. A search for each line would end with a mispredicted branch. Without
 * the Vector API, a loop that the compiler turns into vector instructions marks the LFs, and the
 * marks of each 64 bytes are gathered into the bits of one word.
 */
final class LineFeeds {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** The ends of a loop, which run without vectors, are a small part of it. A batch of lines ends with it. */
    private static final int STRETCH_BYTES = 32 * 1024;

    private final byte[] marks = new byte[STRETCH_BYTES];
    private final int[] positions = new int[STRETCH_BYTES + 1];
    private int count;
    private int next;

    // All LFs from start up to end are among the positions from next up to count.
    private int start;
    private int end = -1;

    // The vector search has seen that these bytes are plain: see AppendedStreams.isPlain.
    private int plainStart;
    private int plainEnd;

    /** The buffer has changed. */
    void forget() {
        plainStart = 0;
        plainEnd = 0;
        end = -1;
    }

    /** Returns {@code limit} if there is none. */
    int find(byte[] buffer, int from, int limit) {
        if (from < start || from > end) {
            end = from;
            count = 0;
        }
        start = from;
        if (next < count && positions[next] < from) {
            next++;
        }
        return next < count && positions[next] >= from ? positions[next] : search(buffer, from, limit);
    }

    /**
     * Writes where the lines after the one at {@code starts[0]} start, and returns how many it wrote. That is zero only
     * if no LF is left.
     */
    int findStarts(byte[] buffer, int limit, int[] starts) {
        if (find(buffer, starts[0], limit) == limit) {
            return 0;
        }
        int found = Math.min(starts.length - 1, count - next);
        System.arraycopy(positions, next, starts, 1, found);
        for (int index = 1; index <= found; index++) {
            starts[index]++;
        }
        return found;
    }

    /** How far from here the search has shown the bytes to be plain, which may be nowhere. */
    int endOfPlainBytes(int from) {
        return from >= plainStart ? Math.max(from, plainEnd) : from;
    }

    /** Spares the next search the first so many LFs that {@link #findStarts} has just found. */
    void pass(int lines) {
        if (lines > 0) {
            next += lines;
            start = positions[next - 1] + 1;
        }
    }

    private int search(byte[] buffer, int from, int limit) {
        while (next < count ? positions[next] < from : end < limit) {
            if (next < count) {
                next++;
            } else {
                addStretch(buffer, Math.min(io.quorate.kernel.Knobs.stretch * 1024, limit - end));
            }
        }
        return next < count ? positions[next] : limit;
    }

    private void addStretch(byte[] buffer, int length) {
        int windows = length / TextLoops.WINDOW_BYTES;
        Optional<TextLoops> vectors = LoopChoice.forLineFeeds(length);
        next = 0;
        if (vectors.isPresent() && windows > 0) {
            count = vectors.get().findLineFeeds(buffer, end, windows, positions);
            int stretchEnd = end + windows * TextLoops.WINDOW_BYTES;
            if (positions[count] == 0) {
                plainStart = plainEnd == end ? plainStart : end;
                plainEnd = stretchEnd;
            }
            end = stretchEnd;
        } else {
            count = findByMarks(buffer, length);
            end += length;
        }
    }

    private int findByMarks(byte[] buffer, int length) {
        mark(buffer, length);
        byte[] bytes = marks;
        int found = 0;
        for (int block = 0; block < length; block += Long.SIZE) {
            long bits = gather(bytes, block);
            if ((bits & (bits - 1)) == 0) {
                int bit = Long.numberOfTrailingZeros(bits);
                positions[found] = end + block + ((bit & 7) << 3 | bit >> 3);
                found += Long.bitCount(bits);
            } else {
                for (bits = transpose(bits); bits != 0; bits &= bits - 1) {
                    positions[found++] = end + block + Long.numberOfTrailingZeros(bits);
                }
            }
        }
        return found;
    }

    /** An LF becomes 0x80, and all else zero. */
    private void mark(byte[] buffer, int length) {
        byte[] bytes = marks;
        System.arraycopy(buffer, end, bytes, 0, length);
        Arrays.fill(bytes, length, Math.min(STRETCH_BYTES, length + Long.SIZE), (byte) 0);
        for (int index = 0; index < length; index++) {
            int zeroIfLineFeed = bytes[index] ^ '\n';
            bytes[index] = (byte) ((zeroIfLineFeed - 1) & (zeroIfLineFeed ^ -1) & -128);
        }
    }

    /** The mark of byte 8w + b of the block becomes bit 8b + w. */
    private static long gather(byte[] bytes, int block) {
        long bits = 0;
        for (int word = 0; word < Long.BYTES; word++) {
            bits = bits >>> 1 | (long) WORDS.get(bytes, block + Long.BYTES * word);
        }
        return bits;
    }

    /** Bit 8b + w becomes bit 8w + b. See Hacker's Delight, section 7-3. */
    private static long transpose(long bits) {
        return swap(swap(swap(bits, 7, 0x00AA00AA00AA00AAL), 14, 0x0000CCCC0000CCCCL), 28, 0x00000000F0F0F0F0L);
    }

    private static long swap(long bits, int distance, long mask) {
        long differing = (bits ^ bits >>> distance) & mask;
        return bits ^ differing ^ differing << distance;
    }
}
