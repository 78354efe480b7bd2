package io.quorate.generator;

import java.util.Arrays;
import java.util.Locale;

/** The nights on which the settlement job has to meet its target. */
public enum NightKind {
    /** The largest netting set holds about 3% of the lines. */
    ORDINARY,
    /** The largest netting set holds about 30% of the lines. */
    QUARTER_END,
    /** One line is 20% of the input, spread over all files. */
    STORM,
    /** 5% of the lines are rejected, by every rule, and valid lines go to the limits of the format. */
    DIRTY;

    /** The name on the command line, such as {@code quarter-end}. */
    public String label() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** The kind with this {@link #label}. */
    public static NightKind parse(String label) {
        return Arrays.stream(values())
                .filter(kind -> kind.label().equals(label))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "unknown night '" + label + "'; use ordinary, quarter-end, storm or dirty"));
    }
}
