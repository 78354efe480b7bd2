package io.quorate.store;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Hasher;
import java.io.Closeable;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Reads and writes {@code indexes/<file digest>}, which holds one entry for each chunk:
 *
 * <pre>| the chunk's sums | guard (8) |      guard = HMAC(file digest, chunk number (8), the sums)</pre>
 *
 * An index is written only when its digests add up to the file's. The guard carries that over to a single entry, so
 * a split reads its own entries and no others. Nobody can make a guard without the {@link StoreKey}. Not thread-safe.
 */
final class ChunkIndex implements Closeable {
    private static final int ENTRY_BYTES = ChunkSums.BYTES + Long.BYTES;

    // One read of the index covers 64 MiB of input.
    private static final int PAGE_ENTRIES = 1024;

    private final Volume volume;
    private final StoreKey key;
    private final ByteString fileDigest;
    private final byte[] page = new byte[PAGE_ENTRIES * ENTRY_BYTES];

    /** It stays open between pages, since each opening is a call to the NameNode. */
    private Optional<Volume.Source> source = Optional.empty();

    private long pageStart;
    private int pageEntries;
    private boolean pageLoaded;

    ChunkIndex(Volume volume, StoreKey key, ByteString fileDigest) {
        this.key = key;
        this.volume = volume;
        this.fileDigest = fileDigest;
    }

    /**
     * The caller has checked that the sums add up to the file's digest. A file of one chunk needs no index, since its
     * digest vouches for that chunk directly.
     */
    static void write(Volume volume, StoreKey key, ByteString fileDigest, ChunkSums sums) throws IOException {
        if (sums.size() <= 1) {
            return;
        }
        try (Draft draft = new Draft(volume, StorePaths.index(fileDigest))) {
            writeEntries(draft, key, fileDigest, 0, sums);
            draft.name(StorePaths.index(fileDigest));
        }
    }

    /** The same, but a power cut may lose it. So an equal index is left alone. */
    static void writeWithoutSync(Volume volume, StoreKey key, ByteString fileDigest, ChunkSums sums)
            throws IOException {
        try (ChunkIndex present = new ChunkIndex(volume, key, fileDigest)) {
            if (sums.size() <= 1 || present.has(sums)) {
                return;
            }
        } catch (OutOfReachException silent) {
            // The new one goes to machines that answer.
        }
        try (Draft draft = new Draft(volume, StorePaths.index(fileDigest))) {
            writeEntries(draft, key, fileDigest, 0, sums);
            draft.nameWithoutSync(StorePaths.index(fileDigest));
        }
    }

    /**
     * Makes the index from {@link Volume#storedChunkDigests}, if they add up to the file's digest. It has no tags, and is not
     * synced, since it is cheap to make again. It does nothing if they are damaged, or the store takes no write.
     *
     * @param wantedChunk if another reader has made an index with its entry meanwhile, that one stays
     */
    void writeFromStoredDigests(String path, long wantedChunk) throws IOException {
        if (hasNow(wantedChunk)) {
            return;
        }
        MessageDigest whole = Hasher.newSha256();
        AtomicLong chunks = new AtomicLong();
        try (Draft draft = new Draft(volume, StorePaths.index(fileDigest))) {
            volume.storedChunkDigests(path, digests -> {
                whole.update(digests.asReadOnlyByteBuffer());
                ChunkSums sums = ChunkSums.ofDigests(digests);
                writeEntries(draft, key, fileDigest, chunks.getAndAdd(sums.size()), sums);
            });
            if (ByteString.copyFrom(whole.digest()).equals(fileDigest) && !hasNow(wantedChunk)) {
                draft.nameAsItIs(StorePaths.index(fileDigest));
            }
        } catch (IOException failure) {
            // Without its index the whole file is hashed again, which a busy store must be spared.
            if (OutOfReachException.explains(failure)) {
                throw failure;
            }
        }
        close();
    }

    private boolean hasNow(long chunk) throws IOException {
        close();
        return read(chunk, new byte[ChunkSums.BYTES]);
    }

    private static void writeEntries(Draft draft, StoreKey key, ByteString fileDigest, long firstChunk, ChunkSums sums)
            throws IOException {
        byte[] entry = new byte[ENTRY_BYTES];
        for (int chunk = 0; chunk < sums.size(); chunk++) {
            sums.copySum(chunk, entry);
            ByteBuffer.wrap(entry).putLong(ChunkSums.BYTES, guard(key, fileDigest, firstChunk + chunk, entry, 0));
            draft.write(entry, 0, entry.length);
        }
    }

    private boolean has(ChunkSums sums) throws IOException {
        byte[] wanted = new byte[ChunkSums.BYTES];
        byte[] found = new byte[ChunkSums.BYTES];
        for (int chunk = 0; chunk < sums.size(); chunk++) {
            sums.copySum(chunk, wanted);
            if (!read(chunk, found) || !Arrays.equals(wanted, found)) {
                return false;
            }
        }
        return true;
    }

    /** Copies the chunk's sums. False if its entry is missing, damaged or forged. */
    boolean read(long chunk, byte[] sum) throws IOException {
        if (!pageLoaded || chunk < pageStart || chunk >= pageStart + PAGE_ENTRIES) {
            load(chunk);
        }
        int at = (int) (chunk - pageStart) * ENTRY_BYTES;
        if (chunk - pageStart >= pageEntries
                || ByteBuffer.wrap(page).getLong(at + ChunkSums.BYTES) != guard(key, fileDigest, chunk, page, at)) {
            return false;
        }
        System.arraycopy(page, at, sum, 0, ChunkSums.BYTES);
        return true;
    }

    /** The next read goes to the store, where the index may have been rebuilt. */
    @Override
    public void close() throws IOException {
        pageLoaded = false;
        Optional<Volume.Source> closing = source;
        source = Optional.empty();
        if (closing.isPresent()) {
            closing.get().close();
        }
    }

    private void load(long firstChunk) throws IOException {
        pageLoaded = false;
        try {
            if (source.isEmpty()) {
                source = Optional.of(volume.open(StorePaths.index(fileDigest)));
            }
            pageEntries = source.get().read(firstChunk * ENTRY_BYTES, page, 0, page.length) / ENTRY_BYTES;
        } catch (FileNotFoundException lost) {
            pageEntries = 0;
        } catch (Volume.UnreadableException badMedium) {
            // Without its index the whole file is hashed again, which a busy store must be spared.
            badMedium.requireLoss();
            pageEntries = 0;
        }
        pageStart = firstChunk;
        pageLoaded = true;
    }

    private static long guard(StoreKey key, ByteString fileDigest, long chunk, byte[] entry, int offset) {
        return key.newTag("index entry")
                .putBytes(fileDigest.asReadOnlyByteBuffer())
                .putLong(chunk)
                .putBytes(entry, offset, ChunkSums.BYTES)
                .hash()
                .asLong();
    }
}
