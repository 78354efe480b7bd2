package io.quorate.api;

import java.util.Arrays;

/** Bytes that own their array and grow. Clear and refill one for every record to allocate nothing. */
public final class BytesBuilder extends Bytes {
    private static final int MAX_VARINT_BYTES = 10;

    public BytesBuilder() {
        array = new byte[32];
    }

    /** Copies the bytes, since a builder never shares its array. */
    @Override
    public BytesBuilder view(byte[] source, int sourceOffset, int sourceLength) {
        return clear().append(source, sourceOffset, sourceLength);
    }

    public BytesBuilder clear() {
        length = 0;
        return this;
    }

    /** Appends the low eight bits. */
    public BytesBuilder append(int value) {
        reserve(1);
        array[length++] = (byte) value;
        return this;
    }

    public BytesBuilder append(Bytes source) {
        return append(source.array, source.offset, source.length);
    }

    public BytesBuilder append(byte[] source) {
        return append(source, 0, source.length);
    }

    public BytesBuilder append(byte[] source, int sourceOffset, int sourceLength) {
        reserve(sourceLength);
        System.arraycopy(source, sourceOffset, array, length, sourceLength);
        length += sourceLength;
        return this;
    }

    /** Eight bytes, big-endian. */
    public BytesBuilder appendLong(long value) {
        reserve(Long.BYTES);
        LONGS.set(array, length, value);
        length += Long.BYTES;
        return this;
    }

    /** Seven bits to a byte, the low ones first: short for small values. {@link BytesReader} reads it. */
    public BytesBuilder appendVarint(long value) {
        reserve(MAX_VARINT_BYTES);
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            array[length++] = (byte) (rest | 0x80);
        }
        array[length++] = (byte) rest;
        return this;
    }

    /** The length of its UTF-8, and then that. {@link BytesReader#readText} reads it. */
    public BytesBuilder appendText(String text) {
        Bytes encoded = Bytes.of(text);
        return appendVarint(encoded.length).append(encoded);
    }

    /** ASCII digits, after a minus sign if the value is negative. */
    public BytesBuilder appendDecimal(long value) {
        if (value < 0) {
            append('-');
        }
        int digits = 1;
        for (long rest = value / 10; rest != 0; rest /= 10) {
            digits++;
        }
        reserve(digits);
        long rest = value;
        for (int index = length + digits - 1; index >= length; index--, rest /= 10) {
            array[index] = (byte) ('0' + Math.abs(rest % 10));
        }
        length += digits;
        return this;
    }

    private void reserve(int bytes) {
        if (bytes > array.length - length) {
            array = Arrays.copyOf(array, Math.max(Math.addExact(length, bytes), 2 * array.length));
        }
    }
}
