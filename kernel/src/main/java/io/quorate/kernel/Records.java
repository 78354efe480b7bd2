package io.quorate.kernel;

import io.quorate.api.Bytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The one encoding of a pair: in memory, in spills, in segments and under the hash.
 *
 * <pre>| key length (varint) | value length (varint) | key | value |</pre>
 *
 * A varint has seven bits to a byte, the low ones first, and no padding. Without the lengths, ("ab", "c")
 * and ("a", "bc") would collide. {@link Cursor#moveTo} reads a record.
 */
final class Records {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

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

    private static int writeVarint(int value, byte[] target, int start) {
        int position = start;
        int rest = value;
        for (; rest >= 0x80; rest >>>= 7) {
            target[position++] = (byte) (rest | 0x80);
        }
        target[position] = (byte) rest;
        return position + 1;
    }
}
