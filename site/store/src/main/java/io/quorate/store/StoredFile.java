package io.quorate.store;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Hasher;
import java.io.Serializable;
import java.util.List;

/**
 * A file as a listing shows it.
 *
 * @param path relative to the folder that was listed
 * @param stamp the text of its {@link Stamp}
 */
public record StoredFile(String path, long lengthBytes, long modifiedEpochMillis, String stamp)
        implements Serializable {
    /** Leaves the stamps out, since two machines of one site may see different ones. */
    public static ByteString digestOf(List<StoredFile> listing) {
        Hasher hasher = new Hasher("quorate listed files");
        for (StoredFile file : listing) {
            hasher.add(file.path()).add(file.lengthBytes()).add(file.modifiedEpochMillis());
        }
        return hasher.finish();
    }
}
