package io.quorate.store;

import java.io.IOException;
import java.io.InputStream;

/** Reads an {@link InputFile} from its start, and closes it. */
final class InputFileStream extends InputStream {
    private final InputFile file;
    private long position;

    InputFileStream(InputFile file) {
        this.file = file;
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        int read = file.read(position, buffer, offset, length);
        position += Math.max(0, read);
        return read;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
