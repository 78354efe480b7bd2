package io.quorate.store;

import static com.google.common.base.Preconditions.checkArgument;
import static io.quorate.protocol.model.Manifests.CHUNK_BYTES;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.ManifestFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;

/** A delivered file whose digest is not known yet. Each chunk is hashed from the buffer in which it is handed out. Not thread-safe. */
public final class UnhashedFile implements Closeable {
    /** Stands for such a file's digest in a manifest. */
    public static final ByteString NO_DIGEST = ByteString.copyFrom(new byte[Digests.BYTES]);

    private final StoreKey key;
    private final String path;
    private final long lengthBytes;
    private final Volume.Source source;
    private final ReadAheads speed;
    private final Stamp stamp;
    private final Optional<ReadAhead> readAhead;

    /** The first chunk is asked for twice: to judge the file's format, and for its lines. Empty until it has been read. */
    private byte[] head = new byte[0];

    private Stamp stampOfHead = Stamp.NONE;

    UnhashedFile(
            Volume.Source source,
            ReadAheads speed,
            Optional<ReadAhead> readAhead,
            StoreKey key,
            String root,
            ManifestFile file) {
        this.key = key;
        this.path = StorePaths.input(root, file.getPath());
        this.lengthBytes = file.getLengthBytes();
        this.source = source;
        this.speed = speed;
        this.readAhead = readAhead;
        this.stamp = source.stamp();
    }

    /** The site is about to promise that it holds this file, and whoever delivered it may not have synced. */
    public void sync() throws IOException {
        source.sync();
    }

    /** Reads whole chunks. It notes their sums if there is a place for them. */
    public void read(long position, byte[] buffer, int offset, int length, Optional<ChunksRead> noted)
            throws IOException {
        for (int done = 0; done < length; done += CHUNK_BYTES) {
            long at = position + done;
            int step = Math.min(CHUNK_BYTES, length - done);
            checkArgument(
                    at % CHUNK_BYTES == 0 && step == Manifests.chunkBytes(lengthBytes, at / CHUNK_BYTES),
                    "%s bytes at %s are not a chunk",
                    step,
                    at);
            Stamp from = readChunk(at, buffer, offset + done, step);
            if (noted.isPresent()) {
                noted.get().stamps.add(from);
                noted.get().add(key, path, at / CHUNK_BYTES, buffer, offset + done, step);
            }
        }
    }

    /** Returns the stamp of the open file that the bytes came from. */
    private Stamp readChunk(long position, byte[] buffer, int offset, int length) throws IOException {
        if (position == 0 && head.length == length) {
            System.arraycopy(head, 0, buffer, offset, length);
            return stampOfHead;
        }
        Optional<Stamp> ahead = readAhead.isEmpty()
                ? Optional.empty()
                : readAhead.get().readUnhashed(path, position, buffer, offset, length);
        if (ahead.isEmpty() && !speed.timedRead(source, position, buffer, offset, length)) {
            throw new IOException(path + " shrank while it was read");
        }
        if (position == 0) {
            head = Arrays.copyOfRange(buffer, offset, offset + length);
            stampOfHead = ahead.orElse(stamp);
        }
        return ahead.orElse(stamp);
    }

    @Override
    public void close() throws IOException {
        source.close();
    }
}
