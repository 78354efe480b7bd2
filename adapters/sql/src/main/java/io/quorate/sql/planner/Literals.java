package io.quorate.sql.planner;

import static io.quorate.sql.SqlText.cast;
import static io.quorate.sql.SqlText.literal;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.Collectors;

/** Writes the constants of DuckDB's plan, which it shows in their internal form, as SQL. */
final class Literals {
    private Literals() {}

    static String of(PlanNode constant) {
        String type = SqlTypes.nameOf(constant.get("type"));
        String id = constant.get("type").text("id");
        if (constant.is("is_null")) {
            return id.equals("NULL") ? "NULL" : cast("NULL", type);
        }
        PlanNode value = constant.get("value");
        String sql = switch (id) {
            case "HUGEINT" -> literal(integer(value));
            case "DECIMAL" ->
                literal(new BigDecimal(
                                integer(value),
                                constant.get("type").get("type_info").number("scale"))
                        .toPlainString());
            case "UUID" ->
                literal(new UUID(
                        integer(value).shiftRight(Long.SIZE).longValue() ^ Long.MIN_VALUE,
                        integer(value).longValue()));
            case "DATE" -> sinceEpoch("make_date", integer(value), Integer.MAX_VALUE);
            case "TIMESTAMP", "TIMESTAMP WITH TIME ZONE" ->
                sinceEpoch("make_timestamp", integer(value), Long.MAX_VALUE);
            case "TIMESTAMP_NS" -> sinceEpoch("make_timestamp_ns", integer(value), Long.MAX_VALUE);
            case "TIME" -> timeOfDay(Duration.of(integer(value).longValue(), ChronoUnit.MICROS));
            case "INTERVAL" ->
                "to_months(" + value.text("months") + ") + to_days(" + value.text("days") + ") + to_microseconds("
                        + value.text("micros") + ")";
            case "LIST" -> value.children().stream().map(Literals::of).collect(Collectors.joining(", ", "[", "]"));
            default -> literal(value.json().getAsString());
        };
        return cast(sql, type);
    }

    private static BigInteger integer(PlanNode value) {
        return value.json().isJsonObject()
                ? new BigInteger(value.text("upper")).shiftLeft(Long.SIZE).add(new BigInteger(value.text("lower")))
                : value.json().getAsBigInteger();
    }

    private static String sinceEpoch(String function, BigInteger units, long infinity) {
        if (units.abs().longValue() == infinity) {
            return units.signum() > 0 ? "'infinity'" : "'-infinity'";
        }
        return function + "(" + units + ")";
    }

    private static String timeOfDay(Duration time) {
        return String.format(
                Locale.ROOT,
                "'%02d:%02d:%02d.%09d'",
                time.toHours(),
                time.toMinutesPart(),
                time.toSecondsPart(),
                time.toNanosPart());
    }
}
