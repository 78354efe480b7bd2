package io.quorate.kernel;

import io.quorate.api.Bytes;
import io.quorate.api.PairWidth;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The one encoding of a pair: in memory, in spills, under the hash, and in segments unless a {@link Packer} shortens them.
 *
 * <pre>| key length (varint) | value length (varint) | key | value |</pre>
 *
 * A varint has seven bits to a byte, the low ones first, and no padding. Without the lengths, ("ab", "c")
 * and ("a", "bc") would collide. {@link Cursor#moveTo} reads a record.
 */
final class Records {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LITTLE_LONGS =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private static final VarHandle CHARS = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

    /** The longest record whose lengths take a byte each. */
    static final int MAX_SIMPLE_BYTES = 2 + 2 * Byte.MAX_VALUE;

    private static final int MAX_SHORT_BYTES = 32;
    private static final int MAX_VARINT_BYTES = 5;

    private Records() {}

    static int size(Bytes key, Bytes value) {
        return varintSize(key.length()) + varintSize(value.length()) + key.length() + value.length();
    }

    /** Returns the position after the record. */
    static int write(Bytes key, Bytes value, byte[] target, int start) {
        int position = writeVarint(value.length(), target, writeVarint(key.length(), target, start));
        System.arraycopy(key.array(), key.offset(), target, position, key.length());
        position += key.length();
        System.arraycopy(value.array(), value.offset(), target, position, value.length());
        return position + value.length();
    }

    static int size(PairWidth width) {
        return 2 + Long.BYTES * width.words();
    }

    static void readWords(byte[] array, int offset, long[] words, int first, int count) {
        for (int word = 0; word < count; word++) {
            words[first + word] = wordAt(array, offset + Long.BYTES * word);
        }
    }

    /** Whether these bytes are one record or more, end to end, so that a cursor stays inside them. */
    static boolean areWhole(byte[] array, int start, int end) {
        int position = skipRecordsLikeFirst(array, start, end);
        while (position < end - 1) {
            int keyLength = array[position];
            int valueLength = array[position + 1];
            position = (keyLength | valueLength) >= 0
                    ? position + 2 + keyLength + valueLength
                    : skipLongRecord(array, position, end);
        }
        return position == end && end > start;
    }

    /** Where records have one size, the processor need not wait for each length before it reads the next. */
    static int skipRecordsLikeFirst(byte[] array, int start, int end) {
        if (end - start < 2 || (array[start] | array[start + 1]) < 0) {
            return start;
        }
        byte keyLength = array[start];
        byte valueLength = array[start + 1];
        int position = start;
        while (position < end - 1 && array[position] == keyLength && array[position + 1] == valueLength) {
            position += 2 + keyLength + valueLength;
        }
        return position;
    }

    /** The position after the record, or one past the end if its lengths are padded or too large. */
    private static int skipLongRecord(byte[] array, int start, int end) {
        int position = start;
        long contentBytes = 0;
        for (int field = 0; field < 2; field++) {
            int first = position;
            long length = 0;
            do {
                if (position == end || position - first == MAX_VARINT_BYTES) {
                    return end + 1;
                }
                length |= (long) (array[position] & 0x7F) << (7 * (position - first));
            } while (array[position++] < 0);
            if (length > end || varintSize((int) length) != position - first) {
                return end + 1;
            }
            contentBytes += length;
        }
        return (int) Math.min(position + contentBytes, end + 1L);
    }

    /** The first eight bytes, padded with zeros. Where two prefixes differ, they order as the whole does. */
    static long prefix(byte[] array, int offset, int length) {
        if (offset <= array.length - Long.BYTES) {
            long word = (long) LONGS.get(array, offset);
            return length >= Long.BYTES ? word : word & ~(-1L >>> (Byte.SIZE * length));
        }
        long word = 0;
        for (int index = 0; index < Long.BYTES; index++) {
            word = word << Byte.SIZE | (index < length ? array[offset + index] & 0xFF : 0);
        }
        return word;
    }

    /** Like {@link #prefix}, but with no branch on a length that cannot be predicted, which may be below zero too. */
    static long shortPrefix(byte[] array, int offset, int length) {
        if (offset > array.length - Long.BYTES) {
            return prefix(array, offset, Math.max(0, length));
        }
        int positive = length & ~(length >> 31);
        int missing = (Long.BYTES - positive) & ((positive - Long.BYTES) >> 31);
        // In two steps, since Java takes a shift by 64 for a shift by 0.
        return (long) LONGS.get(array, offset) & (-1L << (4 * missing) << (4 * missing));
    }

    /** Eight bytes, big-endian. */
    static long wordAt(byte[] array, int offset) {
        return (long) LONGS.get(array, offset);
    }

    static void writeWord(byte[] array, int offset, long word) {
        LONGS.set(array, offset, word);
    }

    /** A record's first two bytes. They are its lengths, if it is {@linkplain #isSimple simple}. */
    static int headerAt(byte[] array, int start) {
        return (char) CHARS.get(array, start);
    }

    static void writeHeader(byte[] array, int start, int header) {
        CHARS.set(array, start, (char) header);
    }

    static int headerOf(PairWidth width) {
        return Long.BYTES * (width.keyWords() | width.valueWords() << Byte.SIZE);
    }

    /** Whether each length takes one byte. */
    static boolean isSimple(int header) {
        return (header & 0x8080) == 0;
    }

    static int sizeOfSimple(int header) {
        return 2 + (header & 0xFF) + (header >> Byte.SIZE);
    }

    /** All ones if the left bytes are less than the right, and otherwise zero. There are eight of each at least. */
    static long maskIfLess(byte[] left, int leftOffset, byte[] right, int rightOffset, int length) {
        int word = commonBytes(left, leftOffset, right, rightOffset, length - Long.BYTES);
        return maskIfLess(wordAt(left, leftOffset + word), wordAt(right, rightOffset + word));
    }

    /** The same for two unsigned words. */
    static long maskIfLess(long first, long second) {
        // The borrow of their difference. See Hacker's Delight, section 2-12.
        return ((~first & second) | (~(first ^ second) & (first - second))) >> 63;
    }

    /** Of two unsigned words. */
    static long lesser(long first, long second) {
        return Long.compareUnsigned(first, second) < 0 ? first : second;
    }

    static long readLittle(byte[] array, int offset) {
        return (long) LITTLE_LONGS.get(array, offset);
    }

    static void writeLittle(byte[] array, int offset, long value) {
        LITTLE_LONGS.set(array, offset, value);
    }

    /** The lowest so many, from one to eight. */
    static long maskOfBytes(int bytes) {
        return -1L >>> (Long.SIZE - Byte.SIZE * bytes);
    }

    /** Quicker than the JDK for a few bytes, which that compares one by one. */
    static boolean equal(byte[] left, int leftOffset, byte[] right, int rightOffset, int length) {
        if (length > MAX_SHORT_BYTES) {
            return Arrays.equals(left, leftOffset, leftOffset + length, right, rightOffset, rightOffset + length);
        }
        long differences = prefix(left, leftOffset, length) ^ prefix(right, rightOffset, length);
        // From the end, so that it is the first word that the others overlap.
        for (int word = length - Long.BYTES; word > 0 && differences == 0; word -= Long.BYTES) {
            differences = (long) LONGS.get(left, leftOffset + word) ^ (long) LONGS.get(right, rightOffset + word);
        }
        return differences == 0;
    }

    /** How many bytes at the two offsets are alike, up to the length. */
    static int commonBytes(byte[] left, int leftOffset, byte[] right, int rightOffset, int length) {
        if (leftOffset > left.length - MAX_SHORT_BYTES || rightOffset > right.length - MAX_SHORT_BYTES) {
            return commonBytesByVectors(left, leftOffset, right, rightOffset, length);
        }
        // Calling the JDK, or setting up a loop, costs more than four words do.
        int word = 0;
        long differences = differences(left, leftOffset, right, rightOffset, word);
        if (differences == 0 && length > 8) {
            if (length > MAX_SHORT_BYTES) {
                return commonBytesByVectors(left, leftOffset, right, rightOffset, length);
            }
            word = 8;
            differences = differences(left, leftOffset, right, rightOffset, word);
            if (differences == 0 && length > 16) {
                word = 16;
                differences = differences(left, leftOffset, right, rightOffset, word);
                if (differences == 0 && length > 24) {
                    word = 24;
                    differences = differences(left, leftOffset, right, rightOffset, word);
                }
            }
        }
        return Math.min(length, word + (Long.numberOfTrailingZeros(differences) >> 3));
    }

    private static int commonBytesByVectors(byte[] left, int leftOffset, byte[] right, int rightOffset, int length) {
        int index = Arrays.mismatch(left, leftOffset, leftOffset + length, right, rightOffset, rightOffset + length);
        return index < 0 ? length : index;
    }

    /** The first byte is the lowest. */
    private static long differences(byte[] left, int leftOffset, byte[] right, int rightOffset, int word) {
        return (long) LITTLE_LONGS.get(left, leftOffset + word) ^ (long) LITTLE_LONGS.get(right, rightOffset + word);
    }

    /** Little-endian. No hashed byte is written so. */
    static void writeInt(byte[] array, int offset, int value) {
        INTS.set(array, offset, value);
    }

    static int readInt(byte[] array, int offset) {
        return (int) INTS.get(array, offset);
    }

    static int varintSize(int value) {
        return value < 0x80 ? 1 : (Integer.SIZE - Integer.numberOfLeadingZeros(value) + 6) / 7;
    }

    static int readVarint(byte[] array, int start) {
        int value = 0;
        for (int position = start, shift = 0; ; position++, shift += 7) {
            value |= (array[position] & 0x7F) << shift;
            if (array[position] >= 0) {
                return value;
            }
        }
    }

    static int writeVarint(int value, byte[] target, int start) {
        int position = start;
        int rest = value;
        for (; rest >= 0x80; rest >>>= 7) {
            target[position++] = (byte) (rest | 0x80);
        }
        target[position] = (byte) rest;
        return position + 1;
    }
}
