package io.quorate.kernel;

import java.io.IOException;

/** What a scan has set aside did not come back as it was written. The input must be scanned again. */
public final class DamagedSetAsideException extends IOException {
    private static final long serialVersionUID = 1;

    DamagedSetAsideException(int task, String problem) {
        super("what task " + task + " has set aside is damaged: " + problem);
    }
}
