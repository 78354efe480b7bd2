package io.quorate.kernel.input;

import java.io.IOException;
import java.io.InputStream;
import java.util.zip.InflaterInputStream;

/** The JDK's decoder of zlib, made to give back what it has read beyond the end, since more may follow. */
final class ZlibStream extends InflaterInputStream {
    /** The stream must support marks. */
    ZlibStream(InputStream in) {
        super(in);
    }

    @Override
    protected void fill() throws IOException {
        in.mark(buf.length);
        super.fill();
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        int count = super.read(target, offset, length);
        if (count < 0) {
            if (!inf.finished()) {
                throw new IOException("it needs a dictionary");
            }
            in.reset();
            in.skipNBytes(len - inf.getRemaining());
        }
        return count;
    }
}
