package io.quorate.cli;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Sizes and times, as people write and read them. */
final class Units {
    private static final String SIZE_PREFIXES = "KMGT";
    private static final Pattern SIZE = Pattern.compile("([0-9]+(?:\\.[0-9]+)?)(?:([KMGT])I?)?B?");
    private static final Pattern TIME = Pattern.compile("([0-9]+(?:\\.[0-9]+)?)(ms|s|m|h)");
    private static final Map<String, Long> MILLIS = Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L);

    private Units() {}

    /** K is 1,024. */
    static final class Size implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            Matcher size = SIZE.matcher(text.toUpperCase(Locale.ROOT));
            if (!size.matches()) {
                throw new TypeConversionException("'" + text + "' is not a size such as 4096, 64M or 8G");
            }
            int shift = size.group(2) == null ? 0 : 10 * (SIZE_PREFIXES.indexOf(size.group(2)) + 1);
            return scale(size.group(1), 1L << shift, text);
        }
    }

    static final class Time implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            Matcher time = TIME.matcher(text.equals("0") ? "0s" : text);
            if (!time.matches()) {
                throw new TypeConversionException("'" + text + "' is not a time such as 80ms, 90s or 5m");
            }
            return Duration.ofMillis(scale(time.group(1), MILLIS.get(time.group(2)), text));
        }
    }

    static String bytes(long bytes) {
        int power = Math.min(SIZE_PREFIXES.length(), (Long.SIZE - 1 - Long.numberOfLeadingZeros(bytes | 1)) / 10);
        return power == 0
                ? bytes + " B"
                : String.format(
                        Locale.ROOT,
                        "%.1f %ciB",
                        bytes / (double) (1L << (10 * power)),
                        SIZE_PREFIXES.charAt(power - 1));
    }

    static String seconds(Duration time) {
        return String.format(Locale.ROOT, "%.1f s", time.toMillis() / 1000.0);
    }

    static String count(long count, String noun) {
        return count + " " + noun + (count == 1 ? "" : "s");
    }

    private static long scale(String number, long unit, String text) {
        try {
            return new BigDecimal(number)
                    .multiply(BigDecimal.valueOf(unit))
                    .toBigInteger()
                    .longValueExact();
        } catch (ArithmeticException e) {
            throw new TypeConversionException("'" + text + "' is too large");
        }
    }
}
