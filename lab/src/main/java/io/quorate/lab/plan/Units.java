package io.quorate.lab.plan;

import io.quorate.lab.LabException;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Quantities as the command line spells them. */
public final class Units {
    private static final Pattern QUANTITY = Pattern.compile("(\\d{1,15}(?:\\.\\d+)?)([a-z]*)");
    private static final Map<String, Long> BYTES =
            Map.of("", 1L, "k", 1L << 10, "m", 1L << 20, "g", 1L << 30, "t", 1L << 40);
    private static final Map<String, Long> MILLIS = Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L);
    private static final Map<String, Long> BITS = Map.of("kbit", 1_000L, "mbit", 1_000_000L, "gbit", 1_000_000_000L);

    private Units() {}

    public static long bytes(String text) {
        return positive(text, BYTES, "a size, such as 64M or 8G");
    }

    public static long millis(String text) {
        return text.equals("0") ? 0 : parse(text, MILLIS, "a time, such as 80ms, 90s or 5m");
    }

    public static long bitsPerSecond(String text) {
        return positive(text, BITS, "a bandwidth, such as 200mbit or 1gbit");
    }

    public static String describeBytes(long bytes) {
        if (bytes < 1_000_000) {
            return String.format(Locale.ROOT, "%.0f kB", bytes / 1e3);
        }
        return bytes < 1_000_000_000
                ? String.format(Locale.ROOT, "%.1f MB", bytes / 1e6)
                : String.format(Locale.ROOT, "%.2f GB", bytes / 1e9);
    }

    private static long positive(String text, Map<String, Long> units, String expected) {
        long value = parse(text, units, expected);
        if (value == 0) {
            throw LabException.usage("'%s' is too little; give %s", text, expected);
        }
        return value;
    }

    private static long parse(String text, Map<String, Long> units, String expected) {
        Matcher matcher = QUANTITY.matcher(text.toLowerCase(Locale.ROOT));
        if (matcher.matches() && units.containsKey(matcher.group(2))) {
            var value = new BigDecimal(matcher.group(1))
                    .multiply(BigDecimal.valueOf(units.get(matcher.group(2))))
                    .toBigInteger();
            if (value.bitLength() < Long.SIZE) {
                return value.longValue();
            }
        }
        throw LabException.usage("'%s' is not %s", text, expected);
    }
}
