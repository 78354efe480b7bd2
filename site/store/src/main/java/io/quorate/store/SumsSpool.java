package io.quorate.store;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import java.io.IOException;
import java.io.Serializable;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * Carries chunks' sums through the store, from the machines that read parts of a file to the one that writes its index. Only
 * a digest of them goes through the driver. A spool's files are drafts, so those that a crash leaves behind are swept up.
 *
 * <pre>| chunk number (8) | the chunk's sums (40) | ...</pre>
 */
public final class SumsSpool {

    /** The sums of 32 MiB take 20 KB, which cost less in a task's report than in a file of their own. */
    private static final int MOST_REPORTED_CHUNKS = 512;

    /** Reported sums stay in the driver until their file has been read to its end: 30 MB for so long a file. */
    private static final long LONGEST_REPORTED_FILE_BYTES = 16L << 30;

    /** Anyone may write to the store, so the bytes count only if they have this digest. */
    record Place(String path, long offsetBytes, int lengthBytes, ByteString sha256) implements Serializable {}

    private final Volume volume;

    SumsSpool(Volume volume) {
        this.volume = volume;
    }

    public static boolean isWorthSpooling(ChunksRead read, long fileBytes) {
        return read.sums.size() > MOST_REPORTED_CHUNKS
                || (fileBytes > LONGEST_REPORTED_FILE_BYTES && !read.sums.isEmpty());
    }

    /** Moves the sums of these finished reads into one new file of the spool with this name. */
    public void write(String spool, List<ChunksRead> reads) throws IOException {
        if (reads.isEmpty()) {
            return;
        }
        String path = folderOf(spool) + "/" + UUID.randomUUID();
        long offsetBytes = 0;
        try (Volume.Sink sink = volume.create(path)) {
            for (ChunksRead read : reads) {
                byte[] entries = read.packSums();
                sink.write(entries);
                read.spooled =
                        new Place(path, offsetBytes, entries.length, Digests.sha256(ByteString.copyFrom(entries)));
                read.sums.clear();
                offsetBytes += entries.length;
            }
        }
    }

    /** As {@link FileSums#whole}, for reads that may have been spooled. */
    public Optional<ChunkSums> join(long fileBytes, List<ChunksRead> reads) throws IOException {
        FileSums file = new FileSums(fileBytes);
        for (ChunksRead read : reads) {
            file.add(read);
            if (read.isSpooled()) {
                file.add(load(read.spooled));
            }
        }
        return file.whole();
    }

    private ChunksRead load(Place place) throws IOException {
        ByteString bytes = volume.read(place.path(), place.offsetBytes(), place.lengthBytes());
        if (!Digests.sha256(bytes).equals(place.sha256())) {
            throw new WrongBytesException(place.path() + " changed after it was written");
        }
        ChunksRead read = new ChunksRead();
        read.unpackSums(bytes.asReadOnlyByteBuffer());
        return read;
    }

    public void delete(String spool) throws IOException {
        volume.delete(folderOf(spool));
    }

    private static String folderOf(String spool) {
        return StorePaths.DRAFTS + "/sums-" + Digests.hex(Digests.sha256(ByteString.copyFromUtf8(spool)));
    }
}
