package io.quorate.engine.shuffle;

import java.io.IOException;

/** A block of this bundle could not be had, or was not as it was written. */
public final class UnreadableBlockException extends IOException {
    private static final long serialVersionUID = 1;

    private final long bundle;
    private final boolean altered;

    UnreadableBlockException(BlockName name, Throwable cause) {
        super("block " + name.index() + " of bundle " + name.bundle() + " cannot be read: " + cause, cause);
        this.bundle = name.bundle();
        this.altered = false;
    }

    UnreadableBlockException(BlockName name) {
        super("the framing of block " + name.index() + " of bundle " + name.bundle() + " fails its checksum");
        this.bundle = name.bundle();
        this.altered = true;
    }

    public long bundle() {
        return bundle;
    }

    /** Whether bytes came, and were wrong. */
    public boolean isAltered() {
        return altered;
    }
}
