package io.quorate.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.BiConsumer;
import java.util.function.Function;

/** Codecs for the common types. */
public final class Codecs {
    /** UTF-8, which sorts by code point. */
    public static final Codec<String> STRING =
            of((value, target) -> target.append(value.getBytes(UTF_8)), Bytes::toString);

    /** Eight bytes that sort in numeric order. */
    public static final Codec<Long> LONG = of(
            (value, target) -> target.appendLong(value ^ Long.MIN_VALUE), source -> source.longAt(0) ^ Long.MIN_VALUE);

    /** Eight bytes that sort as {@link Double#compare} does. All NaNs become one, since machines differ in them. */
    public static final Codec<Double> DOUBLE = of(
            (value, target) -> LONG.write(flipIfNegative(Double.doubleToLongBits(value)), target),
            source -> Double.longBitsToDouble(flipIfNegative(LONG.decode(source))));

    /** Decimal digits, for output that people read. Does not sort in numeric order. */
    public static final Codec<Long> DECIMAL =
            of((value, target) -> target.appendDecimal(value), source -> Long.parseLong(source.toString()));

    private Codecs() {}

    public static <T> Codec<T> of(BiConsumer<T, BytesBuilder> writer, Function<Bytes, T> reader) {
        return new Codec<>() {
            @Override
            public void write(T value, BytesBuilder target) {
                writer.accept(value, target);
            }

            @Override
            public T decode(Bytes source) {
                return reader.apply(source);
            }
        };
    }

    private static long flipIfNegative(long bits) {
        return bits ^ ((bits >> 63) >>> 1);
    }
}
