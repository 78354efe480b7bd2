package io.quorate.sql.planner;

import java.util.Optional;

/** An expression with its type. */
record Scalar(Sql sql, String type) {
    static Scalar of(Symbol symbol) {
        return new Scalar(Sql.of(symbol), symbol.type());
    }

    /** The symbol, if the expression is nothing else. */
    Optional<Symbol> asSymbol() {
        return sql.reads().stream()
                .filter(symbol -> symbol.name().equals(sql.text()))
                .findFirst();
    }

    /**
     * Without negative zero, and with one NaN. Those compare equal to their twins but print differently, so which twin a
     * sort, a group or a minimum keeps would depend on the order of rows. The sign of a NaN depends on the processor too.
     */
    Sql canonical() {
        return SqlTypes.isFloating(type)
                ? Sql.of(
                        "(CASE WHEN isnan(",
                        sql,
                        ") THEN ",
                        Sql.cast("'nan'", type),
                        " ELSE ",
                        sql,
                        " + ",
                        Sql.cast(0, type),
                        " END)")
                : sql;
    }
}
