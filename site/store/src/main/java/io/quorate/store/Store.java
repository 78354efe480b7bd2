package io.quorate.store;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;

/**
 * A site's files. Any number of threads and processes may use one store at once. Nothing that is
 * read from it is believed without its digest, and nothing is called saved before it is synced.
 */
public final class Store implements Closeable {
    /** Has a DataNode sync the blocks of writers that do not ask for it. */
    public static final String SYNC_ON_CLOSE = "dfs.datanode.synconclose";

    private final Volume volume;
    private final StoreKey key;
    private final ReadAheads readAheads;
    private final Canary canary;
    private final Outputs outputs;
    private final HeldFiles heldFiles;
    private final Optional<User> user;

    private record User(ByteString federationId, String site) {}

    Store(Volume volume, StoreKey key) {
        this(volume, key, new HeldFiles(volume), Optional.empty());
    }

    private Store(Volume volume, StoreKey key, HeldFiles heldFiles, Optional<User> user) {
        this.heldFiles = heldFiles;
        this.user = user;
        this.volume = volume;
        this.key = key;
        this.readAheads = new ReadAheads(volume);
        this.canary = new Canary(volume);
        this.outputs = new Outputs(volume);
    }

    /**
     * Opens a store, which need not exist yet.
     *
     * @param location a Hadoop FileSystem's URI, or a local path
     * @param hadoopSettings laid over Hadoop's defaults; a local store needs none
     * @param key the same in all processes of the site; with another, every file is hashed again when it is read
     */
    public static Store open(String location, Map<String, String> hadoopSettings, StoreKey key) throws IOException {
        return on(openVolume(location, hadoopSettings), key);
    }

    static Store on(Volume stored, StoreKey key) {
        HeldFiles held = new HeldFiles(stored);
        return new Store(DeliveredNights.over(stored, held), key, held, Optional.empty());
    }

    private static Volume openVolume(String location, Map<String, String> hadoopSettings) throws IOException {
        if (!location.matches("[A-Za-z][A-Za-z0-9+.-]*:/.*")) {
            return new LocalVolume(Path.of(location));
        }
        URI uri = URI.create(location.replace(" ", "%20"));
        return uri.getScheme().equals("file")
                ? new LocalVolume(Path.of(uri.getPath()))
                : new OverflowingVolume(uri, hadoopSettings);
    }

    public Blobs blobs() {
        return new Blobs(volume);
    }

    public Inputs inputs() {
        return new Inputs(volume, key);
    }

    public SealLedger seals() {
        return new SealLedger(volume);
    }

    public HeldFiles heldFiles() {
        return heldFiles;
    }

    public SealedParts sealedParts() {
        return new SealedParts(volume);
    }

    public ReadAheads readAheads() {
        return readAheads;
    }

    public HashMemory hashMemory() {
        return new HashMemory(volume, key);
    }

    public Leftovers leftovers() {
        return new Leftovers(volume, key);
    }

    public Outputs outputs() {
        return outputs;
    }

    public DecisionFiles decisions() {
        return new DecisionFiles(volume);
    }

    /** Only a coordinator uses it. */
    public Canary canary() {
        return canary;
    }

    public StoreOwner owner() {
        return new StoreOwner(volume);
    }

    /** Takes this one's place, and knows whose the store should be. */
    public Store usedBy(ByteString federationId, String site) {
        return new Store(volume, key, heldFiles, Optional.of(new User(federationId, site)));
    }

    /** Takes this one's place, and adds no file while the store is another site's. That costs two listings for each file. */
    public Store writtenOnlyIfOwnedBy(ByteString federationId, String site) {
        return new Store(OwnedVolume.of(volume, federationId, site), key, heldFiles, Optional.empty());
    }

    /** Throws if the store is {@linkplain #usedBy used by} one site and belongs to another. That can change at any moment. */
    public void requireOwn() throws IOException {
        if (user.isPresent()) {
            owner().require(user.get().federationId(), user.get().site());
        }
    }

    /** Whether a site has kept decisions, output, code or uploads here. */
    public boolean isUsed() throws IOException {
        for (String folder : List.of(StorePaths.REGISTER, StorePaths.BLOBS, StorePaths.UPLOADS)) {
            if (!volume.namesIn(folder).isEmpty()) {
                return true;
            }
        }
        return !outputs().jobs().isEmpty();
    }

    /** What a local store's disk has left. Other stores have quotas of their own, and count as unbounded. */
    public long freeBytes() throws IOException {
        return volume.freeBytes();
    }

    /** Throws unless a file can be written, synced, renamed, read back and deleted, and a job's folder made. */
    public void probe() throws IOException {
        requireOwn();
        ByteString bytes = ByteString.copyFromUtf8(UUID.randomUUID().toString());
        // It goes where a task's part goes, under a name that no job can have.
        String path = StorePaths.OUTPUTS + "/.probe-" + bytes.toStringUtf8();
        Draft.write(volume, path, bytes.toByteArray());
        ByteString found = volume.read(path, 0, bytes.size());
        volume.delete(path);
        if (!found.equals(bytes)) {
            throw new IOException("a file did not read back as it was written");
        }
        volume.probeFolder(path);
    }

    /**
     * From now on a replica of input or output counts only while its DataNode serves. The caller keeps the watch up to
     * date, so only a coordinator asks for it. Empty unless the store is an HDFS.
     */
    public Optional<DataNodeWatch> watchDataNodes() throws IOException {
        return volume.watchDataNodes();
    }

    public boolean hasDataNodes() {
        return volume.hasDataNodes();
    }

    /** Whether the settings that the store was opened with say that all DataNodes have {@link #SYNC_ON_CLOSE}. */
    public boolean isSaidToSyncOnClose() {
        return volume.isSaidToSyncOnClose();
    }

    public UnsyncedMark unsyncedMark() {
        return new UnsyncedMark(volume);
    }

    /** The web pages of the DataNodes that listings have named, less the silent ones. Before any listing, those of a few. */
    public List<URI> dataNodePages() throws IOException {
        List<URI> listed = watchDataNodes().map(DataNodeWatch::pages).orElse(List.of());
        return listed.isEmpty() ? someDataNodePages() : listed;
    }

    /** The web pages of a few DataNodes: those that take a trial file. None unless the store is an HDFS. */
    public List<URI> someDataNodePages() throws IOException {
        String path = StorePaths.OUTPUTS + "/.probe-" + UUID.randomUUID();
        Draft.write(volume, path, new byte[1]);
        try {
            return volume.dataNodePages(path);
        } finally {
            volume.delete(path);
        }
    }

    /** For an idle machine that is new. It does nothing unless the store is an HDFS. */
    public void rehearseReading(BooleanSupplier mustGiveWay) throws IOException {
        if (volume.hasDataNodes()) {
            ReadingDrill.run(volume, mustGiveWay);
        }
    }

    /** Deletes the half-written files that crashed writers left. */
    public void deleteAbandonedDrafts() throws IOException {
        requireOwn();
        new AbandonedDrafts(volume).delete();
    }

    @Override
    public void close() throws IOException {
        volume.close();
    }
}
