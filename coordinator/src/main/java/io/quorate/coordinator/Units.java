package io.quorate.coordinator;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parsers for the times and sizes in a site's file. */
final class Units {
    private static final Pattern TIME = Pattern.compile("([1-9][0-9]{0,8})(ms|s|m|h)");
    private static final Pattern SIZE = Pattern.compile("[1-9][0-9]{0,8}[MmGg]");

    private Units() {}

    static long millis(String text) {
        Matcher time = TIME.matcher(text);
        checkArgument(time.matches(), "write a time such as 500ms, 4s, 5m or 1h, not '%s'", text);
        long unitMillis = switch (time.group(2)) {
            case "ms" -> 1;
            case "s" -> 1_000;
            case "m" -> 60_000;
            default -> 3_600_000;
        };
        return Long.parseLong(time.group(1)) * unitMillis;
    }

    /** In the form that both the JVM and Spark read. */
    static String heap(String text) {
        checkArgument(SIZE.matcher(text).matches(), "write a size such as 512M or 8G, not '%s'", text);
        return text.toLowerCase(Locale.ROOT);
    }
}
