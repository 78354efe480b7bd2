package io.quorate.engine.task;

import io.quorate.kernel.Dataset;
import io.quorate.protocol.wire.Manifest;
import io.quorate.store.InputFile;
import io.quorate.store.Inputs;
import java.io.Closeable;
import java.io.IOException;

/** A dataset for one task, read through the store, which checks every chunk against the manifest. */
final class CheckedDataset implements Dataset, Closeable {
    private final Inputs inputs;
    private final String root;
    private final Manifest manifest;
    private final Progress progress;
    private InputFile open;
    private int lastFile;

    CheckedDataset(Inputs inputs, String root, Manifest manifest, Progress progress) {
        this.inputs = inputs;
        this.root = root;
        this.manifest = manifest;
        this.progress = progress;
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
            close();
            lastFile = file;
            open = inputs.open(root, manifest.getFiles(file));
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
        InputFile closing = open;
        open = null;
        if (closing != null) {
            closing.close();
        }
    }
}
