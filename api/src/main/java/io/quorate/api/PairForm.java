package io.quorate.api;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.stream.Stream;

/**
 * What most of a round's pairs look like: see {@link Round#packedAs}. It changes no result and no digest. Pairs of
 * another width, and fields with more values than expected, only take more time and room. Immutable.
 *
 * @param fields those that have few values, in order
 */
public record PairForm(PairWidth width, List<Field> fields) {
    /** The bytes from {@code start} up to {@code end}, counted through the key and on into the value. */
    public record Field(int start, int end) {}

    public PairForm {
        requireNonNull(width, "width");
        fields = List.copyOf(fields);
        int earliest = 0;
        for (Field field : fields) {
            long length = (long) field.end() - field.start();
            if (field.start() < earliest || field.end() > Long.BYTES * width.words() || length < 2 || length > 8) {
                throw new IllegalArgumentException("a field has 2 to 8 bytes, within the pair and after the field"
                        + " before it, unlike that from " + field.start() + " up to " + field.end());
            }
            earliest = field.end();
        }
    }

    public static PairForm of(PairWidth width) {
        return new PairForm(width, List.of());
    }

    /** Adds a field that has up to some 200 values, such as a currency or the high bytes of an amount. It then takes a byte at most. */
    public PairForm withFewValues(int start, int end) {
        return new PairForm(
                width,
                Stream.concat(fields.stream(), Stream.of(new Field(start, end))).toList());
    }
}
