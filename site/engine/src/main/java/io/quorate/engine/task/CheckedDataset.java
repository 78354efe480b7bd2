package io.quorate.engine.task;

import io.quorate.engine.model.JobHandle;
import io.quorate.kernel.Split;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.Manifest;
import io.quorate.store.ChunksRead;
import io.quorate.store.InputFile;
import io.quorate.store.ReadAhead;
import io.quorate.store.Store;
import io.quorate.store.SumsSpool;
import io.quorate.store.UnhashedFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * A dataset for one task, read through the store, which checks every chunk against the manifest. Only a
 * preparation reads files that have no digest yet, and their chunks are hashed instead.
 */
final class CheckedDataset implements Closeable {
    private final Store store;
    private final String root;
    private final Manifest manifest;
    private final Progress progress;
    private final int serial;
    private final boolean preparing;
    private InputFile open;
    private UnhashedFile unhashed;
    private int hashedFile = -1;
    private ChunksRead chunksRead = new ChunksRead();
    private int lastFile;

    /** The open file's first chunk, once it has been read and checked. Every split looks there for the file's format. */
    private byte[] head;

    /** The other chunk that was last read by itself, and checked. Tiny splits share it. */
    private byte[] lone;

    private long lonePositionBytes;

    private Optional<ReadAhead> readAhead = Optional.empty();

    CheckedDataset(Store store, JobHandle job, Manifest manifest, Progress progress) {
        this.store = store;
        this.root = job.datasetRoot();
        this.serial = job.serial();
        this.preparing = job.preparing();
        this.manifest = manifest;
        this.progress = progress;
    }

    /** Names the splits that are read next, in order. */
    void expect(List<Manifests.Split> splits, long bufferBytes) {
        List<ReadAhead.Range> ranges = splits.stream()
                .map(split -> new ReadAhead.Range(
                        serial, root, manifest.getFiles(split.file()), split.offsetBytes(), split.lengthBytes()))
                .toList();
        if (readAhead.isEmpty()) {
            readAhead = Optional.of(store.readAheads().take(ranges.get(0)));
        }
        readAhead.orElseThrow().expect(ranges, bufferBytes);
    }

    private long lengthBytes(int file) {
        return manifest.getFiles(file).getLengthBytes();
    }

    void read(int file, long positionBytes, byte[] target, int offset, int length) throws IOException {
        progress.waitForSite();
        open(file);
        if (unhashed == null && positionBytes + length <= Math.min(Manifests.CHUNK_BYTES, lengthBytes(file))) {
            System.arraycopy(head(), (int) positionBytes, target, offset, length);
        } else if (unhashed == null && length == Manifests.CHUNK_BYTES) {
            System.arraycopy(loneChunk(positionBytes), 0, target, offset, length);
        } else if (unhashed == null) {
            open.read(positionBytes, target, offset, length);
        } else {
            unhashed.read(
                    positionBytes,
                    target,
                    offset,
                    length,
                    Optional.of(chunksRead).filter(any -> file == hashedFile));
        }
        progress.returnToJob(length);
    }

    byte[] readChunk(int file, long positionBytes) throws IOException {
        byte[] chunk = new byte[(int) Math.min(Manifests.CHUNK_BYTES, lengthBytes(file) - positionBytes)];
        read(file, positionBytes, chunk, 0, chunk.length);
        return chunk;
    }

    private byte[] head() throws IOException {
        if (head == null) {
            byte[] chunk = new byte[(int) Math.min(Manifests.CHUNK_BYTES, open.lengthBytes())];
            open.read(0, chunk, 0, chunk.length);
            head = chunk;
        }
        return head;
    }

    private byte[] loneChunk(long positionBytes) throws IOException {
        if (lone == null || lonePositionBytes != positionBytes) {
            byte[] chunk = new byte[Manifests.CHUNK_BYTES];
            open.read(positionBytes, chunk, 0, chunk.length);
            lone = chunk;
            lonePositionBytes = positionBytes;
        }
        return lone;
    }

    private void open(int file) throws IOException {
        if ((open == null && unhashed == null) || file != lastFile) {
            closeFile();
            lastFile = file;
            if (isUnhashed(file)) {
                unhashed = file == hashedFile
                        ? store.inputs().openUnhashed(root, manifest.getFiles(file), store.readAheads(), readAhead)
                        : store.inputs().openToSample(root, manifest.getFiles(file));
            } else {
                open = store.inputs().open(root, manifest.getFiles(file), readAhead);
            }
        }
    }

    private boolean isUnhashed(int file) {
        return preparing && manifest.getFiles(file).getDigest().equals(UnhashedFile.NO_DIGEST);
    }

    /** Returns the place where all that is read of this split's file is noted from now on, if it has no digest yet. */
    ChunksRead startHashing(Split split) throws IOException {
        if (unhashed != null && hashedFile != split.file()) {
            // It may be open only for a sample.
            closeFile();
        }
        hashedFile = split.file();
        chunksRead = new ChunksRead(new VectorHashing());
        if (isUnhashed(split.file()) && split.offsetBytes() == 0) {
            progress.waitForSite();
            open(split.file());
            unhashed.sync();
            progress.returnToJob();
        }
        return chunksRead;
    }

    /** A map reads nothing of a hidden file, which needs a digest all the same. */
    void finishHashing(Split split) throws IOException {
        if (isUnhashed(split.file()) && chunksRead.isEmpty()) {
            byte[] chunk = new byte[Manifests.CHUNK_BYTES];
            for (long at = Manifests.countChunks(split.offsetBytes()) * chunk.length;
                    at < split.offsetBytes() + split.lengthBytes();
                    at += chunk.length) {
                read(split.file(), at, chunk, 0, (int) Math.min(chunk.length, lengthBytes(split.file()) - at));
            }
        }
        chunksRead.finish();
        if (SumsSpool.isWorthSpooling(chunksRead, lengthBytes(split.file()))) {
            progress.waitForSite();
            // The preparations of one root take turns, so it names their spool.
            store.inputs().spool().write(root, List.of(chunksRead));
            progress.returnToJob();
        }
    }

    /** The file that was read last, or that could not be. It need not be the split's, if the job samples. */
    int lastFile() {
        return lastFile;
    }

    @Override
    public void close() throws IOException {
        readAhead.ifPresent(ReadAhead::close);
        closeFile();
    }

    private void closeFile() throws IOException {
        Closeable closing = open != null ? open : unhashed;
        open = null;
        head = null;
        lone = null;
        unhashed = null;
        if (closing != null) {
            closing.close();
        }
    }
}
