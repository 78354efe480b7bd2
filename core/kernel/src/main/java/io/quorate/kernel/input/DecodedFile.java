package io.quorate.kernel.input;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;

/**
 * The content of a compressed file from its start, through every layer of compression. A file that is cut short, fails a
 * checksum, passes the bounds of {@link BoundedLayer} or has other bytes after its end throws
 * {@link UnreadableInputException}. Whatever else goes wrong is noted as the machine's trouble.
 */
final class DecodedFile extends BlockInputStream {
    /** A transfer may compress a compressed file again. There has to be a limit, since a file can decode to itself. */
    static final int MAX_LAYERS = 3;

    private final DatasetFile file;
    private final ReadingTask task;
    private InputStream content;
    private CompressionFormat innermost;
    private String name;
    private byte[] head;

    DecodedFile(DatasetFile file, ReadingTask task) throws IOException {
        this.file = file;
        this.task = task;
        content = file.open(task);
        name = file.path();
        Optional<CompressionFormat> next = file.compression();
        Optional<BoundedLayer> outer = Optional.empty();
        try {
            for (int layer = 0; next.isPresent(); layer++) {
                if (layer == MAX_LAYERS) {
                    throw new IOException("it is compressed more than " + MAX_LAYERS + " times over");
                }
                innermost = next.get();
                BoundedLayer decoded = new BoundedLayer(
                        new CompressedMembers(innermost, content, task), outer, file.lengthBytes(), task);
                outer = Optional.of(decoded);
                content = new BufferedInputStream(decoded);
                name = innermost.withoutSuffix(name);
                head = peek(content, DatasetFile.CHUNK_BYTES);
                next = CompressionFormat.of(name, head);
                if (next.isPresent()) {
                    decoded.feedsAnotherDecoder();
                }
            }
        } catch (Throwable thrown) {
            close();
            throw classify(thrown);
        }
    }

    void requireText(TextCheck check) throws IOException {
        check.requireInHead(file.path(), name, head);
        check.requireInFirstLine(file.path(), head, () -> new DecodedFile(file, task));
    }

    @Override
    int readSome(byte[] target, int offset, int length) {
        try {
            return content.read(target, offset, length);
        } catch (Throwable thrown) {
            throw classify(thrown);
        }
    }

    /** Frees the decoders' native memory. */
    @Override
    public void close() {
        try {
            content.close();
        } catch (IOException harmless) {
            // Nothing was written, and closing checks nothing.
        }
    }

    private RuntimeException classify(Throwable thrown) {
        // The store's trouble was noted before it passed through the decoder, which may have wrapped it.
        task.refuseAfterTrouble();
        if (thrown instanceof Error) {
            return task.onMachine(thrown);
        }
        return new UnreadableInputException(
                file.path(),
                "cannot be decoded as " + innermost + " ("
                        + (thrown.getMessage() == null ? "it ends too early" : thrown.getMessage())
                        + "). Have it delivered again, complete and rightly named, and make a new dataset");
    }
}
