package io.quorate.transport;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Sizes, times and bandwidths, as people write them on a command line or in a site's file, and read them. */
public final class Units {
    private static final Pattern QUANTITY = Pattern.compile("([0-9]+(?:\\.[0-9]+)?)([a-z]*)");
    private static final String SIZE_PREFIXES = "KMGT";
    private static final Map<String, Long> BYTES =
            Map.of("", 1L, "k", 1L << 10, "m", 1L << 20, "g", 1L << 30, "t", 1L << 40);
    private static final Map<String, Long> MILLIS =
            Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
    private static final Map<String, Long> BITS = Map.of("kbit", 1_000L, "mbit", 1_000_000L, "gbit", 1_000_000_000L);
    private static final String A_SIZE = "a size such as 4096, 64M or 8G";
    private static final String A_TIME = "a time such as 80ms, 90s or 5m";
    private static final String A_BANDWIDTH = "a bandwidth such as 200mbit or 1gbit";

    /** The user's mistake, with a message for the user. */
    public static final class BadQuantity extends IllegalArgumentException {
        private BadQuantity(String text, String problem) {
            super("'" + text + "' " + problem);
        }
    }

    private Units() {}

    /** More than zero. K, KB and KiB are all 1,024. */
    public static long bytes(String text) {
        String bare = text.toLowerCase(Locale.ROOT).replaceFirst("((?<=[kmgt])i)?b?$", "");
        return positive(text, parse(text, bare, BYTES, A_SIZE), A_SIZE);
    }

    public static long millis(String text) {
        return text.equals("0") ? 0 : parse(text, text, MILLIS, A_TIME);
    }

    public static long positiveMillis(String text) {
        return positive(text, millis(text), A_TIME);
    }

    public static long bitsPerSecond(String text) {
        return positive(text, parse(text, text.toLowerCase(Locale.ROOT), BITS, A_BANDWIDTH), A_BANDWIDTH);
    }

    public static String describeBytes(long bytes) {
        int power = Math.min(SIZE_PREFIXES.length(), (Long.SIZE - 1 - Long.numberOfLeadingZeros(bytes | 1)) / 10);
        if (power == 0) {
            return bytes + " B";
        }
        double scaled = bytes / (double) (1L << (10 * power));
        return String.format(Locale.ROOT, "%.1f %ciB", scaled, SIZE_PREFIXES.charAt(power - 1));
    }

    public static String describeSeconds(Duration time) {
        return String.format(Locale.ROOT, "%.1f s", time.toMillis() / 1000.0);
    }

    public static String count(long count, String noun) {
        return count + " " + noun + (count == 1 ? "" : "s");
    }

    private static long positive(String text, long value, String expected) {
        if (value == 0) {
            throw new BadQuantity(text, "is too little; give " + expected);
        }
        return value;
    }

    private static long parse(String text, String spelling, Map<String, Long> units, String expected) {
        Matcher quantity = QUANTITY.matcher(spelling);
        if (!quantity.matches() || !units.containsKey(quantity.group(2))) {
            throw new BadQuantity(text, "is not " + expected);
        }
        BigInteger value = new BigDecimal(quantity.group(1))
                .multiply(BigDecimal.valueOf(units.get(quantity.group(2))))
                .toBigInteger();
        if (value.bitLength() >= Long.SIZE) {
            throw new BadQuantity(text, "is too large");
        }
        return value.longValue();
    }
}
