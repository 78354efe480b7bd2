package io.quorate.store;

import static com.google.common.base.Preconditions.checkArgument;
import static io.quorate.protocol.model.Manifests.CHUNK_BYTES;

import com.google.common.collect.FluentIterable;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Hasher;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.model.Nights;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;

/** Datasets' files: taking them in, hashing them, and reading them checked. A root is a folder of the store. */
public final class Inputs {
    /** A lost disk takes thousands of files, and an object store answers each lookup slowly. */
    private static final int MOST_MISSES = 16;

    private final Volume volume;
    private final StoreKey key;

    Inputs(Volume volume, StoreKey key) {
        this.volume = volume;
        this.key = key;
    }

    /** Every file under the root, at any depth, in order of path. Empty if there is no such folder. */
    public List<StoredFile> list(String root) throws IOException {
        return list(root, Long.MAX_VALUE);
    }

    /** Throws {@link TooManyFilesException} rather than take more heap than this. */
    public List<StoredFile> list(String root, long maxBytes) throws IOException {
        return inOrder(volume.list(StorePaths.checkRoot(root), new FileListLimit(root, maxBytes)));
    }

    /**
     * A listing in which to look for a bound dataset's files. What was put beside them since can hide them, or fail the
     * listing, at every site alike. So those that it lacks are looked up by name.
     *
     * @param mayGetMoreRoom whether to throw {@link TooManyFilesException}, rather than do without the listing
     */
    public List<StoredFile> listBound(String root, List<ManifestFile> files, long maxBytes, boolean mayGetMoreRoom)
            throws IOException {
        List<StoredFile> found = new ArrayList<>();
        Optional<IOException> failure = Optional.empty();
        try {
            found.addAll(list(root, maxBytes));
        } catch (IOException e) {
            failure = Optional.of(e);
        } catch (TooManyFilesException e) {
            if (mayGetMoreRoom) {
                throw e;
            }
        }
        Set<String> listed = found.stream().map(StoredFile::path).collect(Collectors.toSet());
        int misses = 0;
        for (int index = 0; index < files.size() && misses < MOST_MISSES; index++) {
            ManifestFile file = files.get(index);
            if (listed.contains(file.getPath()) || file.getLengthBytes() == 0) {
                continue;
            }
            try {
                found.add(lookUp(root, file));
            } catch (IOException missing) {
                if (failure.isPresent()) {
                    throw failure.get();
                }
                misses++;
            }
        }
        return found;
    }

    /**
     * The files that a derived dataset has under a base's root, as far as they are there, whatever was put beside them.
     * Those with repairs are left out, since their own bytes say nothing of what a job would read.
     */
    public List<StoredFile> listInherited(String root, Manifest derived, long maxBytes) throws IOException {
        List<ManifestFile> files = withoutRepairs(root, derived);
        Map<String, StoredFile> found = new HashMap<>();
        listBound(root, files, maxBytes, false).forEach(file -> found.put(file.path(), file));
        List<StoredFile> inherited = new ArrayList<>();
        for (ManifestFile file : files) {
            if (found.containsKey(file.getPath())) {
                inherited.add(found.get(file.getPath()));
            } else if (file.getLengthBytes() == 0) {
                try {
                    inherited.add(lookUp(root, file));
                } catch (FileNotFoundException missing) {
                    // Whoever compares the files with the manifest names it.
                }
            }
        }
        return inherited;
    }

    /** Whether {@link #listInherited} has any. The first file usually shows that. */
    public boolean hasInherited(String root, Manifest derived, long maxBytes) throws IOException {
        List<ManifestFile> files = withoutRepairs(root, derived);
        try {
            return !files.isEmpty() && lookUp(root, files.get(0)).lengthBytes() >= 0;
        } catch (IOException missing) {
            return !listInherited(root, derived, maxBytes).isEmpty();
        }
    }

    private List<ManifestFile> withoutRepairs(String root, Manifest derived) throws IOException {
        Set<ByteString> repaired = repairedFiles(derived);
        return derived.getFilesList().stream()
                .filter(file -> file.getRoot().equals(root) && !repaired.contains(file.getDigest()))
                .toList();
    }

    private StoredFile lookUp(String root, ManifestFile file) throws IOException {
        return volume.lookUp(StorePaths.input(root, file), file.getPath());
    }

    /**
     * The files that are to become a dataset. A link that leads nowhere may stand for a whole bank's payments, and
     * may do so at every site alike, so it is refused with an {@link IllegalArgumentException} that names it.
     */
    public List<StoredFile> listDelivered(String root) throws IOException {
        return listDelivered(root, Long.MAX_VALUE);
    }

    public List<StoredFile> listDelivered(String root, long maxBytes) throws IOException {
        return inOrder(volume.listWithoutGaps(StorePaths.checkRoot(root), new FileListLimit(root, maxBytes)));
    }

    /** See {@link Volume#listLengths}. Nothing may be bound or remembered by it. */
    public List<StoredFile> listLengths(String root, long maxBytes) throws IOException {
        return inOrder(volume.listLengths(StorePaths.checkRoot(root), new FileListLimit(root, maxBytes)));
    }

    private static List<StoredFile> inOrder(List<StoredFile> files) {
        StoredFile[] sorted = files.toArray(StoredFile[]::new);
        Arrays.parallelSort(sorted, Comparator.comparing(StoredFile::path));
        return List.of(sorted);
    }

    /** A missing file opens too, and fails when it is read. */
    public InputFile open(String root, ManifestFile file) throws IOException {
        return open(root, file, Optional.empty());
    }

    public InputFile open(String root, ManifestFile file, Optional<ReadAhead> readAhead) throws IOException {
        return new InputFile(volume, key, root, file, readAhead);
    }

    /** The file's bytes from its start, each chunk checked before it is returned. */
    public InputStream stream(String root, ManifestFile file) throws IOException {
        return new InputFileStream(open(root, file));
    }

    /** What sha256sum prints for exactly the bytes that the manifest means. It reads them, and remembers the answer. */
    public ByteString sha256(String root, ManifestFile file) throws IOException {
        MessageDigest sha256 = Hasher.newSha256();
        byte[] chunk = new byte[CHUNK_BYTES];
        try (InputStream in = stream(root, file)) {
            for (int read = in.read(chunk); read >= 0; read = in.read(chunk)) {
                sha256.update(chunk, 0, read);
            }
        } catch (DamagedInputException damaged) {
            throw suspecting(Manifests.rootOf(file, root), file.getPath(), damaged.chunk(), damaged);
        }
        ByteString checksum = ByteString.copyFrom(sha256.digest());
        try {
            Memo.write(
                    volume,
                    key,
                    StorePaths.checksum(file.getDigest()),
                    lengthOf(file).concat(checksum));
        } catch (IOException cannotWrite) {
            // A full disk must not stop a read.
        }
        return checksum;
    }

    /** What {@link #sha256} has returned for any file with this digest and length. */
    public Optional<ByteString> recallSha256(ManifestFile file) throws IOException {
        return Optional.of(Memo.read(volume, key, StorePaths.checksum(file.getDigest())))
                .filter(found -> found.startsWith(lengthOf(file)))
                .map(found -> found.substring(Long.BYTES));
    }

    /** A request may claim too short a length, and the chunks before it would pass their check. */
    private static ByteString lengthOf(ManifestFile file) {
        return ByteString.copyFrom(Longs.toByteArray(file.getLengthBytes()));
    }

    /** Only the file's path and length count. */
    public UnhashedFile openUnhashed(String root, ManifestFile file, ReadAheads speed) throws IOException {
        return openUnhashed(root, file, speed, Optional.empty());
    }

    public UnhashedFile openUnhashed(String root, ManifestFile file, ReadAheads speed, Optional<ReadAhead> readAhead)
            throws IOException {
        return new UnhashedFile(
                volume.openToHash(StorePaths.input(root, file.getPath())), speed, readAhead, key, root, file);
    }

    /** Returns at once. It spares the readers of those files that have no digest their waiting for the disk. */
    @CanIgnoreReturnValue
    public Future<?> settle(String root, List<ManifestFile> files) {
        return volume.settle(FluentIterable.from(files)
                .filter(file -> file.getDigest().equals(UnhashedFile.NO_DIGEST))
                .transform(file -> StorePaths.input(root, file.getPath())));
    }

    /** The same without a sync or a wait for writers, so no digest of what it reads is remembered. Nor does its speed count. */
    public UnhashedFile openToSample(String root, ManifestFile file) throws IOException {
        return new UnhashedFile(
                volume.open(StorePaths.input(root, file.getPath())),
                new ReadAheads(volume),
                Optional.empty(),
                key,
                root,
                file);
    }

    /** The machines whose disks hold most of this range, best first. Empty if that makes no difference. */
    public List<String> hosts(String root, String path, long offsetBytes, long lengthBytes) throws IOException {
        try {
            return volume.hosts(StorePaths.input(root, path), offsetBytes, lengthBytes);
        } catch (FileNotFoundException missing) {
            return List.of();
        }
    }

    /** Hashes a range that starts at a multiple of the chunk size, and ends at one or at the end of the file. */
    public ChunkSums hash(String root, String path, long offsetBytes, long lengthBytes) throws IOException {
        return hashWithStamp(root, path, offsetBytes, lengthBytes, BulkSha256.NONE)
                .sums();
    }

    /** The stamp is that of the file which was really read, once it had been. */
    public record Stamped(ChunkSums sums, Stamp stamp) {}

    public Stamped hashWithStamp(String root, String path, long offsetBytes, long lengthBytes, BulkSha256 bulk)
            throws IOException {
        // The site is about to promise that it holds this file, and whoever delivered it may not have synced.
        return hashWithStamp(root, path, offsetBytes, lengthBytes, bulk, /* syncs= */ offsetBytes == 0);
    }

    /** Hashes and indexes a file. Only its bytes are durable until {@link #syncHashed}, which does the rest for many at once. */
    public HashedWhole hashWhole(String root, String path, long lengthBytes, BulkSha256 bulk) throws IOException {
        Stamped read = hashWithStamp(root, path, 0, lengthBytes, bulk, /* syncs= */ false);
        return new HashedWhole(indexWithoutSync(path, lengthBytes, read.sums()), read.stamp());
    }

    public record HashedWhole(ManifestFile file, Stamp stamp) {}

    /** Makes the files' names and indexes durable. Each folder is synced once. */
    public void syncHashed(String root, List<ManifestFile> files) throws IOException {
        volume.sync(
                files.stream()
                        .filter(file -> file.getLengthBytes() > CHUNK_BYTES)
                        .map(file -> StorePaths.index(file.getDigest()))
                        .toList(),
                files.stream()
                        .map(file -> StorePaths.input(root, file.getPath()))
                        .toList());
    }

    public SumsSpool spool() {
        return new SumsSpool(volume);
    }

    private Stamped hashWithStamp(
            String root, String path, long offsetBytes, long lengthBytes, BulkSha256 bulk, boolean syncs)
            throws IOException {
        checkArgument(offsetBytes % CHUNK_BYTES == 0, "a range cannot start inside a chunk, at %s", offsetBytes);
        ChunkSums sums = new ChunkSums();
        ChunkHasher hasher = new ChunkHasher(key, bulk);
        byte[] chunk = new byte[(int) Math.min(CHUNK_BYTES, lengthBytes)];
        long done = 0;
        try (Volume.Source source = volume.openToHash(StorePaths.input(root, path))) {
            if (syncs) {
                source.sync();
            }
            for (; done < lengthBytes; done += CHUNK_BYTES) {
                int length = (int) Math.min(CHUNK_BYTES, lengthBytes - done);
                if (source.read(offsetBytes + done, chunk, 0, length) != length) {
                    throw new IOException(path + " shrank while it was hashed; try again when its delivery is over");
                }
                hasher.add(chunk, 0, length, sum -> sums.addSum(sum, 0));
            }
            hasher.flush();
            return new Stamped(sums, source.stamp());
        } catch (Volume.UnreadableException badMedium) {
            badMedium.requireLoss();
            throw suspecting(root, path, (offsetBytes + done) / CHUNK_BYTES, badMedium);
        }
    }

    /** Only the client that asked hears of the failure, so it is noted for the site's own checks. */
    private IOException suspecting(String root, String path, long chunk, IOException failure) {
        try {
            if (volume.lengthBytes(StorePaths.input(root, path)) > 0) {
                new HashMemory(volume, key).suspect(root, path, chunk);
            }
        } catch (IOException missingOrCannotWrite) {
            failure.addSuppressed(missingOrCannotWrite);
        }
        return failure;
    }

    /** Stores the index of a file whose ranges were hashed, in order, and returns the file's line in a manifest. */
    public ManifestFile index(String path, long lengthBytes, List<ChunkSums> ranges) throws IOException {
        ChunkSums sums = new ChunkSums();
        ranges.forEach(sums::addAll);
        ManifestFile file = describe(path, lengthBytes, sums);
        ChunkIndex.write(volume, key, file.getDigest(), sums);
        return file;
    }

    /** The same for a disk that maps keep busy. {@link #recallAndSync} makes the index durable. */
    public ManifestFile indexWithoutSync(String path, long lengthBytes, ChunkSums sums) throws IOException {
        ManifestFile file = describe(path, lengthBytes, sums);
        ChunkIndex.writeWithoutSync(volume, key, file.getDigest(), sums);
        return file;
    }

    /**
     * Those of the listed files that need no hashing before the site promises that it holds them, by path. It does the syncs
     * that a preparation left out. A file whose index a power cut has taken meanwhile is not among them.
     */
    public Map<String, ManifestFile> recallAndSync(String root, List<StoredFile> listing) throws IOException {
        Map<String, ManifestFile> known = new HashMap<>(new HashMemory(volume, key).recall(root, listing));
        // A sealed file was synced as it came, and its first reader makes its index.
        if (!volume.canSyncClosedFiles() || Nights.isRoot(root)) {
            return known;
        }
        List<String> indexes = new ArrayList<>();
        for (ManifestFile file : List.copyOf(known.values())) {
            long lastChunk = Manifests.countChunks(file.getLengthBytes()) - 1;
            if (lastChunk <= 0) {
                continue;
            }
            try (ChunkIndex index = new ChunkIndex(volume, key, file.getDigest())) {
                if (index.read(lastChunk, new byte[ChunkSums.BYTES])) {
                    indexes.add(StorePaths.index(file.getDigest()));
                } else {
                    known.remove(file.getPath());
                }
            }
        }
        volume.sync(
                indexes,
                listing.stream()
                        .map(file -> StorePaths.input(root, file.path()))
                        .toList());
        return known;
    }

    private static ManifestFile describe(String path, long lengthBytes, ChunkSums sums) {
        checkArgument(
                sums.size() == Manifests.countChunks(lengthBytes),
                "%s chunks cannot make the %s bytes of %s",
                sums.size(),
                lengthBytes,
                path);
        return ManifestFile.newBuilder()
                .setPath(path)
                .setLengthBytes(lengthBytes)
                .setDigest(sums.fileDigest())
                .build();
    }

    /**
     * Stores an index from a peer's {@link InputFile#chunkDigests}. It has no tags, since those need the chunks
     * themselves; the file is checked by SHA-256 until it is hashed again.
     */
    public void restoreIndex(ManifestFile file, ByteString chunkDigests) throws IOException {
        if (chunkDigests.size() != Manifests.countChunks(file.getLengthBytes()) * Digests.BYTES
                || !Digests.sha256(chunkDigests).equals(file.getDigest())) {
            throw new WrongBytesException("the digests sent for " + file.getPath() + " are not those of its chunks");
        }
        ChunkIndex.write(volume, key, file.getDigest(), ChunkSums.ofDigests(chunkDigests));
    }

    /** The digests of those of the manifest's files that may have repairs. */
    public Set<ByteString> repairedFiles(Manifest manifest) throws IOException {
        Set<ByteString> digests =
                manifest.getFilesList().stream().map(ManifestFile::getDigest).collect(Collectors.toSet());
        Set<ByteString> repaired = new HashSet<>();
        volume.forEachName(StorePaths.REPAIRS, name -> {
            if (StorePaths.isDigest(name) && digests.contains(ByteString.fromHex(name))) {
                repaired.add(ByteString.fromHex(name));
            }
        });
        return repaired;
    }

    /** How much of the file its repairs cover, from this chunk on. One that has been cut short does not count. */
    public long repairedBytes(ManifestFile file, long firstChunk) throws IOException {
        LongAdder bytes = new LongAdder();
        String folder = StorePaths.repairs(file.getDigest());
        volume.forEachName(folder, name -> {
            Long chunk = Longs.tryParse(name);
            if (chunk != null && chunk >= firstChunk && chunk < Manifests.countChunks(file.getLengthBytes())) {
                long whole = Manifests.chunkBytes(file.getLengthBytes(), chunk);
                bytes.add(volume.presentBytes(folder + "/" + name) == whole ? whole : 0);
            }
        });
        return bytes.sum();
    }

    /** Takes one of a manifest's files, for {@link StorePaths#uploadRoot}. It replaces a damaged one. */
    public Upload upload(ByteString manifestDigest, ManifestFile file) throws IOException {
        return new FileUpload(
                StorePaths.input(StorePaths.uploadRoot(manifestDigest), file.getPath()), file, /* replaces= */ true);
    }

    /** Takes an adopted file, which names its root. Whatever has its name already belongs to whoever delivered it, and stays. */
    public Upload restore(ManifestFile file) {
        return new FileUpload(StorePaths.input(file.getRoot(), file.getPath()), file, /* replaces= */ false);
    }

    /** The only input that a site ever deletes: adopted files belong to whoever delivered them. */
    public void deleteUpload(ByteString manifestDigest) throws IOException {
        volume.delete(StorePaths.uploadRoot(manifestDigest));
        volume.delete(StorePaths.hashed(StorePaths.uploadRoot(manifestDigest)));
    }

    /** For a file that no dataset has any more. */
    public void deleteIndexAndRepairs(ByteString fileDigest) throws IOException {
        volume.delete(StorePaths.index(fileDigest));
        volume.delete(StorePaths.repairs(fileDigest));
        volume.delete(StorePaths.checksum(fileDigest));
    }

    private final class FileUpload extends Upload {
        private final String path;
        private final ManifestFile file;
        private final boolean replaces;
        private Optional<Draft> draft = Optional.empty();
        private final ChunkSums sums = new ChunkSums();
        private final byte[] chunk = new byte[CHUNK_BYTES];
        private long writtenBytes;

        FileUpload(String path, ManifestFile file, boolean replaces) {
            this.replaces = replaces;
            this.path = path;
            this.file = file;
        }

        /** Made late, so that a file of one chunk costs no call to the store until {@link #finish}, which many may run at once. */
        private Draft draft() throws IOException {
            if (draft.isEmpty()) {
                draft = Optional.of(new Draft(volume, path));
            }
            return draft.get();
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            if (length > file.getLengthBytes() - writtenBytes) {
                throw mismatch();
            }
            if (file.getLengthBytes() > CHUNK_BYTES) {
                draft().write(bytes, offset, length);
            }
            for (int done = 0; done < length; ) {
                int filled = (int) (writtenBytes % CHUNK_BYTES);
                int step = Math.min(CHUNK_BYTES - filled, length - done);
                System.arraycopy(bytes, offset + done, chunk, filled, step);
                done += step;
                writtenBytes += step;
                if (filled + step == CHUNK_BYTES || writtenBytes == file.getLengthBytes()) {
                    sums.addChunk(key, chunk, 0, filled + step);
                }
            }
        }

        @Override
        public void finish() throws IOException {
            if (writtenBytes != file.getLengthBytes() || !sums.fileDigest().equals(file.getDigest())) {
                throw mismatch();
            }
            // Not every file system replaces a file in one step, so a good copy is left alone.
            if (replaces && isAlreadyThere()) {
                return;
            }
            if (writtenBytes <= CHUNK_BYTES) {
                draft().write(chunk, 0, (int) writtenBytes);
            }
            if (replaces) {
                draft().name(path);
            } else {
                draft().nameIfFree(path);
            }
        }

        private boolean isAlreadyThere() throws IOException {
            try (Volume.Source existing = volume.open(path)) {
                ChunkSums found = new ChunkSums();
                byte[] buffer = new byte[CHUNK_BYTES];
                for (long at = 0; at <= file.getLengthBytes(); at += CHUNK_BYTES) {
                    int length = existing.read(at, buffer, 0, CHUNK_BYTES);
                    if (length > 0) {
                        found.addChunk(key, buffer, 0, length);
                    }
                }
                existing.sync();
                return found.fileDigest().equals(file.getDigest());
            } catch (FileNotFoundException | Volume.UnreadableException lost) {
                return false;
            }
        }

        private WrongBytesException mismatch() {
            return new WrongBytesException(
                    file.getPath() + " does not match the manifest; if it changed during the upload, upload again");
        }

        @Override
        public void close() throws IOException {
            if (draft.isPresent()) {
                draft.get().close();
            }
        }
    }
}
