package io.quorate.store;

import java.io.Serializable;

/** A file as a listing shows it. Its path is relative to the folder that was listed. */
public record StoredFile(String path, long lengthBytes, long modifiedEpochMillis) implements Serializable {}
