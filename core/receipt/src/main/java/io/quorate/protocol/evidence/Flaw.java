package io.quorate.protocol.evidence;

import com.google.common.base.Strings;
import java.util.Optional;

/** Ends a check at the first broken rule. It never leaves this package: callers get a value. */
final class Flaw extends Exception {
    private static final long serialVersionUID = 1;

    Flaw(String reason) {
        super(reason, null, false, false);
    }

    static void require(boolean holds, String reason, Object... arguments) throws Flaw {
        if (!holds) {
            throw new Flaw(Strings.lenientFormat(reason, arguments));
        }
    }

    static <T> T present(Optional<T> value, String reason) throws Flaw {
        return value.orElseThrow(() -> new Flaw(reason));
    }
}
