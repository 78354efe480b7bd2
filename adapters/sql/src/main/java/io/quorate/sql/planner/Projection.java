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

    Projection(FragmentGraph graph, Relation input) {
        this.graph = graph;
        this.input = input;
    }

    Symbol add(Scalar scalar) {
        return scalar.asSymbol().orElseGet(() -> symbols.computeIfAbsent(scalar, each -> graph.newSymbol(each.type())));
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
        Map<Symbol, Sql> definitions = new TreeMap<>();
        symbols.forEach((scalar, symbol) -> definitions.put(symbol, scalar.canonical()));
        return definitions.isEmpty() ? input : input.select(definitions, Sql.of());
    }
}
