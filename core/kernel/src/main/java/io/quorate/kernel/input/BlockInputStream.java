package io.quorate.kernel.input;

import java.io.IOException;
import java.io.InputStream;

/** A stream that has only one way to read. It never yields zero bytes, which a buffer above it would take for the end. */
abstract class BlockInputStream extends InputStream {
    /** Returns how many bytes it read, or -1 at the end. After zero it is called again. */
    abstract int readSome(byte[] target, int offset, int length) throws IOException;

    @Override
    public final int read(byte[] target, int offset, int length) throws IOException {
        int count = 0;
        while (count == 0 && length > 0) {
            count = readSome(target, offset, length);
        }
        return count;
    }

    @Override
    public final int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
    }

    /** The next bytes of a stream that supports marks, which stay unread. They are fewer only at its end. */
    static byte[] peek(InputStream in, int length) throws IOException {
        in.mark(length);
        byte[] bytes = in.readNBytes(length);
        in.reset();
        return bytes;
    }
}
