package io.quorate.hadoop.pairs;

import io.quorate.api.RawSplit;
import java.io.InputStream;

/** The whole file that a split is part of. */
public class SplitStream extends InputStream {
    private final RawSplit split;
    private final byte[] one = new byte[1];
    private long position;

    public SplitStream(RawSplit split) {
        this.split = split;
    }

    public long getPos() {
        return position;
    }

    public void seek(long newPosition) {
        position = newPosition;
    }

    @Override
    public int read() {
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
    }

    @Override
    public int read(byte[] target, int offset, int length) {
        int count = split.read(position, target, offset, length);
        position += Math.max(0, count);
        return count;
    }
}
