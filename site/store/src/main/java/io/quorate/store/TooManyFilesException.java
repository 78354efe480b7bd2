package io.quorate.store;

/** A folder or a manifest lists more files than the caller has memory for. */
public final class TooManyFilesException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    TooManyFilesException(String message) {
        super(message);
    }
}
