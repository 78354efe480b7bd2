package io.quorate.store;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;

/**
 * A file that a site writes for itself, and can do without. One that somebody else wrote or moved counts as missing.
 *
 * <pre>| HMAC(path, content) (32) | content |</pre>
 */
final class Memo {
    private Memo() {}

    static void write(Volume volume, StoreKey key, String path, ByteString content) throws IOException {
        Draft.write(volume, path, tag(key, path, content).concat(content).toByteArray());
    }

    /** A power cut may leave the former content, or none. */
    static void writeWithoutSync(Volume volume, StoreKey key, String path, ByteString content) throws IOException {
        if (content.equals(read(volume, key, path))) {
            return;
        }
        byte[] bytes = tag(key, path, content).concat(content).toByteArray();
        try (Draft draft = new Draft(volume, path)) {
            draft.write(bytes, 0, bytes.length);
            draft.nameWithoutSync(path);
        }
    }

    /** Empty if it is missing or damaged. */
    static ByteString read(Volume volume, StoreKey key, String path) throws IOException {
        try {
            ByteString all = volume.read(path, 0, Math.toIntExact(volume.lengthBytes(path)));
            ByteString content = all.substring(Math.min(Digests.BYTES, all.size()));
            return all.startsWith(tag(key, path, content)) ? content : ByteString.EMPTY;
        } catch (FileNotFoundException | NoSuchFileException | Volume.UnreadableException lost) {
            return ByteString.EMPTY;
        }
    }

    private static ByteString tag(StoreKey key, String path, ByteString content) {
        return ByteString.copyFrom(key.newTag("cache file " + path)
                .putBytes(content.asReadOnlyByteBuffer())
                .hash()
                .asBytes());
    }
}
