package io.quorate.protocol.evidence;

import com.google.common.base.Strings;
import java.util.Optional;

/** Ends a check at the first broken rule. It never leaves this package: callers get a value. */
final class Flaw extends Exception {
    private static final long serialVersionUID = 1;

    /** A signature did not open, as is also so if the key is newer than the federation's file. */
    final boolean isOfSignature;

    Flaw(String reason) {
        this(reason, false);
    }

    Flaw(String reason, boolean isOfSignature) {
        super(reason, null, false, false);
        this.isOfSignature = isOfSignature;
    }

    static void require(boolean holds, String reason, Object... arguments) throws Flaw {
        if (!holds) {
            throw new Flaw(Strings.lenientFormat(reason, arguments));
        }
    }

    /** The payload of a signature that has opened. */
    static <T> T opened(Optional<T> payload, String reason) throws Flaw {
        return payload.orElseThrow(() -> new Flaw(reason, true));
    }
}
