package io.quorate.api;

/** Reads back, in order, what a {@link BytesBuilder} was given. Reusable. */
public final class BytesReader {
    private final Bytes source = new Bytes();
    private int position;

    /** Starts at the first of these bytes, and returns this reader. */
    public BytesReader of(Bytes bytes) {
        source.view(bytes.array, bytes.offset, bytes.length);
        position = 0;
        return this;
    }

    public boolean hasMore() {
        return position < source.length;
    }

    /** From 0 to 255. */
    public int readByte() {
        return source.byteAt(position++) & 0xFF;
    }

    public long readLong() {
        long value = source.longAt(position);
        position += Long.BYTES;
        return value;
    }

    public String readText() {
        return readBytes().toString();
    }

    /** A varint, and then a view of so many bytes. */
    public Bytes readBytes() {
        int length = Math.toIntExact(readVarint());
        position += length;
        return new Bytes().viewPart(source, position - length, position);
    }

    public long readVarint() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            int next = readByte();
            value |= (long) (next & 0x7F) << shift;
            if (next < 0x80) {
                return value;
            }
        }
    }
}
