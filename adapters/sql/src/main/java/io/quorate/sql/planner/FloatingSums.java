package io.quorate.sql.planner;

import io.quorate.sql.planner.AggregateCall.Accumulator;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Adds doubles as whole numbers of any length, and rounds at the end. So neither their order nor the splits show in a sum.
 * A power of two makes each value whole. No one factor fits all doubles, so tiny, usual and huge ones are added apart.
 */
final class FloatingSums {
    /** The last bit of a value of at least this power of two is worth 2^-200 or more. */
    private static final int LEAST_USUAL_EXPONENT = -148;

    private static final int USUAL_SCALE = 200;

    /** Leaves room for that scale and for any number of rows. */
    private static final int LEAST_HUGE_EXPONENT = 700;

    /** The smallest double is 2^-1074, whose inverse is none. */
    private static final int HALF_TINY_SCALE = 537;

    private FloatingSums() {}

    static List<Accumulator> accumulators() {
        Sql usual = power(LEAST_USUAL_EXPONENT);
        Sql huge = power(LEAST_HUGE_EXPONENT);
        Sql half = power(HALF_TINY_SCALE);
        return List.of(
                wholeSum(x -> Sql.of("abs(", x, ") < ", usual, " THEN ", x, " * ", half, " * ", half)),
                wholeSum(x -> Sql.of(
                        "abs(",
                        x,
                        ") >= ",
                        usual,
                        " AND abs(",
                        x,
                        ") < ",
                        huge,
                        " THEN ",
                        x,
                        " * ",
                        power(USUAL_SCALE))),
                wholeSum(x -> Sql.of("abs(", x, ") >= ", huge, " AND isfinite(", x, ") THEN ", x)),
                new Accumulator(
                        "sum",
                        x -> Sql.of("CASE WHEN NOT isfinite(", x, ") THEN ", x, " END"),
                        "DOUBLE",
                        false,
                        Optional.of(part -> Sql.of("sum(", part, ")"))));
    }

    /** From the values of {@link #accumulators}. */
    static Sql total(List<Symbol> values) {
        Sql half = power(HALF_TINY_SCALE);
        Sql tiny = Sql.of(rounded(values.get(0)), " / ", half, " / ", half);
        Sql usual = Sql.of(rounded(values.get(1)), " / ", power(USUAL_SCALE));
        Sql finite = Sql.join(" + ", List.of(tiny, usual, rounded(values.get(2))));
        Sql hasFinite = Sql.of("coalesce(", Sql.list(values.subList(0, 3)), ") IS NOT NULL");
        return Sql.of("coalesce(", values.get(3), ", CASE WHEN ", hasFinite, " THEN ", finite, " END)");
    }

    /** The sum is kept as its digits, since Parquet has no such numbers. */
    private static Accumulator wholeSum(UnaryOperator<Sql> whenAndThen) {
        return new Accumulator(
                "sum",
                x -> Sql.cast(Sql.of("CASE WHEN ", whenAndThen.apply(x), " END"), "BIGNUM"),
                "VARCHAR",
                false,
                Optional.of(part -> Sql.of("sum(", Sql.cast(part, "BIGNUM"), ")")));
    }

    private static Sql rounded(Symbol digits) {
        return Sql.of("coalesce(", Sql.cast(digits, "DOUBLE"), ", 0)");
    }

    /** In 17 digits, since JDKs differ in a double's shortest form. */
    private static Sql power(int exponent) {
        return Sql.of(new BigDecimal(Math.scalb(1.0, exponent)).round(new MathContext(17)));
    }
}
