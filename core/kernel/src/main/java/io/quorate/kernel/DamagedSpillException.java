package io.quorate.kernel;

import java.io.IOException;

/** This machine read back other bytes than it wrote. */
public final class DamagedSpillException extends IOException {
    private static final long serialVersionUID = 1;

    DamagedSpillException(String message) {
        super(message);
    }
}
