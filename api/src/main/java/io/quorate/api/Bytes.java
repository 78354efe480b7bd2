package io.quorate.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.checkFromIndexSize;
import static java.util.Objects.checkIndex;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A movable view of part of an array, so that a record needs no object of its own. The views that the
 * runtime hands out move on to the next record: {@link #copy} what you keep, and never write to their
 * arrays. Ordered as unsigned bytes.
 */
public sealed class Bytes implements Comparable<Bytes> permits BytesBuilder {
    static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private static final byte[] NOTHING = {};
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    byte[] array = NOTHING;
    int offset;
    int length;

    /** An empty view. */
    public Bytes() {}

    /** A view of the array, not a copy. */
    public static Bytes of(byte[] array) {
        return new Bytes().view(array, 0, array.length);
    }

    public static Bytes of(String text) {
        return of(text.getBytes(UTF_8));
    }

    /** Moves this view, and returns it. */
    public Bytes view(byte[] newArray, int newOffset, int newLength) {
        checkFromIndexSize(newOffset, newLength, newArray.length);
        // Storing a reference costs a write barrier, and the array is nearly always the same.
        if (array != newArray) {
            array = newArray;
        }
        offset = newOffset;
        length = newLength;
        return this;
    }

    /** Moves this view to part of another, from {@code start} up to {@code end}, and returns it. */
    public final Bytes viewPart(Bytes whole, int start, int end) {
        checkFromIndexSize(start, end - start, whole.length);
        return view(whole.array, whole.offset + start, end - start);
    }

    public final byte[] array() {
        return array;
    }

    public final int offset() {
        return offset;
    }

    public final int length() {
        return length;
    }

    public final byte byteAt(int index) {
        return array[offset + checkIndex(index, length)];
    }

    /** Eight bytes, big-endian. */
    public final long longAt(int index) {
        return (long) LONGS.get(array, offset + checkIndex(index, length - (Long.BYTES - 1)));
    }

    /** The first such byte at or after {@code start}, or {@link #length} if there is none. */
    public final int find(byte wanted, int start) {
        int index = start;
        while (index < length && byteAt(index) != wanted) {
            index++;
        }
        return index;
    }

    public final Bytes copy() {
        return of(toArray());
    }

    public final byte[] toArray() {
        return Arrays.copyOfRange(array, offset, offset + length);
    }

    public final void writeTo(OutputStream stream) throws IOException {
        stream.write(array, offset, length);
    }

    /** Well mixed, and the same on every machine. It decides partitions, so changing it changes results. */
    public final long hash() {
        long hash = length;
        int position = offset;
        int end = offset + length;
        for (; position <= end - Long.BYTES; position += Long.BYTES) {
            hash = mix(hash ^ (long) LONGS.get(array, position));
        }
        long tail = 0;
        if (position <= array.length - Long.BYTES) {
            // In two steps, since Java takes a shift by 64 for a shift by 0.
            int halfShift = 4 * (Long.BYTES - (end - position));
            tail = (long) LONGS.get(array, position) >>> halfShift >>> halfShift;
            position = end;
        }
        for (; position < end; position++) {
            tail = tail << 8 | (array[position] & 0xFF);
        }
        return mix(mix(hash ^ tail));
    }

    private static long mix(long value) {
        long product = (value ^ value >>> 32) * GOLDEN_RATIO;
        return product ^ product >>> 29;
    }

    @Override
    public final int compareTo(Bytes other) {
        return Arrays.compareUnsigned(
                array, offset, offset + length, other.array, other.offset, other.offset + other.length);
    }

    @Override
    public final boolean equals(Object object) {
        return object instanceof Bytes other
                && Arrays.equals(
                        array, offset, offset + length, other.array, other.offset, other.offset + other.length);
    }

    @Override
    public final int hashCode() {
        return (int) hash();
    }

    /** The bytes read as UTF-8. */
    @Override
    public final String toString() {
        return new String(array, offset, length, UTF_8);
    }
}
