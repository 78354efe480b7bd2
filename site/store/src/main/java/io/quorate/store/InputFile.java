package io.quorate.store;

import static io.quorate.protocol.model.Manifests.CHUNK_BYTES;

import com.google.common.util.concurrent.Striped;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.model.Nights;
import io.quorate.protocol.wire.ManifestFile;
import java.io.Closeable;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.Lock;

/**
 * One of a dataset's files, as its manifest describes it: every byte is checked before it is handed
 * out, bytes past the manifest's length do not exist, and a chunk that was repaired is read from
 * its repair. Not thread-safe.
 */
public final class InputFile implements Closeable {
    // So that the many splits of one file rebuild its index once, not once each.
    private static final Striped<Lock> REBUILDING = Striped.lock(64);

    private final Volume volume;
    private final StoreKey key;
    private final List<ChunkTag> tagKinds;
    private final String path;
    private final ManifestFile file;
    private final byte[] sum = new byte[ChunkSums.BYTES];
    private final byte[] held;
    private long heldChunk = Long.MIN_VALUE;
    private final Optional<ChunkIndex> index;
    private Optional<ChunkSums> rebuilt = Optional.empty();
    private boolean hasAskedTheSource;
    private boolean hasTriedStoredDigests;
    private final Optional<Volume.Source> source;
    private final Optional<ReadAhead> readAhead;

    InputFile(Volume volume, StoreKey key, String root, ManifestFile file, Optional<ReadAhead> readAhead)
            throws IOException {
        this.readAhead = readAhead;
        this.volume = volume;
        this.key = key;
        this.tagKinds = new ArrayList<>(key.chunkTags());
        this.path = StorePaths.input(root, file);
        this.file = file;
        this.held = new byte[(int) Math.min(CHUNK_BYTES, file.getLengthBytes())];
        this.index = chunks() > 1 ? Optional.of(new ChunkIndex(volume, key, file.getDigest())) : Optional.empty();
        this.source = openIfPresent(path);
    }

    public long lengthBytes() {
        return file.getLengthBytes();
    }

    public long chunks() {
        return Manifests.countChunks(file.getLengthBytes());
    }

    /**
     * Fills the buffer unless the file ends first. Whole chunks go straight into it and are checked
     * there, so large reads are the cheapest.
     *
     * @return the number of bytes read, or -1 at the end of the file
     * @throws DamagedInputException if a chunk does not match the manifest
     */
    public int read(long position, byte[] buffer, int offset, int length) throws IOException {
        Objects.checkFromIndexSize(offset, length, buffer.length);
        if (position >= lengthBytes()) {
            return -1;
        }
        int wanted = (int) Math.min(length, lengthBytes() - position);
        for (int done = 0; done < wanted; ) {
            long chunk = (position + done) / CHUNK_BYTES;
            int skipped = (int) ((position + done) % CHUNK_BYTES);
            int step = Math.min(lengthOf(chunk) - skipped, wanted - done);
            if (step == lengthOf(chunk)) {
                readChunk(chunk, buffer, offset + done);
            } else {
                hold(chunk);
                System.arraycopy(held, skipped, buffer, offset + done, step);
            }
            done += step;
        }
        return wanted;
    }

    /** Whether {@link #read} would succeed on this chunk. Ask {@link #chunkDigests} first. */
    public boolean isIntact(long chunk) throws IOException {
        try {
            hold(chunk);
            return true;
        } catch (DamagedInputException damaged) {
            return false;
        }
    }

    /**
     * The SHA-256s of all the chunks, joined, and checked against the file's digest. Empty if both
     * the file and its index are damaged, so that this site cannot tell which chunks are good.
     */
    public Optional<ByteString> chunkDigests() throws IOException {
        return recoverSums().map(ChunkSums::joinedDigests);
    }

    /**
     * The SHA-256s of some chunks, joined, for a receiver that checks them itself. Empty if the index lacks one of them.
     * The cost depends on {@code count} alone, so a peer's request never has the whole file or its index read.
     */
    public Optional<ByteString> indexedDigests(long firstChunk, int count) throws IOException {
        if (index.isEmpty()) {
            return chunkDigests();
        }
        ByteString.Output digests = ByteString.newOutput(count * Digests.BYTES);
        for (long chunk = firstChunk; chunk < firstChunk + count; chunk++) {
            if (!readIndex(chunk)) {
                return Optional.empty();
            }
            digests.write(sum, 0, Digests.BYTES);
        }
        return Optional.of(digests.toByteString());
    }

    /** Whether the store has an index of these bytes, even one that cannot be read since the site's key was replaced. */
    public boolean wasEverIndexed() throws IOException {
        try {
            return volume.lengthBytes(StorePaths.index(file.getDigest())) > 0;
        } catch (FileNotFoundException | NoSuchFileException missing) {
            return false;
        }
    }

    /**
     * Saves a chunk that came from elsewhere, beside the file: that may be another's hard link, or
     * on a file system that cannot overwrite.
     *
     * @throws WrongBytesException if they are not the chunk's bytes
     */
    public void repair(long chunk, ByteString bytes) throws IOException {
        Objects.checkIndex(chunk, chunks());
        byte[] data = bytes.toByteArray();
        if (index.isPresent()) {
            loadSum(chunk);
        }
        if (data.length != lengthOf(chunk) || !matches(data, 0, data.length)) {
            throw new WrongBytesException("the bytes sent for chunk " + chunk + " of " + path + " have another digest");
        }
        Draft.write(volume, StorePaths.repair(file.getDigest(), chunk), data);
    }

    private int lengthOf(long chunk) {
        return (int) Manifests.chunkBytes(lengthBytes(), chunk);
    }

    private void hold(long chunk) throws IOException {
        if (heldChunk != chunk) {
            heldChunk = Long.MIN_VALUE;
            readChunk(chunk, held, 0);
            heldChunk = chunk;
        }
    }

    private void readChunk(long chunk, byte[] buffer, int offset) throws IOException {
        if (index.isPresent()) {
            loadSum(chunk);
        }
        int length = lengthOf(chunk);
        if (readAhead.isPresent()
                && source.isPresent()
                && readAhead.get().read(path, chunk * CHUNK_BYTES, buffer, offset, length, source.get())
                && matches(buffer, offset, length)) {
            return;
        }
        boolean whole = readFully(source, chunk * CHUNK_BYTES, buffer, offset, length);
        if (whole && matches(buffer, offset, length)) {
            return;
        }
        if (!readRepair(chunk, buffer, offset) || !matches(buffer, offset, length)) {
            throw new DamagedInputException(
                    path,
                    chunk,
                    source.isEmpty() ? "is missing" : whole ? "was changed" : "is cut short or unreadable");
        }
    }

    private boolean matches(byte[] buffer, int offset, int length) {
        return index.isPresent()
                ? ChunkSums.matches(tagKinds, sum, buffer, offset, length)
                : Digests.sha256(Digests.sha256(ByteString.copyFrom(buffer, offset, length)))
                        .equals(file.getDigest());
    }

    private void loadSum(long chunk) throws IOException {
        if (!hasAskedTheSource) {
            hasAskedTheSource = true;
            rebuilt = rebuilt.isPresent() ? rebuilt : sumsAtHand();
        }
        if (rebuilt.isEmpty() && readIndex(chunk)) {
            return;
        }
        recoverSums()
                .orElseThrow(() -> new DamagedInputException(path, chunk, "is damaged, and so is its index"))
                .copySum(Math.toIntExact(chunk), sum);
    }

    /** A sealed file of one part needs no index. */
    private Optional<ChunkSums> sumsAtHand() throws IOException {
        try {
            return (source.isPresent() ? source.get().chunkDigestsAtHand() : Optional.<ByteString>empty())
                    .filter(digests -> digests.size() == chunks() * Digests.BYTES
                            && Digests.sha256(digests).equals(file.getDigest()))
                    .map(ChunkSums::ofDigests);
        } catch (Volume.UnreadableException badMedium) {
            badMedium.requireLoss();
            return Optional.empty();
        }
    }

    /** A sealed file has its chunks' digests with it, so its index is made without a read of its bytes. */
    private boolean readIndex(long chunk) throws IOException {
        ChunkIndex present = index.orElseThrow();
        if (present.read(chunk, sum)) {
            return true;
        }
        if (hasTriedStoredDigests || !Nights.isRoot(path)) {
            return false;
        }
        hasTriedStoredDigests = true;
        Lock lock = REBUILDING.get(file.getDigest());
        lock.lock();
        try {
            present.writeFromStoredDigests(path, chunk);
            return present.read(chunk, sum);
        } finally {
            lock.unlock();
        }
    }

    /** Takes what is sound in the index, and hashes the other chunks. Failing that, believes the file alone. */
    private Optional<ChunkSums> recoverSums() throws IOException {
        if (rebuilt.isPresent()) {
            return rebuilt;
        }
        Lock lock = REBUILDING.get(file.getDigest());
        lock.lock();
        try {
            closeIndex();
            rebuilt = gatherSums(index);
            if (rebuilt.isEmpty() && index.isPresent() && index.get().read(0, sum)) {
                rebuilt = gatherSums(Optional.empty());
            }
            return rebuilt;
        } finally {
            lock.unlock();
        }
    }

    private Optional<ChunkSums> gatherSums(Optional<ChunkIndex> believed) throws IOException {
        ChunkSums sums = new ChunkSums();
        byte[] buffer = new byte[held.length];
        boolean hashed = false;
        // A repair was verified when it was saved, so it is the better guess at a chunk.
        boolean repaired = !volume.list(StorePaths.repairs(file.getDigest())).isEmpty();
        for (long chunk = 0; chunk < chunks(); chunk++) {
            if (believed.isPresent() && believed.get().read(chunk, sum)) {
                sums.addSum(sum, 0);
            } else if ((repaired && readRepair(chunk, buffer, 0))
                    || readFully(source, chunk * CHUNK_BYTES, buffer, 0, lengthOf(chunk))) {
                sums.addChunk(key, buffer, 0, lengthOf(chunk));
                hashed = true;
            } else {
                return Optional.empty();
            }
        }
        if (!sums.fileDigest().equals(file.getDigest())) {
            return Optional.empty();
        }
        if (hashed) {
            saveIndexIfPossible(sums);
        }
        return Optional.of(sums);
    }

    private void saveIndexIfPossible(ChunkSums sums) {
        try {
            ChunkIndex.write(volume, key, file.getDigest(), sums);
        } catch (IOException cannotWrite) {
            // A full disk must not stop a read. The next reader will hash the file again.
        }
    }

    private boolean readRepair(long chunk, byte[] buffer, int offset) throws IOException {
        Optional<Volume.Source> repair = openIfPresent(StorePaths.repair(file.getDigest(), chunk));
        try {
            return readFully(repair, 0, buffer, offset, lengthOf(chunk));
        } finally {
            if (repair.isPresent()) {
                repair.get().close();
            }
        }
    }

    private Optional<Volume.Source> openIfPresent(String name) throws IOException {
        try {
            return Optional.of(volume.open(name));
        } catch (FileNotFoundException missing) {
            return Optional.empty();
        }
    }

    private static boolean readFully(Optional<Volume.Source> from, long position, byte[] buffer, int offset, int length)
            throws IOException {
        try {
            return from.isPresent() && from.get().read(position, buffer, offset, length) == length;
        } catch (Volume.UnreadableException badMedium) {
            badMedium.requireLoss();
            return false;
        }
    }

    @Override
    public void close() throws IOException {
        try {
            closeIndex();
        } finally {
            if (source.isPresent()) {
                source.get().close();
            }
        }
    }

    private void closeIndex() throws IOException {
        if (index.isPresent()) {
            index.get().close();
        }
    }
}
