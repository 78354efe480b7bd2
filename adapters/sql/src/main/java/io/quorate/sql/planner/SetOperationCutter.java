package io.quorate.sql.planner;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Cuts UNION, INTERSECT and EXCEPT. */
record SetOperationCutter(FragmentGraph graph, AggregateCutter aggregates) {
    private static final String UNION_ALL = "UNION ALL";

    Relation cut(PlanNode operation, List<Relation> inputs) {
        String keyword = operation.type().substring("LOGICAL_".length());
        boolean keepsDuplicates = operation.is("setop_all");
        List<String> types = typesOf(inputs.get(0));
        if (types.size() != operation.number("column_count")
                || !inputs.stream().allMatch(input -> typesOf(input).equals(types))) {
            throw new IllegalStateException("the inputs of " + keyword + " have different columns");
        }
        List<Symbol> columns = types.stream().map(graph::newSymbol).toList();
        if (!keyword.equals("UNION")) {
            return combine(keyword + (keepsDuplicates ? " ALL" : ""), inputs, columns);
        }
        return keepsDuplicates ? append(inputs, columns) : aggregates.distinct(combine(UNION_ALL, inputs, columns));
    }

    /** One input after another, each in its own order. Their keys travel in further columns, which they share if they can. */
    private Relation append(List<Relation> inputs, List<Symbol> columns) {
        Symbol inputNumber = graph.newSymbol("INTEGER");
        List<SortKey> ties = new ArrayList<>(SortKey.total(List.of(), List.of(inputNumber)));
        List<Map<Symbol, Sql>> keys = new ArrayList<>();
        for (Relation input : inputs) {
            Map<Symbol, Sql> values = new HashMap<>(Map.of(inputNumber, Sql.of(keys.size())));
            int place = 0;
            for (SortKey key : input.totalOrder()) {
                place = placeFor(key, ties, place + 1);
                values.put(ties.get(place).symbol(), Sql.of(key.symbol()));
            }
            keys.add(values);
        }
        List<Symbol> further = ties.stream().map(SortKey::symbol).toList();
        List<Relation> widened = new ArrayList<>();
        for (Relation input : inputs) {
            Map<Symbol, Sql> values = keys.get(widened.size());
            further.forEach(symbol -> values.putIfAbsent(symbol, Sql.cast("NULL", symbol.type())));
            widened.add(input.select(values, Sql.of()).withColumns(Relation.concat(input.columns(), further)));
        }
        return combine(UNION_ALL, widened, Relation.concat(columns, further))
                .withColumns(columns)
                .withTies(ties);
    }

    /** The first place from {@code start} on that has the key's type and direction. It is added if there is none. */
    private int placeFor(SortKey key, List<SortKey> ties, int start) {
        String type = key.symbol().type();
        for (int place = start; place < ties.size(); place++) {
            SortKey tie = ties.get(place);
            if (tie.symbol().type().equals(type) && tie.direction().equals(key.direction())) {
                return place;
            }
        }
        ties.add(new SortKey(graph.newSymbol(type), key.direction()));
        return ties.size() - 1;
    }

    private Relation combine(String operator, List<Relation> inputs, List<Symbol> columns) {
        boolean isUnion = operator.equals(UNION_ALL);
        double rows = inputs.stream().mapToDouble(Relation::rows).sum();
        List<Relation> placed;
        Distribution distribution;
        if (graph.areFew(rows) || inputs.stream().allMatch(Relation::isSingle)) {
            placed = inputs.stream().map(graph::gather).toList();
            distribution = Distribution.single(placed.stream()
                    .mapToDouble(input -> input.distribution().gatheredRows())
                    .sum());
        } else if (isUnion) {
            placed = inputs.stream().map(graph::partition).toList();
            distribution = Distribution.SPREAD;
        } else {
            placed = inputs.stream()
                    .map(input -> graph.hash(input, input.columns()))
                    .toList();
            distribution = Distribution.hashed(columns.stream().map(Set::of).toList());
        }
        Relation.Subquery query = (wanted, reads) -> {
            List<Symbol> kept = isUnion ? List.copyOf(wanted) : columns;
            List<Integer> places = kept.stream().map(columns::indexOf).toList();
            String operands = placed.stream()
                    .map(input -> input.writeColumns(places, reads))
                    .collect(Collectors.joining(" " + operator + " "));
            return "(SELECT " + Relation.selectList(wanted, Map.of()).text() + " FROM (" + operands + ") AS operands("
                    + (kept.isEmpty() ? "present" : Sql.list(kept).text()) + "))";
        };
        return new Relation(
                query, columns, distribution, List.of(), SortKey.total(List.of(), columns), RowEstimate.of(rows));
    }

    private static List<String> typesOf(Relation relation) {
        return relation.columns().stream().map(Symbol::type).toList();
    }
}
