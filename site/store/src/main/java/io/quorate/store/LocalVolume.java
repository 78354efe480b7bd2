package io.quorate.store;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;

/**
 * A {@code file://} store. Hadoop's own local file system will not do: it cannot sync a folder, it
 * leaves {@code .crc} files, and it starts a process to set each new file's permissions.
 */
final class LocalVolume implements Volume {
    // The JDK copies through a native buffer as large as the call; this much stays in the L2 cache.
    private static final int STEP_BYTES = 256 * 1024;

    private final Path base;
    private final Fence fence;
    private final LocalStamps stamps = new LocalStamps();
    private final SettledFiles settled = new SettledFiles(this::settle);
    private final LocalSyncs syncs;

    LocalVolume(Path base) {
        this.base = base.toAbsolutePath().normalize();
        this.fence = new Fence(this.base);
        this.syncs = new LocalSyncs(this.base, fence);
    }

    @Override
    public LocalSource open(String path) throws IOException {
        Path file = base.resolve(path);
        if (!Files.isRegularFile(file)) {
            throw new FileNotFoundException(file + " is missing");
        }
        try {
            return new LocalSource(file, fence.open(file));
        } catch (NoSuchFileException justDeleted) {
            throw new FileNotFoundException(file + " is missing");
        }
    }

    @Override
    public Source openToHash(String path) throws IOException {
        LocalSource source = open(path);
        try {
            LocalStamps.Look look = stamps.lookAt(source.file);
            if (settled.contains(path, source.ofOpenFile(look.stamp()))) {
                source.awaitedWrites = true;
                source.isSynced = true;
                return source;
            }
            look.awaitNextTick();
            source.awaitedWrites =
                    look.stamp().isTrusted() && LocalStamps.awaitWriteInProgress(fence, source.file, source.fileKey);
            // A page that is dirty in a memory map can be written again without a trace, until it is synced.
            source.channel.force(false);
            return source;
        } catch (IOException | RuntimeException e) {
            source.close();
            throw e;
        }
    }

    @Override
    public Future<?> settle(Iterable<String> paths) {
        return settled.add(paths);
    }

    /** The stamp that the file had from before the waiting until after the sync, if that is trusted. */
    private Optional<Stamp> settle(String path) throws IOException {
        Stamp before = stamps.of(base.resolve(path));
        if (!before.isTrusted()) {
            return Optional.empty();
        }
        try (Source source = openToHash(path)) {
            source.sync();
            return Optional.of(before).filter(source.stamp()::equals);
        }
    }

    @Override
    public long lengthBytes(String path) throws IOException {
        return fence.attributes(base.resolve(path)).size();
    }

    @Override
    public String originOf(String path) throws IOException {
        try (Source source = open(path)) {
            return source.stamp().version();
        }
    }

    @Override
    public Sink create(String path) throws IOException {
        return new LocalSink(fence.create(base.resolve(path)));
    }

    @Override
    public void move(String from, String to) throws IOException {
        moveWithoutSync(from, to);
        syncs.foldersAbove(base.resolve(to));
    }

    @Override
    public void moveWithoutSync(String from, String to) throws IOException {
        fence.move(base.resolve(from), base.resolve(to));
    }

    @Override
    public void syncNamesIn(String folder) throws IOException {
        LocalSyncs.syncFolder(base.resolve(folder));
        syncs.foldersAbove(base.resolve(folder));
    }

    @Override
    public boolean canSyncClosedFiles() {
        return true;
    }

    @Override
    public void sync(List<String> files, List<String> others) throws IOException {
        syncs.all(
                files.stream().map(base::resolve).toList(),
                others.stream().map(base::resolve).toList());
    }

    @Override
    public List<StoredFile> list(String folder, FileListLimit limit) throws IOException {
        return list(folder, limit, (unusedPath, unusedFlaw) -> {});
    }

    @Override
    public List<StoredFile> listWithoutGaps(String folder, FileListLimit limit) throws IOException {
        return list(folder, limit, (path, flaw) -> {
            throw new IllegalArgumentException(base.relativize(path) + " " + flaw);
        });
    }

    private List<StoredFile> list(String folder, FileListLimit limit, BiConsumer<Path, String> skipped)
            throws IOException {
        return new LocalListing(fence, stamps, base.resolve(folder), limit, skipped).files();
    }

    @Override
    @SuppressWarnings("StreamResourceLeak") // The second try closes it.
    public void forEachName(String folder, NameAction action) throws IOException {
        DirectoryStream<Path> entries;
        try {
            entries = Files.newDirectoryStream(base.resolve(folder));
        } catch (NoSuchFileException none) {
            return;
        }
        try (entries) {
            for (Path entry : entries) {
                action.accept(entry.getFileName().toString());
            }
        } catch (DirectoryIteratorException e) {
            throw e.getCause();
        }
    }

    @Override
    public long modifiedEpochMillis(String path) throws IOException {
        try {
            return fence.attributes(base.resolve(path)).lastModifiedTime().toMillis();
        } catch (NoSuchFileException missing) {
            throw new FileNotFoundException(base.resolve(path) + " is missing");
        }
    }

    @Override
    public void delete(String path) throws IOException {
        fence.delete(base.resolve(path));
    }

    /** A folder is made in the store's top, which may be closed to this user, or on another disk. */
    @Override
    public void probeFolder(String path) throws IOException {
        try {
            create(path + "/file").close();
        } finally {
            delete(path);
        }
    }

    @Override
    public long freeBytes() throws IOException {
        return (Files.exists(base) ? base : Files.createDirectories(base))
                .toFile()
                .getUsableSpace();
    }

    @Override
    public List<String> hosts(String path, long offsetBytes, long lengthBytes) {
        return List.of();
    }

    @Override
    public void close() {}

    final class LocalSource implements Source {
        private final Path file;
        private final FileChannel channel;
        private final Object fileKey;
        private boolean awaitedWrites;
        private boolean isSynced;

        LocalSource(Path file, Fence.Opened opened) {
            this.file = file;
            this.channel = opened.channel();
            this.fileKey = opened.fileKey();
        }

        @Override
        public Stamp stamp() {
            Stamp found = ofOpenFile(stamps.of(file));
            return awaitedWrites ? found : new Stamp("", found.version());
        }

        private Stamp ofOpenFile(Stamp named) {
            return new Stamp(named.isTrusted() ? LocalStamps.identityOf(fileKey) : "", named.version());
        }

        @Override
        public int read(long position, byte[] buffer, int offset, int length) throws IOException {
            int done = 0;
            try {
                while (done < length) {
                    int step = Math.min(STEP_BYTES, length - done);
                    int read = channel.read(ByteBuffer.wrap(buffer, offset + done, step), position + done);
                    if (read < 0) {
                        break;
                    }
                    done += read;
                }
            } catch (ClosedChannelException interrupted) {
                throw interrupted;
            } catch (IOException mediumFailed) {
                throw new UnreadableException(mediumFailed);
            }
            return done;
        }

        @Override
        public void sync() throws IOException {
            if (!isSynced) {
                channel.force(true);
                syncs.namesOf(file);
            }
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }

    private static final class LocalSink extends Sink {
        private final FileChannel channel;

        LocalSink(FileChannel channel) {
            this.channel = channel;
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            for (int done = 0; done < length; ) {
                done += channel.write(ByteBuffer.wrap(bytes, offset + done, Math.min(STEP_BYTES, length - done)));
            }
        }

        @Override
        void sync() throws IOException {
            channel.force(true);
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }
}
