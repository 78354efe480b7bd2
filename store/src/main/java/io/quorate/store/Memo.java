package io.quorate.store;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;

/**
 * A file that a site writes for itself, and can do without.
 *
 * <pre>| SHA-256 of the rest (32) | content |</pre>
 */
final class Memo {
    private Memo() {}

    static void write(Volume volume, String path, ByteString content) throws IOException {
        Draft.write(volume, path, Digests.sha256(content).concat(content).toByteArray());
    }

    /** Empty if it is missing or damaged. */
    static ByteString read(Volume volume, String path) throws IOException {
        try {
            ByteString all = volume.read(path, 0, Math.toIntExact(volume.lengthBytes(path)));
            ByteString content = all.substring(Math.min(Digests.BYTES, all.size()));
            return all.startsWith(Digests.sha256(content)) ? content : ByteString.EMPTY;
        } catch (FileNotFoundException | NoSuchFileException | Volume.UnreadableException lost) {
            return ByteString.EMPTY;
        }
    }
}
