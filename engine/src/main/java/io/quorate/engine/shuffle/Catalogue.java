package io.quorate.engine.shuffle;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/** Where the blocks of this machine's shuffle files lie, so that it can tie a {@link Sheaf}. Thread-safe. */
public final class Catalogue {
    // 32 MB, or a thousand files of 4,000 partitions. Files beyond that are served block by block.
    private static final long MOST_OFFSETS = 4 << 20;

    // Bounds what one request makes a holder allocate, whatever it asks for.
    private static final int MOST_SHEAF_BYTES = 8 << 20;

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record File(int job, Path path, long[] offsets) {
        boolean has(int index) {
            return index >= 0 && index < offsets.length - 1;
        }

        long length(int index) {
            return offsets[index + 1] - offsets[index];
        }
    }

    private final NavigableMap<Long, File> byBundle = new ConcurrentSkipListMap<>();
    private final AtomicLong offsetsHeld = new AtomicLong();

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
            offsetsHeld.addAndGet(-file.offsets().length);
        }
    }

    public ByteBuffer tie(Sheaf sheaf) {
        Map<Long, File> chosen = new TreeMap<>();
        long bytes = 0;
        for (Map.Entry<Long, File> entry : byBundle.subMap(sheaf.firstBundle(), true, sheaf.lastBundle(), true)
                .entrySet()) {
            File file = entry.getValue();
            if (file.job() == sheaf.job() && file.has(sheaf.index())) {
                long length = file.length(sheaf.index());
                if (length <= sheaf.longestBlockBytes() && bytes + length <= MOST_SHEAF_BYTES) {
                    chosen.put(entry.getKey(), file);
                    bytes += Sheaf.HEADER_BYTES + length;
                }
            }
        }
        ByteBuffer tied = ByteBuffer.allocate((int) bytes);
        chosen.forEach((bundle, file) -> append(bundle, file, sheaf.index(), tied));
        return tied.flip();
    }

    private static void append(long bundle, File file, int index, ByteBuffer tied) {
        int length = (int) file.length(index);
        ByteBuffer block = tied.slice(tied.position() + Sheaf.HEADER_BYTES, length);
        try (FileChannel channel = FileChannel.open(file.path())) {
            while (block.hasRemaining()) {
                if (channel.read(block, file.offsets()[index] + block.position()) < 0) {
                    return;
                }
            }
        } catch (IOException leftOut) {
            // The reader will ask for this block alone, and hear then what is wrong with it.
            return;
        }
        tied.putLong(bundle).putInt(length).position(tied.position() + length);
    }
}
