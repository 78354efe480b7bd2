package io.quorate.store;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.util.concurrent.Futures;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Manifests;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.Future;

/** The little that a store needs of a file system. Paths obey {@link StorePaths}. Thread-safe. */
interface Volume extends Closeable {
    /** Throws {@link java.io.FileNotFoundException} if there is no such file. */
    Source open(String path) throws IOException;

    /**
     * Opens a file whose digest is not known. Every byte comes from the one file that {@link Source#stamp} identifies,
     * whatever is renamed meanwhile, and any later write to that file changes its version. Its bytes are synced, but not its name.
     */
    default Source openToHash(String path) throws IOException {
        return open(path);
    }

    /** Returns at once. Meanwhile it may do the waiting of {@link #openToHash} and {@link Source#sync} for these files. */
    default Future<?> settle(Iterable<String> paths) {
        return Futures.immediateVoidFuture();
    }

    long lengthBytes(String path) throws IOException;

    /** What tells this file from a copy of it. Unlike a {@link Stamp}'s identity, it outlasts a restart of the machine. */
    String originOf(String path) throws IOException;

    /** The length that {@link #list} gives this file. Fails for anything but a file. */
    default long presentBytes(String path) throws IOException {
        open(path).close();
        return lengthBytes(path);
    }

    /** As {@link #list} would show it under this name, but without a time or a stamp. */
    default StoredFile lookUp(String path, String name) throws IOException {
        return new StoredFile(name, presentBytes(path), 0, "");
    }

    /** Shorter than asked at the end of the file. */
    default ByteString read(String path, long position, int length) throws IOException {
        byte[] bytes = new byte[length];
        try (Source source = open(path)) {
            return ByteString.copyFrom(bytes, 0, source.read(position, bytes, 0, length));
        }
    }

    Sink create(String path) throws IOException;

    /**
     * Gives a synced file another name, durably, replacing whatever has that name. This need not be
     * atomic: whoever reads a file checks it against a digest.
     */
    void move(String from, String to) throws IOException;

    /** Whether two writes may go to different servers, so that one can pass while the other hangs. */
    default boolean spreadsWrites() {
        return false;
    }

    /** Whether {@link #sync} can make a file durable after it was closed. HDFS can sync only a file that is being written. */
    default boolean canSyncClosedFiles() {
        return false;
    }

    /** Makes durable the bytes and names of the first files, and the names of the others. A missing file is passed over. */
    default void sync(List<String> files, List<String> others) throws IOException {}

    /** As {@link #move}, but a power cut may undo it. */
    default void moveWithoutSync(String from, String to) throws IOException {
        move(from, to);
    }

    /** Makes durable the names that are in the folder now, and the folder's own. Only a local disk needs that. */
    default void syncNamesIn(String folder) throws IOException {}

    /**
     * Every file at any depth, by its path relative to the folder, in no order. Empty if there is no folder. A file of which
     * the file system knows that a part is gone or out of reach is listed as if it ended there.
     *
     * <p>This is for a folder that is known to be small, such as one job's output. Should it be huge, this throws
     * {@link TooManyFilesException} rather than exhaust the heap.
     */
    default List<StoredFile> list(String folder) throws IOException {
        return list(folder, new FileListLimit(folder, FileListLimit.SMALL_FOLDER_BYTES));
    }

    List<StoredFile> list(String folder, FileListLimit limit) throws IOException;

    /** As {@link #list}, but refuses a folder that holds what a listing passes over, such as a link that is broken or leaves the store. */
    default List<StoredFile> listWithoutGaps(String folder, FileListLimit limit) throws IOException {
        return list(folder, limit);
    }

    /**
     * As {@link #listWithoutGaps}, but only paths and lengths count, and an open file may seem short. HDFS gives that four times
     * as fast, since it need not say where the blocks lie.
     */
    default List<StoredFile> listLengths(String folder, FileListLimit limit) throws IOException {
        return listWithoutGaps(folder, limit);
    }

    /**
     * By folder, the files directly in some small folders of input, if the file system can list them in one call. It may leave out
     * any file or folder, so it can show only that something is there.
     */
    default ListMultimap<String, StoredFile> listTogether(List<String> folders) throws IOException {
        return ImmutableListMultimap.of();
    }

    /** The names directly in the folder, in no order, without a look below them. Empty if there is no folder. */
    default List<String> namesIn(String folder) throws IOException {
        List<String> names = new ArrayList<>();
        forEachName(folder, names::add);
        return names;
    }

    /** As {@link #namesIn}, for a folder whose names may not fit the heap. The action may delete what it is given. */
    void forEachName(String folder, NameAction action) throws IOException;

    interface NameAction {
        void accept(String name) throws IOException;
    }

    /** By the store's clock. Throws {@link java.io.FileNotFoundException} if there is no such file. */
    long modifiedEpochMillis(String path) throws IOException;

    /** Unbounded for a file system that has quotas of its own. */
    default long freeBytes() throws IOException {
        return Long.MAX_VALUE;
    }

    /** Makes this folder and removes it, where that takes more than a new file beside it does. */
    default void probeFolder(String path) throws IOException {}

    /** Removes a file or a whole folder, if there is one. */
    void delete(String path) throws IOException;

    /** The machines whose disks hold most of this range, best first. Empty if no machine is better than another. */
    List<String> hosts(String path, long offsetBytes, long lengthBytes) throws IOException;

    /** The names of the folders, this one or below, with a file that is meant to have several replicas and has one, or whose only replica is out of reach. */
    default SortedSet<String> foldersOnOneDisk(String folder) throws IOException {
        return new TreeSet<>();
    }

    /** Whether it is an HDFS, or leads to one. */
    default boolean hasDataNodes() {
        return false;
    }

    /** See {@link Store#isSaidToSyncOnClose}. */
    default boolean isSaidToSyncOnClose() {
        return false;
    }

    /** See {@link Store#watchDataNodes}. */
    default Optional<DataNodeWatch> watchDataNodes() throws IOException {
        return Optional.empty();
    }

    /** The web pages of the DataNodes that hold the file's first block. */
    default List<URI> dataNodePages(String path) throws IOException {
        return List.of();
    }

    /** Whether the file system knows, without a read, that some of the file is gone. */
    default boolean lacksABlock(String path) throws IOException {
        return false;
    }

    /**
     * Passes on, stretch by stretch, the joined SHA-256s that were stored with the file's chunks. They are only a claim, and there
     * are none but for a sealed file.
     */
    default void storedChunkDigests(String path, DigestAction action) throws IOException {}

    interface DigestAction {
        void accept(ByteString joinedDigests) throws IOException;
    }

    /** Not thread-safe. */
    interface Source extends Closeable {
        /** Returns the number of bytes read, which is less than asked only at the end of the file. */
        int read(long position, byte[] buffer, int offset, int length) throws IOException;

        default boolean hasSameBytesAs(Source other) throws IOException {
            byte[] these = new byte[Manifests.CHUNK_BYTES];
            byte[] those = new byte[these.length];
            for (long position = 0; ; position += these.length) {
                int length = read(position, these, 0, these.length);
                if (!Arrays.equals(these, 0, length, those, 0, other.read(position, those, 0, those.length))) {
                    return false;
                }
                if (length < these.length) {
                    return true;
                }
            }
        }

        /** All of {@link Volume#storedChunkDigests}, if they come with the file's opening. They are only a claim. */
        default Optional<ByteString> chunkDigestsAtHand() throws IOException {
            return Optional.empty();
        }

        /** Makes durable a file that someone else wrote. */
        void sync() throws IOException;

        /** The identity is that of the open file, and the version that of the file which has its name now. */
        default Stamp stamp() {
            return Stamp.NONE;
        }
    }

    abstract class Sink extends OutputStream {
        abstract void sync() throws IOException;

        /** Closes a file that is not wanted. It may or may not exist afterwards. */
        void abandon() throws IOException {
            close();
        }

        @Override
        public final void write(int oneByte) throws IOException {
            write(new byte[] {(byte) oneByte}, 0, 1);
        }

        @Override
        public abstract void write(byte[] bytes, int offset, int length) throws IOException;
    }

    /** The file is there, but the medium cannot produce these bytes. */
    final class UnreadableException extends IOException {
        private static final long serialVersionUID = 1;

        UnreadableException(IOException cause) {
            super(cause.getMessage(), cause);
        }

        /** For a reader that would otherwise conclude that the bytes are gone. */
        void requireLoss() throws OutOfReachException {
            if (getCause() instanceof OutOfReachException silence) {
                throw silence;
            }
        }
    }
}
