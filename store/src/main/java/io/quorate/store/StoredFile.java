package io.quorate.store;

import java.io.Serializable;

/**
 * A file as a listing shows it.
 *
 * @param path relative to the folder that was listed
 * @param stamp changes whenever the file's bytes do, whatever time their writer gives the file
 */
public record StoredFile(String path, long lengthBytes, long modifiedEpochMillis, String stamp)
        implements Serializable {
    /** The file system offers nothing of the kind. */
    static final String NO_STAMP = "";
}
