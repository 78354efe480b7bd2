package io.quorate.store;

import java.io.Serializable;

/**
 * A file as a listing shows it.
 *
 * @param path relative to the folder that was listed
 * @param stamp all that the file system offers that changes with the file's bytes, beside its length
 */
public record StoredFile(String path, long lengthBytes, long modifiedEpochMillis, String stamp)
        implements Serializable {}
