package io.quorate.check.judge;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** How often one promise was put to the test, and where it broke. */
public final class Verdict {
    private final List<String> violations = new ArrayList<>();
    private int tests;

    void expect(boolean holds, Supplier<String> otherwise) {
        tests++;
        if (!holds) {
            violations.add(otherwise.get());
        }
    }

    public int tests() {
        return tests;
    }

    public List<String> violations() {
        return List.copyOf(violations);
    }

    /** A promise that was never tested has not held. */
    public String word() {
        return !violations.isEmpty() ? "BROKEN" : tests == 0 ? "untested" : "held";
    }
}
