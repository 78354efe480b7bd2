package io.quorate.hadoop.task;

import io.quorate.api.RawSplit;
import org.apache.hadoop.fs.FSInputStream;

/** A file of the input for Hadoop's record readers and codecs. The kernel checks its bytes against the manifest. */
final class CheckedInput extends FSInputStream {
    private final HadoopTask task;
    private final RawSplit split;
    private final byte[] one = new byte[1];
    private long position;

    CheckedInput(HadoopTask task, RawSplit split) {
        this.task = task;
        this.split = split;
    }

    @Override
    public int read() {
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
    }

    /** Fills the target as a local file does, since some readers count on that. */
    @Override
    public int read(byte[] target, int offset, int length) {
        int wanted = (int) Math.min(length, split.fileLengthBytes() - position);
        if (wanted <= 0) {
            return length == 0 ? 0 : -1;
        }
        synchronized (task) {
            task.requireOpen();
            for (int done = 0; done < wanted; ) {
                done += split.read(position + done, target, offset + done, wanted - done);
            }
        }
        position += wanted;
        return wanted;
    }

    @Override
    public int available() {
        return (int) Math.max(0, Math.min(Integer.MAX_VALUE, split.fileLengthBytes() - position));
    }

    @Override
    public void seek(long newPosition) {
        position = newPosition;
    }

    @Override
    public long getPos() {
        return position;
    }

    @Override
    public boolean seekToNewSource(long target) {
        return false;
    }
}
