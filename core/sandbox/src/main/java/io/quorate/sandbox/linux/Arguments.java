package io.quorate.sandbox.linux;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;

/**
 * A system call's arguments, laid out for the memory of whoever makes it. A number stands for itself. A string, a buffer
 * from {@link Linux#struct} and a {@link Vector} are passed by their addresses.
 */
public final class Arguments {
    public static final int MOST = 6;
    private static final int VECTOR_BYTES = 16;

    /** A {@code struct iovec}: the buffer's address and length. */
    public record Vector(ByteBuffer buffer) {}

    private final Object[] values;
    private final byte[][] contents = new byte[MOST][];
    private final int[] starts = new int[MOST];
    private int bytes;

    public Arguments(Object... values) {
        this.values = values;
        for (int place = 0; place < values.length; place++) {
            if (values[place] instanceof Number) {
                continue;
            }
            contents[place] = values[place] instanceof String text
                    ? (text + '\0').getBytes(ISO_8859_1)
                    : (values[place] instanceof Vector vector ? vector.buffer() : (ByteBuffer) values[place]).array();
            starts[place] = bytes + VECTOR_BYTES;
            bytes = (starts[place] + contents[place].length + 7) & -8;
        }
    }

    /** How much memory they need. */
    public int bytes() {
        return bytes;
    }

    /** Fills the memory, which the call will find at that address, and returns the values for its registers. */
    public long[] write(ByteBuffer memory, long address) {
        long[] words = new long[MOST];
        for (int place = 0; place < values.length; place++) {
            if (values[place] instanceof Number number) {
                words[place] = number.longValue();
                continue;
            }
            int start = starts[place];
            memory.put(start, contents[place]);
            memory.putLong(start - VECTOR_BYTES, address + start).putLong(start - Long.BYTES, contents[place].length);
            words[place] = address + start - (values[place] instanceof Vector ? VECTOR_BYTES : 0);
        }
        return words;
    }

    /** Copies what the call has written into the buffers. */
    void read(ByteBuffer memory) {
        for (int place = 0; place < values.length; place++) {
            if (contents[place] != null) {
                memory.get(starts[place], contents[place]);
            }
        }
    }
}
