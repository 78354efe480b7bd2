package io.quorate.store;

import static com.google.common.base.Preconditions.checkState;

import java.io.BufferedOutputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.UUID;

/**
 * A file that is being written, under a name that no reader looks for. It gets its real name only
 * once it is whole and synced, so a crash or a failed check never harms a good copy.
 */
final class Draft implements AutoCloseable {
    private static final int BUFFER_BYTES = 64 * 1024;

    private final Volume volume;
    private final String destination;
    private final String nonce = UUID.randomUUID().toString().replace("-", "");
    private final Volume.Sink sink;
    private final OutputStream buffered;
    private boolean open = true;
    private boolean named;

    Draft(Volume volume, String destination) throws IOException {
        beforeWrite(destination);
        this.destination = destination;
        this.volume = volume;
        this.sink = volume.create(path());
        this.buffered = new BufferedOutputStream(sink, BUFFER_BYTES);
    }

    static void write(Volume volume, String path, byte[] bytes) throws IOException {
        try (Draft draft = new Draft(volume, path)) {
            draft.write(bytes, 0, bytes.length);
            draft.name(path);
        }
    }

    /** A whole draft that waits for {@link #nameSynced}, or to be discarded. */
    static Draft synced(Volume volume, String path, byte[] bytes) throws IOException {
        Draft draft = new Draft(volume, path);
        try {
            draft.write(bytes, 0, bytes.length);
            draft.sync();
            return draft;
        } catch (IOException | RuntimeException failure) {
            try (draft) {
                throw failure;
            }
        }
    }

    String nonce() {
        return nonce;
    }

    void write(byte[] bytes, int offset, int length) throws IOException {
        buffered.write(bytes, offset, length);
    }

    void name(String path) throws IOException {
        sync();
        nameSynced(path);
    }

    /** Leaves the draft unnamed if a file or folder has that name. */
    void nameIfFree(String path) throws IOException {
        sync();
        try {
            var unused = volume.modifiedEpochMillis(path);
        } catch (FileNotFoundException free) {
            nameSynced(path);
        }
    }

    void syncSoFar() throws IOException {
        flush();
        sink.sync();
    }

    private void sync() throws IOException {
        syncSoFar();
        closeSink();
    }

    void nameSynced(String path) throws IOException {
        volume.move(path(), path);
        named = true;
    }

    /** Its bytes are durable, but not yet its name. */
    void nameSyncedWithoutSync(String path) throws IOException {
        volume.moveWithoutSync(path(), path);
        named = true;
    }

    /** For a file that can be made again. After a power cut it may be missing, or have any bytes. */
    void nameWithoutSync(String path) throws IOException {
        flush();
        if (!volume.canSyncClosedFiles()) {
            sink.sync();
        }
        nameAsItIs(path);
    }

    /** The same for a file that nobody will ever sync. */
    void nameAsItIs(String path) throws IOException {
        flush();
        closeSink();
        volume.moveWithoutSync(path(), path);
        named = true;
    }

    private void flush() throws IOException {
        checkState(open, "the draft of %s is closed", destination);
        beforeWrite(destination);
        buffered.flush();
    }

    private void closeSink() throws IOException {
        open = false;
        sink.close();
    }

    /** Discards the draft unless it was named. */
    @Override
    public void close() throws IOException {
        try {
            if (open) {
                open = false;
                sink.abandon();
            }
        } catch (IOException e) {
            // HDFS throws the very exception that failed the write again. A try-with-resources cannot add that
            // to itself, and would throw an IllegalArgumentException, which here means a bad request.
            throw new IOException("cannot close the draft of " + destination + ": " + e.getMessage(), e);
        } finally {
            if (!named) {
                volume.delete(path());
            }
        }
    }

    private static void beforeWrite(String destination) throws IOException {
        for (StoreHook hook : StoreHooks.INSTALLED) {
            hook.beforeWrite(destination);
        }
    }

    private String path() {
        return StorePaths.DRAFTS + "/" + nonce;
    }
}
