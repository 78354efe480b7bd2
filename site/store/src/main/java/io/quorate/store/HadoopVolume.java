package io.quorate.store;

import static org.apache.hadoop.fs.CommonConfigurationKeysPublic.IO_FILE_BUFFER_SIZE_DEFAULT;
import static org.apache.hadoop.fs.CommonConfigurationKeysPublic.IO_FILE_BUFFER_SIZE_KEY;

import com.google.common.base.Strings;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.io.Closer;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.ChecksumException;
import org.apache.hadoop.fs.CommonPathCapabilities;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.EtagSource;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.fs.StreamCapabilities;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.BlockMissingException;
import org.apache.hadoop.hdfs.CannotObtainBlockLengthException;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.client.HdfsDataInputStream;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.HdfsLocatedFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.util.functional.FutureIO;
import org.apache.hadoop.util.functional.RemoteIterators;

/** A store on HDFS, an object store, or anything else that Hadoop can open. */
class HadoopVolume implements Volume {
    // As many as HDFS keeps replicas by default; more would only blur the scheduler's preference.
    private static final int MAX_HOSTS = 3;

    /** A scheduler takes the hosts for equals. A writer's own machine has all of a range, and the others only a block of it. */
    private static final double LEAST_SHARE_OF_BEST_HOST = 0.9;

    private final FileSystem fileSystem;
    /** For an {@link ImpatientSource}, if there are replicas to choose from. */
    private final Optional<FileSystem> impatient;

    private final Optional<FileSystem> impatientWithIndexes;

    private final URI base;
    private final BatchedListing batches;
    /** The file system keeps files as replicated blocks, and says what has become of them. */
    private final boolean hasBlocks;

    private final boolean isSaidToSyncOnClose;

    private volatile boolean isFit;
    private volatile Optional<FileSystem> probing = Optional.empty();
    private volatile Optional<DataNodeWatch> dataNodes = Optional.empty();

    HadoopVolume(URI location, Map<String, String> settings) throws IOException {
        Configuration configuration = new Configuration();
        // Closing a file on HDFS waits until the NameNode has heard of its last block, which takes milliseconds.
        // By default it sleeps 400 ms first. Twelve doublings of 5 ms are as patient in all as five of that.
        configuration.setInt("dfs.client.block.write.locateFollowingBlock.initial.delay.ms", 5);
        configuration.setInt("dfs.client.block.write.locateFollowingBlock.retries", 12);
        // Deleting many objects in one request saves requests, by how much was not measured. It is off since some
        // servers refuse it, and nothing is then deleted. Turn it on for Amazon S3. See
        // journal/bugs/s3-deleted-nothing.md.
        configuration.setBoolean("fs.s3a.multiobjectdelete.enable", false);
        // S3A's default stream caches up to 2 GiB of what it has read, however small the heap is. This one keeps
        // nothing.
        configuration.set("fs.s3a.input.stream.type", "classic");
        settings.forEach(configuration::set);
        this.isSaidToSyncOnClose = Boolean.parseBoolean(settings.get(Store.SYNC_ON_CLOSE));
        ShortPages.askForTwoKeysAtLeast(configuration);
        this.base = MountTable.resolve(location, configuration);
        // An instance of its own: Hadoop's shared ones are closed by whoever closes first.
        this.fileSystem = FileSystem.newInstance(base, configuration);
        this.batches = new BatchedListing(fileSystem);
        this.hasBlocks = fileSystem.hasPathCapability(resolve("."), CommonPathCapabilities.FS_LIST_CORRUPT_FILE_BLOCKS);
        this.impatient = impatientClient(configuration, ImpatientSource.PATIENCE_MILLIS);
        this.impatientWithIndexes = impatientClient(configuration, ImpatientSource.INDEX_PATIENCE_MILLIS);
    }

    private Optional<FileSystem> impatientClient(Configuration usual, int patienceMillis) throws IOException {
        return hasBlocks
                ? Optional.of(FileSystem.newInstance(base, ImpatientSource.configure(usual, patienceMillis)))
                : Optional.empty();
    }

    /** Nothing is written or bound before the file system has passed its trial. */
    private void requireFit() throws IOException {
        if (!isFit) {
            OpenFileTrial.run(this);
            isFit = true;
        }
    }

    /** Built from its parts, because {@code new Path(parent, child)} takes a colon in a name for a scheme. */
    private Path resolve(String path) {
        String stored = isEscaped(path) ? UploadedNames.stored(base.getScheme(), path) : path;
        return new Path(base.getScheme(), base.getAuthority(), base.getPath() + "/" + stored);
    }

    /** A client's files may have names that the store does not allow. Delivered files keep the names they have. */
    private static boolean isEscaped(String path) {
        return path.startsWith(StorePaths.UPLOADS + "/");
    }

    @Override
    public Source open(String path) throws IOException {
        Path file = resolve(path);
        return path.startsWith(StorePaths.INDEXES + "/")
                        || path.startsWith(StorePaths.overflowOf(StorePaths.INDEXES) + "/")
                ? openWith(impatientWithIndexes, file, "", () -> open(file, ""))
                : open(file, "");
    }

    private Source open(Path file, String identity) throws IOException {
        return openWith(impatient, file, identity, () -> {
            try {
                return new HadoopSource(
                        fileSystem.open(file), identity, (position, length) -> isLost(file, position, length));
            } catch (CannotObtainBlockLengthException lastBlockLost) {
                return new UnreadableSource(lastBlockLost);
            }
        });
    }

    private boolean isLost(Path file, long position, int length) throws IOException {
        return !(fileSystem instanceof DistributedFileSystem hdfs)
                || new DataNodeProbe(hdfs).isLost(file, position, length);
    }

    /** Tells why no replica gave these bytes. */
    private interface Inquest {
        /** For a store without replicas, and for a reader that has a more patient one behind it. */
        Inquest NONE = (position, length) -> true;

        boolean findsLoss(long position, int length) throws IOException;
    }

    private static Source openWith(
            Optional<FileSystem> client, Path file, String identity, ImpatientSource.Fallback morePatient)
            throws IOException {
        if (client.isEmpty()) {
            return morePatient.open();
        }
        try {
            return new ImpatientSource(new HadoopSource(client.get().open(file), identity, Inquest.NONE), morePatient);
        } catch (FileNotFoundException missing) {
            throw missing;
        } catch (IOException perhapsOnlySlow) {
            // The length of a file that is still being written comes from a DataNode.
            return morePatient.open();
        }
    }

    /** A stream on HDFS looks its blocks up by path again and again, so it is given the inode's path. */
    @Override
    public Source openToHash(String path) throws IOException {
        FileStatus status = fileSystem.getFileStatus(resolve(path));
        // A file in a snapshot has the ID of the current one.
        if (status instanceof HdfsFileStatus file
                && !status.getPath().toString().contains("/.snapshot/")) {
            Path inode = new Path(base.getScheme(), base.getAuthority(), "/.reserved/.inodes/" + file.getFileId());
            try {
                return open(inode, identityOf(status));
            } catch (IOException noPathsOfInodes) {
                // A router has none. The file is then read by name, and not remembered.
            }
        } else if (status instanceof EtagSource) {
            // The stream then fails rather than read an object with another tag.
            return new HadoopSource(
                    FutureIO.awaitFuture(fileSystem
                            .openFile(status.getPath())
                            .withFileStatus(status)
                            .build()),
                    identityOf(status),
                    Inquest.NONE);
        }
        return open(path);
    }

    @Override
    public long lengthBytes(String path) throws IOException {
        return fileSystem.getFileStatus(resolve(path)).getLen();
    }

    @Override
    public String originOf(String path) throws IOException {
        FileStatus status = fileSystem.getFileStatus(resolve(path));
        return identityOf(status) + " " + status.getModificationTime();
    }

    @Override
    public long presentBytes(String path) throws IOException {
        return lookUp(path, path).lengthBytes();
    }

    @Override
    public StoredFile lookUp(String path, String name) throws IOException {
        if (fileSystem.getFileStatus(resolve(path)).isDirectory()) {
            throw new FileNotFoundException(path + " is a folder");
        }
        FileStatus status = entriesOf(resolve(path), hasBlocks).next();
        Optional<Gap> gap = firstGapIn(status, dataNodes);
        long lengthBytes = gap.isPresent() ? gap.get().startBytes() : readableBytes(status, false);
        return new StoredFile(
                name,
                lengthBytes,
                0,
                "",
                isOpen(status),
                gap.filter(Gap::isOnlyOutOfReach).isPresent());
    }

    private record Gap(long startBytes, boolean isOnlyOutOfReach) {}

    private static Optional<Gap> firstGapIn(FileStatus file, Optional<DataNodeWatch> watch) throws IOException {
        OptionalLong lost = HdfsReplicas.firstLostByte(file);
        OptionalLong start = lost.isPresent() ? lost : HdfsReplicas.firstByteOutOfReach(file, watch);
        return start.isPresent() ? Optional.of(new Gap(start.getAsLong(), lost.isEmpty())) : Optional.empty();
    }

    @Override
    public Sink create(String path) throws IOException {
        requireFit();
        return new HadoopSink(createStream(path));
    }

    FSDataOutputStream createStream(String path) throws IOException {
        Path file = resolve(path);
        if (!hasBlocks) {
            return fileSystem.create(file, true);
        }
        // hsync() covers only the block that is being written; SYNC_BLOCK covers those before it.
        return fileSystem.create(
                file,
                FsPermission.getFileDefault(),
                EnumSet.of(CreateFlag.CREATE, CreateFlag.OVERWRITE, CreateFlag.SYNC_BLOCK),
                fileSystem.getConf().getInt(IO_FILE_BUFFER_SIZE_KEY, IO_FILE_BUFFER_SIZE_DEFAULT),
                fileSystem.getDefaultReplication(file),
                fileSystem.getDefaultBlockSize(file),
                /* progress= */ null,
                /* checksumOpt= */ null);
    }

    @Override
    public boolean hasDataNodes() {
        return hasBlocks;
    }

    @Override
    public boolean isSaidToSyncOnClose() {
        return isSaidToSyncOnClose;
    }

    @Override
    public boolean spreadsWrites() {
        return true;
    }

    @Override
    public void move(String from, String to) throws IOException {
        Path target = resolve(to);
        fileSystem.mkdirs(target.getParent());
        if (rename(resolve(from), target)) {
            return;
        }
        // The rename may have taken effect though it failed, and the target is then the only copy.
        if (!fileSystem.exists(resolve(from))) {
            throw new FileNotFoundException(from + " is gone, and may not have become " + to);
        }
        // Several writers may store the same content at once, and somebody may be reading the first one's by now.
        if (!StorePaths.isNamedByContent(to) || !hasSameBytes(resolve(from), target)) {
            if (renameOver(resolve(from), target)) {
                return;
            }
            copy(from, to);
        }
        delete(from);
    }

    private boolean hasSameBytes(Path draft, Path existing) throws IOException {
        try {
            if (fileSystem.getFileStatus(existing).getLen()
                    != fileSystem.getFileStatus(draft).getLen()) {
                return false;
            }
            try (Source wanted = open(draft, "");
                    Source found = open(existing, "")) {
                return wanted.hasSameBytesAs(found);
            }
        } catch (FileNotFoundException | UnreadableException lost) {
            return false;
        }
    }

    /** Renames a file in place of another. False if it must be copied instead. */
    private boolean renameOver(Path from, Path target) throws IOException {
        if (fileSystem instanceof DistributedFileSystem hdfs) {
            try {
                hdfs.rename(from, target, Options.Rename.OVERWRITE);
                return true;
            } catch (RemoteException refused) {
                if (isFullFolder(refused)) {
                    throw refused;
                }
                // HDFS renames nothing between encryption zones, or between a router's clusters.
                return false;
            }
        }
        // In an object store a copy replaces the target at once when it is closed, so the name need never be free.
        return !isObjectStore() && fileSystem.delete(target, false) && rename(from, target);
    }

    final boolean isObjectStore() throws IOException {
        return fileSystem.hasPathCapability(resolve("."), CommonPathCapabilities.ABORTABLE_STREAM);
    }

    /** The class of this exception is not in Hadoop's client, so it arrives by name. */
    static boolean isFullFolder(RemoteException refusal) {
        return "org.apache.hadoop.hdfs.protocol.FSLimitException$MaxDirectoryItemsExceededException"
                .equals(refusal.getClassName());
    }

    private void copy(String from, String to) throws IOException {
        try (InputStream in = fileSystem.open(resolve(from))) {
            Sink out = create(to);
            boolean isWhole = false;
            try {
                in.transferTo(out);
                out.sync();
                isWhole = true;
            } finally {
                if (isWhole) {
                    out.close();
                } else {
                    out.abandon();
                }
            }
        }
    }

    private boolean rename(Path from, Path to) {
        try {
            return fileSystem.rename(from, to);
        } catch (IOException | UnsupportedOperationException refused) {
            // Renaming only saves a copy. If the file system is down, the copy will say so.
            return false;
        }
    }

    @Override
    public List<StoredFile> list(String folder, FileListLimit limit) throws IOException {
        return list(folder, limit, /* isDelivery= */ false, hasBlocks);
    }

    @Override
    public List<StoredFile> listWithoutGaps(String folder, FileListLimit limit) throws IOException {
        requireFit();
        return list(folder, limit, /* isDelivery= */ true, hasBlocks);
    }

    @Override
    public List<StoredFile> listLengths(String folder, FileListLimit limit) throws IOException {
        requireFit();
        return list(folder, limit, /* isDelivery= */ true, /* withBlocks= */ false);
    }

    private List<StoredFile> list(String folder, FileListLimit limit, boolean isDelivery, boolean withBlocks)
            throws IOException {
        boolean hasForeignKeys = isDelivery && !isEscaped(folder + "/") && !hasBlocks;
        if (hasForeignKeys) {
            new UnfitKeys(fileSystem, resolve(folder)).refuse(limit.anew());
        }
        List<StoredFile> found = new ArrayList<>();
        try {
            if (isFolder(resolve(folder))) {
                // Folders may lie deeper than a thread's stack would let this recurse.
                Deque<Subfolder> unlisted = new ArrayDeque<>(List.of(new Subfolder(resolve(folder), "")));
                while (!unlisted.isEmpty()) {
                    Path next = unlisted.element().path();
                    try {
                        listNext(unlisted, isEscaped(folder + "/"), isDelivery, withBlocks, limit, found);
                    } catch (FileNotFoundException missing) {
                        // The other folders are still there.
                        if (isDelivery && !new ShortPages(fileSystem).hasOnlyItsMarker(next)) {
                            throw missing;
                        }
                    }
                }
                if (hasForeignKeys) {
                    new UnreachableObjects(fileSystem, resolve(folder))
                            .refuse(found.stream().map(StoredFile::path).collect(Collectors.toSet()));
                }
            }
        } catch (FileNotFoundException vanished) {
            // A delivery that changed halfway through the listing must not pass for the files before that point.
            if (isDelivery && !found.isEmpty()) {
                throw vanished;
            }
        }
        return found;
    }

    private boolean isFolder(Path path) throws IOException {
        try {
            return fileSystem.getFileStatus(path).isDirectory();
        } catch (FileNotFoundException missing) {
            return isObjectStore() && new ShortPages(fileSystem).hasEntries(path);
        }
    }

    /** @param prefix is put before its names, to make them relative to the top of the listing */
    private record Subfolder(Path path, String prefix) {}

    private void listNext(
            Deque<Subfolder> unlisted,
            boolean escaped,
            boolean isDelivery,
            boolean withBlocks,
            FileListLimit limit,
            List<StoredFile> found)
            throws IOException {
        Subfolder next = unlisted.pop();
        Path folder = next.path();
        boolean isInput = StorePaths.RESERVED.stream().noneMatch(own -> isUnder(folder, resolve(own)));
        Optional<DataNodeWatch> watch = isInput ? dataNodes : Optional.empty();
        RemoteIterator<? extends FileStatus> entries = entriesOf(folder, withBlocks);
        for (Deque<FileStatus> page = new ArrayDeque<>();
                !page.isEmpty() || page.addAll(HdfsReplicas.nextPage(entries, watch)); ) {
            FileStatus status = page.remove();
            if (status.getPath().depth() <= folder.depth()) {
                // An object store's key with ".." in it, which leads back up.
                continue;
            }
            String path = next.prefix() + status.getPath().getName();
            if (status.isDirectory()) {
                limit.addFolder();
                unlisted.push(new Subfolder(status.getPath(), path + "/"));
            } else {
                String name = escaped ? UploadedNames.original(path) : path;
                limit.addFile(name.length());
                found.add(describe(status, name, isInput, isDelivery));
            }
        }
    }

    private StoredFile describe(FileStatus status, String name, boolean isInput, boolean isDelivery)
            throws IOException {
        Optional<Gap> gap = firstGapIn(status, isInput ? dataNodes : Optional.empty());
        if (isDelivery && gap.isPresent()) {
            // Its digest may be remembered, so the site could otherwise sign for it without a read.
            throw new IOException("no DataNode serves byte " + gap.get().startBytes() + " of " + status.getPath()
                    + "; bring its DataNodes back, or deliver it again");
        }
        // The site's own files are open only while it writes them, and then nobody asks for their length.
        long lengthBytes = gap.isPresent()
                ? gap.get().startBytes()
                : isInput ? readableBytes(status, isDelivery) : status.getLen();
        return new StoredFile(
                name,
                lengthBytes,
                status.getModificationTime(),
                stampOf(status).text(),
                isOpen(status),
                gap.filter(Gap::isOnlyOutOfReach).isPresent());
    }

    @Override
    public ListMultimap<String, StoredFile> listTogether(List<String> folders) throws IOException {
        ListMultimap<String, StoredFile> found = ArrayListMultimap.create();
        Map<Path, String> byPath = Maps.uniqueIndex(Set.copyOf(folders), this::resolve);
        ListMultimap<Path, FileStatus> files = batches.filesIn(List.copyOf(byPath.keySet()));
        RemoteIterator<FileStatus> all = RemoteIterators.remoteIteratorFromIterable(files.values());
        while (all.hasNext()) {
            var unused = HdfsReplicas.nextPage(all, dataNodes);
        }
        for (Map.Entry<Path, FileStatus> file : files.entries()) {
            String name = file.getValue().getPath().getName();
            found.put(
                    byPath.get(file.getKey()),
                    describe(file.getValue(), name, /* isInput= */ true, /* isDelivery= */ false));
        }
        return found;
    }

    private static boolean isUnder(Path path, Path folder) {
        return (path.toUri().getPath() + "/").startsWith(folder.toUri().getPath() + "/");
    }

    /** Until its writer closes a file, the NameNode lists a length that may be up to a block short, at every site alike. */
    private long readableBytes(FileStatus status, boolean isDelivery) throws IOException {
        if (isOpen(status)) {
            try (FSDataInputStream in = fileSystem.open(status.getPath())) {
                return in instanceof HdfsDataInputStream hdfs ? hdfs.getVisibleLength() : status.getLen();
            } catch (IOException unreadable) {
                // To a check of a bound dataset this file is at worst short, and it may be no part of the dataset.
                if (isDelivery) {
                    throw unreadable;
                }
                if (unreadable instanceof CannotObtainBlockLengthException) {
                    // The NameNode still lists what was flushed, but not even the earlier blocks can be read.
                    return 0;
                }
            }
        }
        return status.getLen();
    }

    private static boolean isOpen(FileStatus status) {
        return status instanceof HdfsLocatedFileStatus file
                && file.getLocatedBlocks() != null
                && file.getLocatedBlocks().isUnderConstruction();
    }

    private RemoteIterator<? extends FileStatus> entriesOf(Path folder, boolean withBlocks) throws IOException {
        return withBlocks ? fileSystem.listLocatedStatus(folder) : fileSystem.listStatusIterator(folder);
    }

    /**
     * A delivery may keep the sender's time of modification, so that alone is no stamp. HDFS changes a file only at
     * its end, which gives the last block a new ID or generation. An object's tag changes with its bytes.
     */
    private static Stamp stampOf(FileStatus status) {
        String modified = Long.toString(status.getModificationTime());
        if (status instanceof HdfsLocatedFileStatus file && file.getLocatedBlocks() != null) {
            LocatedBlock last = file.getLocatedBlocks().getLastLocatedBlock();
            // As on a local disk, the stamp changes with who may read the file.
            String access = " "
                    + Integer.toHexString(
                            Objects.hash(file.getOwner(), file.getGroup(), String.valueOf(file.getPermission())));
            return new Stamp(identityOf(status), modified + (last == null ? "" : " " + last.getBlock()) + access);
        }
        return new Stamp(status instanceof EtagSource ? identityOf(status) : "", modified);
    }

    private static String identityOf(FileStatus status) {
        if (status instanceof HdfsFileStatus file) {
            return Long.toString(file.getFileId());
        }
        // Some stores quote a tag in one kind of answer, and not in another.
        return status instanceof EtagSource tagged
                ? Strings.nullToEmpty(tagged.getEtag()).replaceAll("[\" ]", "")
                : "";
    }

    @Override
    public void forEachName(String folder, NameAction action) throws IOException {
        RemoteIterator<FileStatus> entries;
        try {
            entries = fileSystem.listStatusIterator(resolve(folder));
            // An object store may find out only now that there is no such folder.
            if (!entries.hasNext()) {
                return;
            }
        } catch (FileNotFoundException none) {
            return;
        }
        while (entries.hasNext()) {
            action.accept(entries.next().getPath().getName());
        }
    }

    @Override
    public long modifiedEpochMillis(String path) throws IOException {
        return fileSystem.getFileStatus(resolve(path)).getModificationTime();
    }

    @Override
    public void delete(String path) throws IOException {
        fileSystem.delete(resolve(path), true);
        if (isObjectStore()) {
            new ShortPages(fileSystem).deleteWhatIsLeft(resolve(path));
        }
    }

    @Override
    public List<String> hosts(String path, long offsetBytes, long lengthBytes) throws IOException {
        Map<String, Long> bytesAt = new TreeMap<>();
        for (BlockLocation block : fileSystem.getFileBlockLocations(resolve(path), offsetBytes, lengthBytes)) {
            long shared = Math.min(block.getOffset() + block.getLength(), offsetBytes + lengthBytes)
                    - Math.max(block.getOffset(), offsetBytes);
            for (String host : block.getHosts()) {
                bytesAt.merge(host, shared, Long::sum);
            }
        }
        long most = bytesAt.values().stream().mapToLong(Long::longValue).max().orElse(0);
        return bytesAt.entrySet().stream()
                .filter(host -> host.getValue() >= LEAST_SHARE_OF_BEST_HOST * most)
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(MAX_HOSTS)
                .map(Map.Entry::getKey)
                .toList();
    }

    @Override
    public SortedSet<String> foldersOnOneDisk(String folder) throws IOException {
        return hasBlocks ? HdfsReplicas.foldersOnOneDisk(fileSystem, resolve(folder), dataNodes) : new TreeSet<>();
    }

    @Override
    public synchronized Optional<DataNodeWatch> watchDataNodes() throws IOException {
        if (probing.isEmpty() && fileSystem instanceof DistributedFileSystem) {
            probing = impatientClient(fileSystem.getConf(), DataNodeProbe.PATIENCE_MILLIS);
            dataNodes = probing.map(client -> new DataNodeWatch(new DataNodeProbe((DistributedFileSystem) client)));
        }
        return dataNodes;
    }

    @Override
    public List<URI> dataNodePages(String path) throws IOException {
        try (InputStream in = fileSystem.open(resolve(path))) {
            return in instanceof HdfsDataInputStream file ? HdfsReplicas.pagesOfHolders(file) : List.of();
        }
    }

    @Override
    public boolean lacksABlock(String path) throws IOException {
        return hasBlocks && HdfsReplicas.lacksABlock(fileSystem, resolve(path));
    }

    @Override
    public String toString() {
        return base.toString();
    }

    @Override
    public void close() throws IOException {
        try (Closer clients = Closer.create()) {
            clients.register(fileSystem);
            impatient.ifPresent(clients::register);
            probing.ifPresent(clients::register);
            impatientWithIndexes.ifPresent(clients::register);
        }
    }

    /** An open file whose last block no DataNode serves. It fails as a closed one would: when it is read, and as damage. */
    private record UnreadableSource(IOException cause) implements Source {
        @Override
        public int read(long position, byte[] buffer, int offset, int length) throws IOException {
            throw new UnreadableException(cause);
        }

        @Override
        public void sync() {}

        @Override
        public void close() {}
    }

    private static final class HadoopSource implements Source {
        /**
         * A DataNode sends a stream megabytes more than was asked for, which a sample of small windows would throw away.
         * A positioned read gets only its own bytes, but is a new request. So a reader streams once it has read so much in a row.
         */
        private static final long STREAM_AFTER_BYTES = 256 * 1024;

        private final FSDataInputStream in;
        private final String identity;
        private final Inquest inquest;
        private long runStart;
        private long runEnd;
        private boolean hasReplicas;

        HadoopSource(FSDataInputStream in, String identity, Inquest inquest) {
            this.inquest = inquest;
            this.in = in;
            this.identity = identity;
        }

        @Override
        public Stamp stamp() {
            return new Stamp(identity, "");
        }

        @Override
        public int read(long position, byte[] buffer, int offset, int length) throws IOException {
            runStart = position == runEnd ? runStart : position;
            runEnd = position + length;
            try {
                if (!hasReplicas && in instanceof HdfsDataInputStream hdfs) {
                    HdfsReplicas.requireAnyReplica(hdfs);
                    hasReplicas = true;
                }
                return in instanceof HdfsDataInputStream && position - runStart < STREAM_AFTER_BYTES
                        ? readPositioned(position, buffer, offset, length)
                        : readStream(position, buffer, offset, length);
            } catch (ChecksumException mediumFailed) {
                throw new UnreadableException(mediumFailed);
            } catch (BlockMissingException noReplicaServed) {
                throw new UnreadableException(
                        inquest.findsLoss(position, length)
                                ? noReplicaServed
                                : new OutOfReachException("no DataNode answers for byte " + position + " of "
                                        + noReplicaServed.getFile()));
            }
        }

        private int readPositioned(long position, byte[] buffer, int offset, int length) throws IOException {
            int done = 0;
            while (done < length) {
                int count = in.read(position + done, buffer, offset + done, length - done);
                if (count <= 0) {
                    break;
                }
                done += count;
            }
            return done;
        }

        private int readStream(long position, byte[] buffer, int offset, int length) throws IOException {
            try {
                if (in.getPos() != position) {
                    in.seek(position);
                }
            } catch (EOFException pastTheEnd) {
                return 0;
            }
            return in.readNBytes(buffer, offset, length);
        }

        /** Hadoop offers no way; a file that its writer closed is as durable as the file system makes it. */
        @Override
        public void sync() {}

        @Override
        public void close() throws IOException {
            in.close();
        }
    }

    private static final class HadoopSink extends Sink {
        private final FSDataOutputStream out;

        HadoopSink(FSDataOutputStream out) {
            this.out = out;
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            out.write(bytes, offset, length);
        }

        /** Object stores have no sync: there, closing is what makes a file durable. */
        @Override
        void sync() throws IOException {
            if (out.hasCapability(StreamCapabilities.HSYNC)) {
                out.hsync();
            }
        }

        /** Closing would send an object store the rest, and give it the name. */
        @Override
        void abandon() throws IOException {
            if (out.hasCapability(StreamCapabilities.ABORTABLE_STREAM)) {
                out.abort();
            } else {
                close();
            }
        }

        @Override
        public void close() throws IOException {
            out.close();
        }
    }
}
