package io.quorate.client;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Folders;

/**
 * One file of a job's result, as its receipt has it.
 *
 * @param folder inside the result; empty for its top
 * @param part the number of the task that wrote it
 */
public record ResultFile(String folder, int part, ByteString sha256, long lengthBytes) {
    /** Relative to a {@link ResultFolder}. */
    public String path() {
        return Folders.prefix(folder) + ResultFolder.partName(part);
    }

    Content content() {
        return new Content(sha256, lengthBytes);
    }
}
