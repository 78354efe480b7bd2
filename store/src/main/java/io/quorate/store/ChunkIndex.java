package io.quorate.store;

import com.google.protobuf.ByteString;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Reads and writes {@code indexes/<file digest>}, which holds one entry for each chunk:
 *
 * <pre>| SHA-256 (32) | CRC32C (4) | guard (4) |      guard = CRC32C(file digest, chunk number (8), the first 36 bytes)</pre>
 *
 * An index is written only when its digests add up to the file's. The guard carries that over to a
 * single entry, so a split reads its own entries and no others. Not thread-safe.
 */
final class ChunkIndex {
    private static final int ENTRY_BYTES = ChunkSums.BYTES + Integer.BYTES;

    // One read of 40 KiB covers 64 MiB of input.
    private static final int PAGE_ENTRIES = 1024;

    private final Volume volume;
    private final ByteString fileDigest;
    private final byte[] page = new byte[PAGE_ENTRIES * ENTRY_BYTES];
    private long pageStart;
    private int pageEntries;
    private boolean pageLoaded;

    ChunkIndex(Volume volume, ByteString fileDigest) {
        this.volume = volume;
        this.fileDigest = fileDigest;
    }

    /** A file of one chunk needs no index, since its digest vouches for that chunk directly. */
    static void write(Volume volume, ChunkSums sums) throws IOException {
        if (sums.size() <= 1) {
            return;
        }
        ByteString fileDigest = sums.fileDigest();
        byte[] entry = new byte[ENTRY_BYTES];
        try (Draft draft = new Draft(volume, StorePaths.index(fileDigest))) {
            for (int chunk = 0; chunk < sums.size(); chunk++) {
                sums.copySum(chunk, entry);
                ByteBuffer.wrap(entry).putInt(ChunkSums.BYTES, guard(fileDigest, chunk, entry, 0));
                draft.write(entry, 0, entry.length);
            }
            draft.name(StorePaths.index(fileDigest));
        }
    }

    /** Copies the chunk's sums. False if its entry is missing or damaged. */
    boolean read(long chunk, byte[] sum) throws IOException {
        if (!pageLoaded || chunk < pageStart || chunk >= pageStart + PAGE_ENTRIES) {
            load(chunk);
        }
        int at = (int) (chunk - pageStart) * ENTRY_BYTES;
        if (chunk - pageStart >= pageEntries
                || ByteBuffer.wrap(page).getInt(at + ChunkSums.BYTES) != guard(fileDigest, chunk, page, at)) {
            return false;
        }
        System.arraycopy(page, at, sum, 0, ChunkSums.BYTES);
        return true;
    }

    /** The next read goes to the store, where the index may have been rebuilt. */
    void forgetPage() {
        pageLoaded = false;
    }

    private void load(long firstChunk) throws IOException {
        pageLoaded = false;
        try (Volume.Source source = volume.open(StorePaths.index(fileDigest))) {
            pageEntries = source.read(firstChunk * ENTRY_BYTES, page, 0, page.length) / ENTRY_BYTES;
        } catch (FileNotFoundException | Volume.UnreadableException lost) {
            pageEntries = 0;
        }
        pageStart = firstChunk;
        pageLoaded = true;
    }

    private static int guard(ByteString fileDigest, long chunk, byte[] entry, int offset) {
        CRC32C crc = new CRC32C();
        crc.update(fileDigest.toByteArray());
        crc.update(ByteBuffer.allocate(Long.BYTES).putLong(chunk).array());
        crc.update(entry, offset, ChunkSums.BYTES);
        return (int) crc.getValue();
    }
}
