package io.quorate.store;

import java.io.IOException;

/** This site's copy of a dataset's file is changed, cut short or missing. */
public final class DamagedInputException extends IOException {
    private static final long serialVersionUID = 1;

    private final long chunk;

    DamagedInputException(String path, long chunk, String how) {
        super("input file " + path + " " + how + " (chunk " + chunk + ")");
        this.chunk = chunk;
    }

    /** The chunk that could not be read. */
    public long chunk() {
        return chunk;
    }
}
