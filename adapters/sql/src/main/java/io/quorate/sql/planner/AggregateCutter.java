package io.quorate.sql.planner;

import static io.quorate.sql.planner.Relation.concat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Cuts GROUP BY and DISTINCT. Where partial results can be merged, each task aggregates its own rows before the exchange. */
record AggregateCutter(FragmentGraph graph) {
    /** A guess, for want of statistics. */
    private static final int ROWS_PER_GROUP = 4;

    Relation distinct(Relation input) {
        List<Symbol> keys = input.columns().stream().distinct().toList();
        Relation partial = input.distribution().keepsTogether(keys) ? input : group(input, keys, Map.of());
        List<SortKey> kept = input.order().stream()
                .takeWhile(key -> keys.contains(key.symbol()))
                .toList();
        return group(graph.bringTogether(partial, keys), keys, Map.of())
                .withTies(SortKey.total(kept, keys))
                .withSize(input.size());
    }

    Relation cut(PlanNode aggregate, Relation input) {
        Projection before = new Projection(graph, input);
        List<List<Integer>> sets =
                aggregate.list("grouping_sets").stream().map(PlanNode::numbers).toList();
        List<Scalar> expressions = input.expressions().scalars(aggregate.list("groups"));
        boolean hasSets = sets.size() > 1 || sets.stream().anyMatch(set -> set.size() < expressions.size());
        // Two keys that are always equal still differ in a set that has only one of them.
        List<Symbol> groups = expressions.stream()
                .map(key -> hasSets ? before.addCopy(key) : before.add(key))
                .toList();
        List<Symbol> keys = groups.stream().distinct().toList();
        Accumulation accumulation = new Accumulation();
        List<Scalar> results = aggregate.list("expressions").stream()
                .map(call -> accumulation.add(call, before, input))
                .toList();

        // A row belongs to a group of every set, so only the keys that all sets have can divide the rows.
        List<Symbol> common = IntStream.range(0, groups.size())
                .filter(place -> sets.stream().allMatch(set -> set.contains(place)))
                .mapToObj(groups::get)
                .distinct()
                .toList();
        Relation rows = before.relation();
        Map<Symbol, Sql> definitions = new TreeMap<>(accumulation.whole);
        if (!rows.distribution().keepsTogether(common)) {
            if (accumulation.merged.size() == accumulation.whole.size()) {
                rows = group(rows, keys, accumulation.partial);
                definitions.putAll(accumulation.merged);
            } else if (accumulation.allDistinct) {
                rows = group(
                        rows,
                        List.copyOf(Sql.of(Sql.list(keys), Sql.list(definitions.values()))
                                .reads()),
                        Map.of());
            }
        }
        List<Symbol> markers = new ArrayList<>();
        for (PlanNode function : aggregate.list("grouping_functions")) {
            Symbol marker = graph.newSymbol("BIGINT");
            markers.add(marker);
            definitions.put(marker, Sql.of("grouping", tuple(groups, function.numbers())));
        }
        List<Symbol> identity = new ArrayList<>(keys);
        if (hasSets && !keys.isEmpty()) {
            // A total has the same keys as a group of NULLs.
            Symbol set = graph.newSymbol("BIGINT");
            identity.add(set);
            definitions.put(set, Sql.of("grouping(", Sql.list(keys), ")"));
        }
        rows = graph.bringTogether(rows, common);
        Relation grouped = hasSets
                ? rows.select(
                        definitions,
                        Sql.of(
                                " GROUP BY GROUPING SETS (",
                                Sql.list(sets.stream()
                                        .map(set -> tuple(groups, set))
                                        .toList()),
                                ")"))
                : group(rows, keys, definitions);

        Projection after = new Projection(
                graph, grouped.withDistribution(grouped.distribution().knownBy(common)));
        List<Symbol> values = results.stream().map(after::add).toList();
        return after.relation()
                .withColumns(concat(concat(groups, values), markers))
                .identifiedBy(identity)
                .withSize(sizeAfter(input, keys));
    }

    private static Sql tuple(List<Symbol> groups, List<Integer> places) {
        return Sql.of("(", Sql.list(places.stream().map(groups::get).toList()), ")");
    }

    private static Relation group(Relation rows, List<Symbol> keys, Map<Symbol, Sql> aggregates) {
        return rows.select(aggregates, Sql.of(" GROUP BY ", keys.isEmpty() ? "()" : Sql.list(keys)))
                .identifiedBy(keys)
                .withSize(sizeAfter(rows, keys));
    }

    private static RowEstimate sizeAfter(Relation rows, List<Symbol> keys) {
        return keys.isEmpty()
                ? RowEstimate.of(1)
                : new RowEstimate(
                        rows.size().unfiltered() / ROWS_PER_GROUP, rows.size().selectivity());
    }

    /** The accumulators of one operator, written both for one step and for two. */
    private final class Accumulation {
        final Map<Symbol, Sql> whole = new TreeMap<>();
        final Map<Symbol, Sql> partial = new TreeMap<>();
        final Map<Symbol, Sql> merged = new TreeMap<>();
        boolean allDistinct = true;

        /** Returns the call's value, over its accumulators. */
        Scalar add(PlanNode node, Projection before, Relation input) {
            AggregateCall call = AggregateCall.of(node);
            boolean distinct = node.text("aggregate_type").equals("DISTINCT") && !AggregateCall.choosesRow(node);
            List<Symbol> arguments = before.addAll(node.children());
            Optional<Symbol> filter = node.find("filter").map(before::add);
            List<SortKey> asked = before.addOrders(
                    node.find("order_bys").map(by -> by.list("orders")).orElse(List.of()));
            List<SortKey> order = !distinct && AggregateCall.showsOrder(node) ? input.totalOrder(asked) : asked;
            allDistinct &= distinct;
            List<Symbol> values = new ArrayList<>();
            for (AggregateCall.Accumulator accumulator : call.accumulators()) {
                Symbol value = graph.newSymbol(accumulator.type());
                Sql sql = Sql.cast(accumulator.call(distinct, arguments, order, filter), value.type());
                values.add(value);
                whole.put(value, sql);
                if (accumulator.merge().isPresent() && !distinct) {
                    Symbol part = graph.newSymbol(value.type());
                    partial.put(part, new Scalar(sql, part.type()).canonical());
                    merged.put(value, Sql.cast(accumulator.merge().get().apply(part), value.type()));
                }
            }
            return call.finish().apply(values);
        }
    }
}
