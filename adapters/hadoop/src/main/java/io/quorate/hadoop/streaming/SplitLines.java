package io.quorate.hadoop.streaming;

import io.quorate.api.Bytes;
import io.quorate.api.RawSplit;
import io.quorate.hadoop.pairs.FileCuts;
import io.quorate.hadoop.pairs.SplitStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.Arrays;

/** The lines that start in a stretch of a file, as Hadoop's text input would find them. Each is given out with an LF at its end. */
final class SplitLines {
    private static final int READ_BYTES = 64 * 1024;
    private static final Bytes LINE_FEED = Bytes.of("\n");
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

    private final RawSplit split;
    private final FileCuts.Stretch stretch;
    private final boolean keepBytes;
    private final LineEnds ends;

    SplitLines(RawSplit split, FileCuts.Stretch stretch, boolean keepBytes) {
        this.stretch = stretch;
        this.split = split;
        this.keepBytes = keepBytes;
        this.ends = new LineEnds(keepBytes);
    }

    void copyTo(Script target) throws IOException, InterruptedException {
        SplitStream file = new SplitStream(split);
        if (stretch.offsetBytes() == 0) {
            copyFromStart(file, stretch.lengthBytes(), target);
        } else {
            long end = stretch.offsetBytes() + stretch.lengthBytes();
            seekFirstLine(file, end);
            copy(file, end - file.getPos(), target);
        }
    }

    private void copyFromStart(InputStream file, long lengthBytes, Script target)
            throws IOException, InterruptedException {
        PushbackInputStream source = new PushbackInputStream(file, BYTE_ORDER_MARK.length);
        byte[] head = source.readNBytes(BYTE_ORDER_MARK.length);
        if (!keepBytes && Arrays.equals(head, BYTE_ORDER_MARK)) {
            // The first line starts with the mark, so it is this split's however short that is.
            copy(source, Math.max(1, lengthBytes - head.length), target);
        } else {
            source.unread(head);
            copy(source, lengthBytes, target);
        }
    }

    private void seekFirstLine(SplitStream file, long end) {
        file.seek(stretch.offsetBytes() - 1);
        int last = 0;
        while (!ends.endsLine(last) && file.getPos() < end) {
            last = file.read();
        }
        long start = file.getPos();
        if (last == '\r' && file.read() != '\n') {
            file.seek(start);
        }
    }

    /** Copies the lines that start within so many bytes, and ends the last. */
    private void copy(InputStream source, long lengthBytes, Script target) throws IOException, InterruptedException {
        byte[] buffer = new byte[READ_BYTES];
        Bytes chunk = new Bytes();
        boolean atLineStart = true;
        long left = lengthBytes;
        while (left > 0 || !atLineStart) {
            int count = source.read(buffer, 0, left > 0 ? (int) Math.min(left, READ_BYTES) : READ_BYTES);
            if (count < 0) {
                break;
            }
            int taken = left > 0 ? count : throughFirstLine(buffer, count);
            left -= taken;
            atLineStart = ends.endsLine(buffer[taken - 1]);
            target.write(ends.unify(chunk.view(buffer, 0, taken)));
        }
        if (!atLineStart) {
            target.write(LINE_FEED);
        }
    }

    private int throughFirstLine(byte[] buffer, int count) {
        int taken = 1;
        while (taken < count && !ends.endsLine(buffer[taken - 1])) {
            taken++;
        }
        return taken;
    }
}
