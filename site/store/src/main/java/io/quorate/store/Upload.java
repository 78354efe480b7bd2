package io.quorate.store;

import java.io.IOException;
import java.io.OutputStream;

/** A file whose digest is known beforehand. Closing it without {@link #finish} leaves the store as it was. */
public abstract class Upload extends OutputStream {
    /**
     * Returns once the file is synced under its name.
     *
     * @throws WrongBytesException if what was written is not the file that was announced
     */
    public abstract void finish() throws IOException;

    @Override
    public abstract void write(byte[] bytes, int offset, int length) throws IOException;

    @Override
    public final void write(int oneByte) throws IOException {
        write(new byte[] {(byte) oneByte}, 0, 1);
    }
}
