package io.quorate.engine.shuffle;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/** Where the blocks of this machine's shuffle files lie, so that it can tie a {@link Sheaf}. Thread-safe. */
public final class Catalogue {
    // 32 MB, or a thousand files of 4,000 partitions. Files beyond that are served block by block.
    private static final long MOST_OFFSETS = 4 << 20;

    // Bounds what one answer makes its reader hold, however many bundles lie in the range.
    private static final int MOST_SHEAF_BYTES = 8 << 20;

    // Every reduce reads every file, and opening one costs as much as reading a small block. The others are opened each
    // time.
    static final int MOST_OPEN_FILES = 512;

    private final NavigableMap<Long, File> byBundle = new ConcurrentSkipListMap<>();
    private final AtomicLong offsetsHeld = new AtomicLong();
    private final Semaphore handles = new Semaphore(MOST_OPEN_FILES);

    public void add(int job, long bundle, Path path, long[] blockLengths) {
        if (offsetsHeld.get() >= MOST_OFFSETS) {
            return;
        }
        long[] offsets = new long[blockLengths.length + 1];
        for (int index = 0; index < blockLengths.length; index++) {
            offsets[index + 1] = offsets[index] + blockLengths[index];
        }
        byBundle.put(bundle, new File(job, path, offsets));
        offsetsHeld.addAndGet(offsets.length);
    }

    public void remove(long bundle) {
        File file = byBundle.remove(bundle);
        if (file != null) {
            offsetsHeld.addAndGet(-file.offsets.length);
            file.close();
        }
    }

    public Tying tie(Sheaf sheaf) {
        Tying tying = new Tying();
        int index = sheaf.index();
        byBundle.subMap(sheaf.firstBundle(), true, sheaf.lastBundle(), true).forEach((bundle, file) -> {
            if (file.job == sheaf.job() && index >= 0 && index < file.offsets.length - 1) {
                long length = file.offsets[index + 1] - file.offsets[index];
                if (length <= sheaf.longestBlockBytes() && tying.lengthBytes() + length <= MOST_SHEAF_BYTES) {
                    tying.add(bundle, (int) length, block -> file.read(file.offsets[index], block));
                }
            }
        });
        return tying;
    }

    private static void readFully(FileChannel channel, long offset, ByteBuffer block) throws IOException {
        while (block.hasRemaining()) {
            if (channel.read(block, offset + block.position()) < 0) {
                throw new EOFException("a shuffle file is shorter than it was");
            }
        }
    }

    private final class File {
        final int job;
        final long[] offsets;
        private final Path path;

        /** Null unless it is kept open. */
        private FileChannel kept;

        private boolean closed;

        File(int job, Path path, long[] offsets) {
            this.job = job;
            this.path = path;
            this.offsets = offsets;
        }

        void read(long offset, ByteBuffer block) throws IOException {
            FileChannel channel = keepOpen();
            if (channel != null) {
                readFully(channel, offset, block);
                return;
            }
            try (FileChannel once = FileChannel.open(path)) {
                readFully(once, offset, block);
            }
        }

        private synchronized FileChannel keepOpen() throws IOException {
            if (kept == null && !closed && handles.tryAcquire()) {
                try {
                    kept = FileChannel.open(path);
                } catch (IOException e) {
                    handles.release();
                    throw e;
                }
            }
            return kept;
        }

        synchronized void close() {
            closed = true;
            if (kept != null) {
                try {
                    kept.close();
                } catch (IOException harmless) {
                    // It was only read.
                }
                handles.release();
            }
        }
    }
}
