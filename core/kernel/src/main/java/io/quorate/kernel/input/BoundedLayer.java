package io.quorate.kernel.input;

import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;

/**
 * What one decoder yields, up to a bound. The bounds follow from the stored file alone, so every site refuses the
 * same files.
 */
final class BoundedLayer extends BlockInputStream {
    /** One layer of gzip, xz or zstd cannot do better, whatever it holds. A line that is repeated for ever gets 11,000. */
    private static final long CONTENT_RATIO = 1 << 15;

    /** For small files that were compressed twice. A map reads so much in some seconds. */
    private static final long FREE_CONTENT_BYTES = 1L << 30;

    /** A storm of one line that was compressed twice is tiny. It may have this ratio in its inner layer, up to 100 million lines. */
    private static final long STORM_RATIO = 12_000;

    private static final long MOST_STORM_BYTES = 16L << 30;

    /** One map reads all of a compressed file, and takes hours for so much. */
    private static final long MOST_CONTENT_BYTES = 2L << 40;

    /** Compressed data hardly shrinks again, and the next decoder may work through it without yielding a byte. */
    private static final long INNER_RATIO = 16;

    private static final long FREE_INNER_BYTES = 16 << 20;

    private final InputStream decoder;
    private final long storedBytes;
    private final ReadingTask task;
    private Optional<BoundedLayer> source;
    private long mostBytes;
    private long yieldedBytes;

    /** @param source the layer that the decoder reads, unless it reads the stored file */
    BoundedLayer(InputStream decoder, Optional<BoundedLayer> source, long storedBytes, ReadingTask task) {
        this.source = source;
        this.decoder = decoder;
        this.storedBytes = Math.min(storedBytes, MOST_CONTENT_BYTES);
        this.task = task;
        this.mostBytes = Math.min(MOST_CONTENT_BYTES, FREE_CONTENT_BYTES + CONTENT_RATIO * this.storedBytes);
    }

    /** What this layer yields has turned out to be compressed too. */
    void feedsAnotherDecoder() {
        source = Optional.empty();
        mostBytes = Math.min(mostBytes, FREE_INNER_BYTES + INNER_RATIO * storedBytes);
    }

    @Override
    int readSome(byte[] target, int offset, int length) throws IOException {
        task.reportProgress();
        int count = decoder.read(target, offset, length);
        yieldedBytes += Math.max(0, count);
        if (yieldedBytes > mostBytes && yieldedBytes > stormBytes()) {
            throw new IOException(
                    "it expands to over " + mostBytes
                            + " bytes, the most for a file of its size; real data must come in more files, each compressed once");
        }
        return count;
    }

    private long stormBytes() {
        return source.map(outer -> Math.min(MOST_STORM_BYTES, FREE_CONTENT_BYTES + STORM_RATIO * outer.yieldedBytes))
                .orElse(0L);
    }

    @Override
    public void close() throws IOException {
        decoder.close();
    }
}
