package io.quorate.cli;

import io.quorate.transport.Units;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.function.ToLongFunction;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** {@link Units} for options. */
final class Converters {
    private Converters() {}

    static final class Size implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return read(text, Units::bytes);
        }
    }

    static final class Time implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            return Duration.ofMillis(read(text, Units::millis));
        }
    }

    static final class Moment implements ITypeConverter<Instant> {
        @Override
        public Instant convert(String text) {
            try {
                return Instant.from(DateTimeFormatter.ISO_DATE_TIME
                        .withZone(ZoneId.systemDefault())
                        .parse(text));
            } catch (DateTimeException e) {
                throw new TypeConversionException("write a date and time such as 2027-01-05T01:00, not '" + text + "'");
            }
        }
    }

    private static long read(String text, ToLongFunction<String> parser) {
        try {
            return parser.applyAsLong(text);
        } catch (Units.BadQuantity e) {
            throw new TypeConversionException(e.getMessage());
        }
    }
}
