package io.quorate.kernel;

import io.quorate.api.RawSplit;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;

/**
 * Gives one task the content of its dataset's files, the same for every kind of job. A compressed file cannot be cut,
 * so its first split reads all of it and its other splits read nothing. All that fails in the store is noted in
 * {@link Blame} as the machine's trouble.
 */
final class InputFiles {
    /** A dataset is read in whole chunks of this size. */
    static final int CHUNK_BYTES = 64 * 1024;

    /** A LF and a header. */
    private static final int SEAM_BYTES = 1 + AppendedStreams.HEADER_BYTES;

    private final Dataset dataset;
    private final Task task;
    private int lastFile = -1;
    private FileFormat lastFormat = FileFormat.TEXT;

    InputFiles(Dataset dataset, Task task) {
        this.dataset = dataset;
        this.task = task;
    }

    /** The format as stored. The last answer is kept, since a sample reads many windows of each file. */
    FileFormat formatOf(int file) {
        if (file != lastFile) {
            try {
                lastFormat = FileFormat.of(dataset, file);
            } catch (Throwable thrown) {
                throw task.blame().onMachine(thrown);
            }
            lastFile = file;
        }
        return lastFormat;
    }

    /** Starts to read a compressed file. The caller closes the result. */
    DecodedFile decode(int file) {
        RawSplit stored = open(new Split(file, 0, dataset.lengthBytes(file)));
        InputStream bytes = new InputStream() {
            private long position;

            @Override
            public int read() {
                byte[] one = new byte[1];
                return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
            }

            @Override
            public int read(byte[] target, int offset, int length) {
                // A decoder may read for long without any output, as it does in a skippable frame.
                task.blame().reportProgress();
                int count = stored.read(position, target, offset, length);
                position += Math.max(0, count);
                return count;
            }
        };
        return new DecodedFile(dataset.path(file), formatOf(file), bytes, dataset.lengthBytes(file), task.blame());
    }

    /** The split's bytes as they are stored. */
    RawSplit open(Split split) {
        return new StoredSplit(split);
    }

    private abstract class BufferedSplit implements RawSplit {
        final int file;

        /** Not the workspace's, which a thread that the job left behind could spoil for the next task. */
        final byte[] buffer = new byte[4 * CHUNK_BYTES];

        private long start;
        private int held;
        private boolean isText;

        BufferedSplit(int file) {
            this.file = file;
        }

        /** Fills the start of the buffer. The position is a multiple of the chunk size. */
        abstract void fill(long positionBytes, int length) throws IOException;

        @Override
        public String path() {
            return dataset.path(file);
        }

        @Override
        public int read(long positionBytes, byte[] target, int offset, int length) {
            Objects.checkFromIndexSize(offset, length, target.length);
            Objects.checkIndex(positionBytes, Long.MAX_VALUE);
            if (positionBytes >= fileLengthBytes()) {
                return -1;
            }
            if (positionBytes < start || positionBytes >= start + held) {
                task.blame().refuseAfterTrouble();
                long heldEnd = start + held;
                byte[] seam = Arrays.copyOfRange(buffer, Math.max(0, held - SEAM_BYTES), held);
                held = 0;
                start = positionBytes - positionBytes % CHUNK_BYTES;
                int wanted = (int) Math.min(buffer.length, fileLengthBytes() - start);
                try {
                    fill(start, wanted);
                } catch (Throwable thrown) {
                    throw task.blame().onMachine(thrown);
                }
                held = wanted;
                if (isText) {
                    refuseAppendedStream(start == heldEnd ? seam : new byte[0]);
                }
            }
            int count = (int) Math.min(length, start + held - positionBytes);
            System.arraycopy(buffer, (int) (positionBytes - start), target, offset, count);
            return count;
        }

        /** From now on, reading fails the job where a line starts compressed data. */
        final void requireText(FileFormat format) {
            format.requireText(path());
            isText = true;
            refuseAppendedStream(new byte[0]);
        }

        /** @param before the bytes before the buffer's, in which a header may begin */
        private void refuseAppendedStream(byte[] before) {
            byte[] seam = Arrays.copyOf(before, before.length + Math.min(held, SEAM_BYTES));
            System.arraycopy(buffer, 0, seam, before.length, seam.length - before.length);
            if (AppendedStreams.isIn(seam, seam.length) || AppendedStreams.isIn(buffer, held)) {
                throw task.blame().insistOn(AppendedStreams.foundIn(path()));
            }
        }
    }

    private final class StoredSplit extends BufferedSplit {
        private final Split split;

        StoredSplit(Split split) {
            super(split.file());
            this.split = split;
        }

        @Override
        public long fileLengthBytes() {
            return dataset.lengthBytes(file);
        }

        @Override
        public long offsetBytes() {
            return split.offsetBytes();
        }

        @Override
        public long lengthBytes() {
            return Math.min(split.lengthBytes(), fileLengthBytes() - offsetBytes());
        }

        @Override
        public Optional<RawSplit> decoded() {
            if (!formatOf(file).isDecoded()) {
                return Optional.of(this);
            }
            return offsetBytes() == 0 ? Optional.of(new DecodedSplit(file)) : Optional.empty();
        }

        @Override
        public void requireText() {
            requireText(formatOf(file));
        }

        @Override
        void fill(long positionBytes, int length) throws IOException {
            dataset.read(file, positionBytes, buffer, 0, length);
        }
    }

    /**
     * All of a compressed file, shown as if it were stored plain. The file is decoded once to learn its length, and
     * again as it is read. So it takes no disk, and damage is found before a job's reader could catch the exception.
     */
    private final class DecodedSplit extends BufferedSplit {
        private final long lengthBytes;
        private DecodedFile content;
        private long decodedBytes;

        DecodedSplit(int file) {
            super(file);
            content = decode(file);
            task.onClose(() -> content.close());
            skipTo(Long.MAX_VALUE);
            lengthBytes = decodedBytes;
        }

        @Override
        public long fileLengthBytes() {
            return lengthBytes;
        }

        @Override
        public long offsetBytes() {
            return 0;
        }

        @Override
        public long lengthBytes() {
            return lengthBytes;
        }

        @Override
        public Optional<RawSplit> decoded() {
            return Optional.of(this);
        }

        @Override
        public void requireText() {
            requireText(content.format());
        }

        @Override
        void fill(long positionBytes, int length) throws IOException {
            if (positionBytes < decodedBytes) {
                content.close();
                content = decode(file);
                decodedBytes = 0;
            }
            skipTo(positionBytes);
            decodedBytes += content.read(buffer, 0, length);
            if (decodedBytes != positionBytes + length) {
                throw new IOException(path() + " was shorter when it was decoded again");
            }
        }

        private void skipTo(long positionBytes) {
            for (int count = 1; count > 0 && decodedBytes < positionBytes; decodedBytes += count) {
                count = content.read(buffer, 0, (int) Math.min(buffer.length, positionBytes - decodedBytes));
            }
        }
    }
}
