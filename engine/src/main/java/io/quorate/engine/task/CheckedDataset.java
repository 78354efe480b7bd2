package io.quorate.engine.task;

import io.quorate.kernel.Dataset;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.Manifest;
import io.quorate.store.InputFile;
import io.quorate.store.ReadAhead;
import io.quorate.store.Store;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** A dataset for one task, read through the store, which checks every chunk against the manifest. */
final class CheckedDataset implements Dataset, Closeable {
    private final Store store;
    private final String root;
    private final Manifest manifest;
    private final Progress progress;
    private InputFile open;
    private int lastFile;

    private Optional<ReadAhead> readAhead = Optional.empty();

    CheckedDataset(Store store, String root, Manifest manifest, Progress progress) {
        this.store = store;
        this.root = root;
        this.manifest = manifest;
        this.progress = progress;
    }

    /** Names the splits that are read next, in order. */
    void expect(List<Manifests.Split> splits, long bufferBytes) {
        List<ReadAhead.Range> ranges = splits.stream()
                .map(split -> new ReadAhead.Range(
                        root, manifest.getFiles(split.file()), split.offsetBytes(), split.lengthBytes()))
                .toList();
        if (readAhead.isEmpty()) {
            readAhead = Optional.of(store.readAheads().take(ranges.get(0)));
        }
        readAhead.orElseThrow().expect(ranges, bufferBytes);
    }

    @Override
    public int files() {
        return manifest.getFilesCount();
    }

    @Override
    public long lengthBytes(int file) {
        return manifest.getFiles(file).getLengthBytes();
    }

    @Override
    public String path(int file) {
        return manifest.getFiles(file).getPath();
    }

    @Override
    public void read(int file, long positionBytes, byte[] target, int offset, int length) throws IOException {
        progress.waitForSite();
        if (open == null || file != lastFile) {
            closeFile();
            lastFile = file;
            open = store.inputs().open(root, manifest.getFiles(file), readAhead);
        }
        open.read(positionBytes, target, offset, length);
        progress.returnToJob();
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
        InputFile closing = open;
        open = null;
        if (closing != null) {
            closing.close();
        }
    }
}
