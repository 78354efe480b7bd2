package io.quorate.sandbox.linux;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * A system call's arguments, laid out for the memory of whoever makes it. A number stands for itself. A string, a buffer from
 * {@link Linux#struct}, a {@link Vector} and {@link Strings} are passed by their addresses.
 */
public final class Arguments {
    public static final int MOST = 6;

    /** A {@code struct iovec}: the buffer's address and length. */
    public record Vector(ByteBuffer buffer) {}

    /** As for {@code execve}: their addresses, and then 0. */
    public record Strings(List<String> all) {}

    private final Object[] values;
    private final byte[][] contents = new byte[MOST][];
    /** Of the contents. The addresses of a vector or of strings lie just before. */
    private final int[] starts = new int[MOST];

    private int bytes;

    public Arguments(Object... values) {
        this.values = values;
        for (int place = 0; place < values.length; place++) {
            if (!(values[place] instanceof Number)) {
                contents[place] = contentOf(values[place]);
                starts[place] = bytes + headerBytes(values[place]);
                bytes = (starts[place] + contents[place].length + Long.BYTES - 1) & -Long.BYTES;
            }
        }
    }

    private static byte[] contentOf(Object value) {
        if (value instanceof ByteBuffer buffer) {
            return Linux.bytesOf(buffer);
        }
        if (value instanceof Vector vector) {
            return Linux.bytesOf(vector.buffer());
        }
        String text = value instanceof Strings strings ? String.join("\0", strings.all()) : (String) value;
        return (text + "\0").getBytes(ISO_8859_1);
    }

    private static int headerBytes(Object value) {
        return Long.BYTES
                * (value instanceof Strings strings ? strings.all().size() + 1 : value instanceof Vector ? 2 : 0);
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
            memory.position(starts[place] - headerBytes(values[place]));
            words[place] = address + memory.position();
            long content = address + starts[place];
            if (values[place] instanceof Vector) {
                memory.putLong(content).putLong(contents[place].length);
            } else if (values[place] instanceof Strings strings) {
                for (String each : strings.all()) {
                    memory.putLong(content);
                    content += each.length() + 1;
                }
                memory.putLong(0);
            }
            memory.put(contents[place]);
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
