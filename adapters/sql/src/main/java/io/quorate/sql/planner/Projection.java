package io.quorate.sql.planner;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Gives symbols to expressions over a relation, and then the relation in which they can be read. */
final class Projection {
    private final FragmentGraph graph;
    private final Relation input;
    private final Map<Scalar, Symbol> symbols = new LinkedHashMap<>();
    private final Map<Symbol, Sql> definitions = new TreeMap<>();

    Projection(FragmentGraph graph, Relation input) {
        this.graph = graph;
        this.input = input;
    }

    Symbol add(Scalar scalar) {
        return scalar.asSymbol().orElseGet(() -> symbols.computeIfAbsent(scalar, this::addCopy));
    }

    /** With a symbol that no other expression has. */
    Symbol addCopy(Scalar scalar) {
        Symbol symbol = graph.newSymbol(scalar.type());
        definitions.put(symbol, scalar.canonical());
        return symbol;
    }

    Symbol add(PlanNode expression) {
        return add(input.expressions().scalar(expression));
    }

    List<Symbol> addAll(List<PlanNode> expressions) {
        return expressions.stream().map(this::add).toList();
    }

    List<SortKey> addOrders(List<PlanNode> orders) {
        return orders.stream()
                .map(order -> SortKey.of(add(order.get("expression")), order))
                .toList();
    }

    Relation relation() {
        return definitions.isEmpty() ? input : input.select(definitions, Sql.of());
    }
}
