package io.quorate.engine.shuffle;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A {@link Sheaf} whose blocks are chosen but not yet read. They are read a few at a time, as the network takes them, so
 * a holder that many readers wait for holds next to nothing for each. Not thread-safe.
 */
public final class Tying {
    /** The sheaf's length is promised before a block turns out to be unreadable. Its place is then sent under this. */
    static final long NO_BUNDLE = -1;

    @FunctionalInterface
    interface Reader {
        /** Fills the buffer, which starts at position 0. */
        void readFully(ByteBuffer block) throws IOException;
    }

    private record Chosen(long bundle, int length, Reader reader) {}

    private final Deque<Chosen> unread = new ArrayDeque<>();
    private int lengthBytes;
    private int leastBufferBytes;

    void add(long bundle, int length, Reader reader) {
        unread.add(new Chosen(bundle, length, reader));
        lengthBytes += Sheaf.HEADER_BYTES + length;
        leastBufferBytes = Math.max(leastBufferBytes, Sheaf.HEADER_BYTES + length);
    }

    public int lengthBytes() {
        return lengthBytes;
    }

    /** An empty buffer of this size takes any one of the blocks. */
    public int leastBufferBytes() {
        return leastBufferBytes;
    }

    /** Appends as many of the next blocks as fit. */
    public void fill(ByteBuffer buffer) {
        while (!unread.isEmpty() && Sheaf.HEADER_BYTES + unread.element().length() <= buffer.remaining()) {
            Chosen next = unread.remove();
            ByteBuffer block = buffer.slice(buffer.position() + Sheaf.HEADER_BYTES, next.length());
            try {
                next.reader().readFully(block);
                buffer.putLong(next.bundle());
            } catch (IOException leftOut) {
                // The reader will ask for this block alone, and hear then what is wrong with it.
                block.put(0, new byte[next.length()]);
                buffer.putLong(NO_BUNDLE);
            }
            buffer.putInt(next.length());
            buffer.position(buffer.position() + next.length());
        }
    }
}
