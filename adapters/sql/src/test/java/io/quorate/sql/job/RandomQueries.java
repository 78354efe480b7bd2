package io.quorate.sql.job;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Draws queries whose result SQL fixes, so that any difference from plain DuckDB is a bug. Every table and every subquery has
 * the same columns, which lets the operators nest freely: a and b are integers, d a decimal, f a double, and s a text.
 */
final class RandomQueries {
    private static final String COLUMNS = "a, b, d, f, s";

    private final Random random;
    private int names;

    RandomQueries(long seed) {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
    }

    /** Rows with many duplicates, and a NULL in one of so many values. The doubles are quarters, whose sums are exact. */
    static String table(int rows, int values, int nullOneIn) {
        IntFunction<String> draw = column -> "CASE WHEN hash(range || 'n" + column + rows + "') % " + nullOneIn
                + " > 0 THEN (hash(range || 'v" + column + rows + "') % " + values + ")::INTEGER - 1 END";
        return "SELECT " + draw.apply(0) + " AS a, " + draw.apply(1) + "::BIGINT AS b, (" + draw.apply(2)
                + " * 0.5)::DECIMAL(9,2) AS d, " + draw.apply(3) + " / 4 AS f, repeat('x', " + draw.apply(4)
                + ") AS s FROM range(" + rows + ")";
    }

    String query() {
        return relation(2 + random.nextInt(2));
    }

    String totalOrder() {
        List<String> columns = new ArrayList<>(List.of("a", "b", "d", "f", "s"));
        Collections.shuffle(columns, random);
        return columns.stream().map(column -> column + direction()).collect(Collectors.joining(", "));
    }

    private String direction() {
        return any("", " DESC") + any("", " NULLS FIRST");
    }

    private String any(String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private String from(int depth) {
        return depth <= 0 || random.nextInt(4) == 0
                ? any("large", "large", "medium", "medium", "small", "solid", "solid", "vacant")
                : "(" + relation(depth) + ")";
    }

    private String relation(int depth) {
        String x = from(depth - 1) + " x";
        return switch (random.nextInt(14)) {
            case 0 ->
                "SELECT " + number("x") + " AS a, " + number("x") + " AS b, d * 2 AS d, f + 1 AS f, s || 'x' AS s FROM "
                        + x + " WHERE " + condition("x");
            case 1, 2, 3 -> join(x, from(depth - 1) + " y");
            case 4, 5 -> aggregate(x);
            case 6 ->
                "SELECT DISTINCT "
                        + any(
                                "* FROM " + x,
                                "a, a AS b, d, 0.5::DOUBLE AS f, s FROM " + x,
                                "ON (" + keys() + ") * FROM " + x + " ORDER BY " + totalOrder());
            case 7 ->
                "SELECT * FROM " + x + any(" UNION", " UNION", " INTERSECT", " EXCEPT") + any(" ", " ALL ") + "SELECT "
                        + any(COLUMNS, "b, a, d, f, s") + " FROM " + any(x, from(depth - 1));
            case 8 ->
                "SELECT * FROM " + x + " ORDER BY " + totalOrder()
                        + any(" LIMIT 9", " LIMIT 20 OFFSET 3", " OFFSET 5", " LIMIT 1");
            case 9 ->
                "SELECT " + any("a", "rank() OVER (PARTITION BY s ORDER BY d)") + " AS a, " + window()
                        + " AS b, d, f, s FROM " + x;
            case 10, 11 -> "SELECT * FROM " + x + " WHERE " + test(depth) + any("", "", " OR " + condition("x"));
            case 12 -> "SELECT a, " + any("(" + test(depth) + ")::INTEGER", scalar(depth)) + " AS b, d, f, s FROM " + x;
            default -> {
                String name = "w" + names++;
                yield "WITH " + name + " AS " + any("", "MATERIALIZED ") + "(SELECT * FROM " + x + ") "
                        + join(name + " x", any(name, "(" + aggregate(name + " x") + ")") + " y");
            }
        };
    }

    private String number(String table) {
        String column = table + any(".a", ".b");
        return any(
                column,
                column,
                column,
                column + " + 1",
                column + " % 3",
                "coalesce(" + column + ", 0)",
                "nullif(" + column + ", 2)",
                "length(" + table + ".s)");
    }

    private String condition(String table) {
        return any(
                number(table) + any(" = ", " <> ", " < ", " >= ") + any("1", "3", number(table)),
                number(table)
                        + any(
                                " IS NULL",
                                " IS NOT NULL",
                                " IN (0, 2, 5)",
                                " NOT IN (1, 4)",
                                " BETWEEN 1 AND 4",
                                " IN (1, NULL)"),
                table + ".s" + any(" LIKE 'xx%'", " <> ''", " > 'x'"),
                "(" + table + ".d > 0.5" + any(" OR ", " AND ") + table + ".f <= 1)");
    }

    private String match() {
        String first = any(
                number("x") + " = " + number("y"),
                "x.a = y.a",
                "x.a = y.a",
                "x.b = y.a",
                "x.s = y.s",
                "x.d = y.a",
                "x.f = y.f",
                "x.a IS NOT DISTINCT FROM y.a");
        return first
                + any(
                        "",
                        "",
                        "",
                        " AND x.b = y.b",
                        " AND x.b < y.b",
                        " AND x.d <> y.d",
                        " AND x.b + y.b > 3",
                        " AND " + condition(any("x", "y")));
    }

    private String join(String x, String y) {
        String kind = any("INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI");
        String columns = Stream.of("a", "b", "d", "f", "s")
                .map(column -> (kind.matches("SEMI|ANTI") ? "x." : any("x.", "y.")) + column)
                .collect(Collectors.joining(", "));
        return "SELECT " + columns + " FROM " + x + " " + kind + " JOIN " + y + " ON "
                + any(match(), match(), match(), match(), "x.a > y.b + 5", "x.a + y.a = 9");
    }

    private String keys() {
        return any("a", "a", "b", "a, b", "b, a", "s", "a, s");
    }

    private String aggregate(String x) {
        String values =
                any("sum(d)", "max(d)", "sum(DISTINCT d)", "min(d) FILTER (WHERE f > 0)", "first(d ORDER BY f, d DESC)")
                        + " AS d, "
                        + any("sum(f)", "avg(d)", "min(f)", "median(f)", "avg(DISTINCT f)")
                                .replaceFirst("avg.*", "floor($0 * 4) / 4")
                        + " AS f, "
                        + any("max(s)", "min(s)", "left(string_agg(s, '|' ORDER BY s DESC), 30)", "max(DISTINCT s)")
                        + " AS s FROM " + x;
        String count =
                any("count(*)", "count(b)", "count(DISTINCT b)", "sum(b)", "count_if(b > 1)", "bit_or(b)") + "::BIGINT";
        return any(
                "SELECT a, " + count + " AS b, " + values + " GROUP BY a" + any("", " HAVING count(*) > 2"),
                "SELECT a, b, " + values + " GROUP BY "
                        + any("a, b", "ROLLUP (a, b)", "CUBE (a, b)", "a, ROLLUP (b)", "GROUPING SETS ((a), (a), (b))"),
                "SELECT a, grouping(b, a) AS b, " + values + " GROUP BY " + any("CUBE (a, x.b)", "a, ROLLUP (x.b)"),
                "SELECT max(a) AS a, " + count + " AS b, " + values);
    }

    private String window() {
        String partition = any("", "PARTITION BY " + keys(), "PARTITION BY " + keys());
        String tied = partition + " ORDER BY " + any("a", "b", "d") + direction();
        String total = partition + " ORDER BY " + totalOrder();
        return any(
                        any("rank()", "dense_rank()", "sum(b)", "count(*)") + " OVER (" + tied + ")",
                        any("sum(b)", "min(b)", "count(DISTINCT b)") + " OVER (" + tied
                                + any(" RANGE BETWEEN 2 PRECEDING AND 1 FOLLOWING)", " GROUPS 1 PRECEDING)"),
                        any("max(b)", "sum(f * 4)", "count(b) FILTER (WHERE d > 0)") + " OVER (" + partition + ")",
                        any("row_number()", "ntile(3)", "lag(b)", "lead(b, 2, 7)", "first_value(b)") + " OVER (" + total
                                + ")",
                        any("sum(b)", "last_value(b)", "nth_value(b, 2)", "first_value(b IGNORE NULLS)") + " OVER ("
                                + total + " ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING)")
                + "::BIGINT";
    }

    private String test(int depth) {
        String rows =
                " FROM " + from(depth - 1) + " y WHERE " + any(match(), match(), condition("y"), "y.b > x.b") + ")";
        return any(
                any("", "NOT ") + "EXISTS (SELECT 1" + rows,
                number("x") + any(" IN", " NOT IN", " NOT IN", " > ANY", " <= ALL") + " (SELECT " + number("y") + rows,
                number("x") + any(" < ", " = ") + scalar(depth));
    }

    private String scalar(int depth) {
        String rows = " FROM " + from(depth - 1) + " y WHERE " + any(match(), match(), condition("y"));
        return any(
                "(SELECT " + any("count(*)", "max(y.b)", "sum(y.a)::BIGINT") + rows + ")",
                "(SELECT y.b" + rows + " ORDER BY y.b LIMIT 1)");
    }
}
