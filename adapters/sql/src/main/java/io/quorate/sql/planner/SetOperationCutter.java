package io.quorate.sql.planner;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Cuts UNION, INTERSECT and EXCEPT. */
record SetOperationCutter(FragmentGraph graph) {
    Relation cut(PlanNode operation, List<Relation> inputs) {
        String keyword = operation.type().substring("LOGICAL_".length());
        boolean isUnion = keyword.equals("UNION");
        boolean keepsDuplicates = operation.is("setop_all");
        List<String> types = typesOf(inputs.get(0));
        if (types.size() != operation.number("column_count")
                || !inputs.stream().allMatch(input -> typesOf(input).equals(types))) {
            throw new IllegalStateException("the inputs of " + keyword + " have different columns");
        }
        double rows = inputs.stream().mapToDouble(Relation::rows).sum();
        List<Symbol> columns = types.stream().map(graph::newSymbol).toList();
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
        String operator = " " + keyword + (isUnion || keepsDuplicates ? " ALL " : " ");
        Relation.Subquery query = (wanted, reads) -> {
            List<Symbol> kept = isUnion ? List.copyOf(wanted) : columns;
            List<Integer> places = kept.stream().map(columns::indexOf).toList();
            String operands = placed.stream()
                    .map(input -> input.writeColumns(places, reads))
                    .collect(Collectors.joining(operator));
            return "(SELECT " + Relation.selectList(wanted, Map.of()).text() + " FROM (" + operands + ") AS operands("
                    + (kept.isEmpty() ? "present" : Sql.list(kept).text()) + "))";
        };
        Relation result = new Relation(query, columns, distribution, List.of(), RowEstimate.of(rows));
        return isUnion && !keepsDuplicates ? new AggregateCutter(graph).distinct(result) : result;
    }

    private static List<String> typesOf(Relation relation) {
        return relation.columns().stream().map(Symbol::type).toList();
    }
}
