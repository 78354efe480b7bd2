package io.quorate.sql.table;

import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The type of a column that a table's Parquet files store differently. It follows from all their types at once. */
final class ParquetWidening {
    /** @param bits without that of the sign */
    private record IntegerType(String name, int bits, boolean signed) {
        boolean holds(IntegerType other) {
            return bits >= other.bits && (signed || !other.signed);
        }

        String asDecimal() {
            return "DECIMAL(" + BigInteger.ONE.shiftLeft(bits).toString().length() + ",0)";
        }
    }

    /** From the narrowest. */
    private static final List<IntegerType> INTEGERS = List.of(
            new IntegerType("TINYINT", 7, true),
            new IntegerType("UTINYINT", 8, false),
            new IntegerType("SMALLINT", 15, true),
            new IntegerType("USMALLINT", 16, false),
            new IntegerType("INTEGER", 31, true),
            new IntegerType("UINTEGER", 32, false),
            new IntegerType("BIGINT", 63, true),
            new IntegerType("UBIGINT", 64, false));

    private static final Pattern DECIMAL = Pattern.compile("DECIMAL\\((\\d+),(\\d+)\\)");

    /** The most that a decimal of DuckDB has. */
    private static final int MAX_DIGITS = 38;

    private ParquetWidening() {}

    /** The narrowest type that holds every value of these, if there is one. */
    static Optional<String> of(Set<String> stored) {
        List<String> types =
                stored.stream().filter(type -> !type.equals(TextTypes.UNKNOWN)).toList();
        if (types.size() <= 1) {
            return Optional.of(types.isEmpty() ? TextTypes.UNKNOWN : types.get(0));
        }
        if (Set.of("FLOAT", "DOUBLE").containsAll(types)) {
            return Optional.of("DOUBLE");
        }
        return INTEGERS.stream()
                .filter(wide -> types.stream()
                        .allMatch(type -> integer(type).filter(wide::holds).isPresent()))
                .map(IntegerType::name)
                .findFirst()
                .or(() -> decimalHolding(types));
    }

    private static Optional<String> decimalHolding(List<String> types) {
        int wholeDigits = 0;
        int scale = 0;
        for (String type : types) {
            Matcher decimal =
                    DECIMAL.matcher(integer(type).map(IntegerType::asDecimal).orElse(type));
            if (!decimal.matches()) {
                return Optional.empty();
            }
            int ownScale = Integer.parseInt(decimal.group(2));
            wholeDigits = Math.max(wholeDigits, Integer.parseInt(decimal.group(1)) - ownScale);
            scale = Math.max(scale, ownScale);
        }
        int digits = wholeDigits + scale;
        return digits > MAX_DIGITS ? Optional.empty() : Optional.of("DECIMAL(" + digits + "," + scale + ")");
    }

    private static Optional<IntegerType> integer(String name) {
        return INTEGERS.stream().filter(type -> type.name.equals(name)).findFirst();
    }
}
