package io.quorate.sql.planner;

import io.quorate.sql.RefusedQueryException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One item of an ORDER BY. */
record SortKey(Symbol symbol, String direction) {
    static final String ASCENDING = "ASC NULLS LAST";

    /** The direction of one of DuckDB's bound orders. */
    static SortKey of(Symbol symbol, PlanNode order) {
        String direction = switch (order.type()) {
            case "ASCENDING" -> "ASC ";
            case "DESCENDING" -> "DESC ";
            default -> throw RefusedQueryException.unsupported("the order " + order.type());
        };
        return new SortKey(symbol, direction + order.text("null_order"));
    }

    /** The order, with its ties broken by the symbols. Rows that still tie are the same to whoever reads only those. */
    static List<SortKey> total(List<SortKey> order, Collection<Symbol> symbols) {
        Map<Symbol, SortKey> keys = new LinkedHashMap<>();
        order.forEach(key -> keys.putIfAbsent(key.symbol, key));
        symbols.forEach(symbol -> keys.putIfAbsent(symbol, new SortKey(symbol, ASCENDING)));
        return List.copyOf(keys.values());
    }

    static Sql clause(List<SortKey> order) {
        return Sql.clause(
                "ORDER BY",
                order.stream()
                        .map(key -> Sql.of(key.symbol, " ", key.direction))
                        .toList());
    }
}
