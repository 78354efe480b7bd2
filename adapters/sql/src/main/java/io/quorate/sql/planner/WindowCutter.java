package io.quorate.sql.planner;

import static io.quorate.sql.planner.AllowedFunctions.words;
import static io.quorate.sql.planner.Relation.concat;

import io.quorate.sql.RefusedQueryException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Cuts one operator's window functions. Where SQL leaves the order of tied rows open, they are numbered in the input's
 * total order, once for each PARTITION BY and ORDER BY. From then on that number tells equal rows apart.
 */
final class WindowCutter {
    /** These give tied rows one value, so ties must stay. */
    private static final Set<String> RANKS = words("rank dense_rank rank_dense percent_rank cume_dist");

    private static final Set<String> POSITIONAL = words("row_number ntile lag lead");
    private static final Set<String> OF_THE_FRAME = words("first_value last_value nth_value");

    static final Set<String> NAMES = Set.copyOf(concat(concat(RANKS, POSITIONAL), OF_THE_FRAME));

    private static final String WHOLE_PARTITION = " ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING";

    private record WindowOrder(List<Symbol> partitions, List<SortKey> order) {}

    private final FragmentGraph graph;
    private final Relation input;
    private final Map<WindowOrder, Symbol> rowNumbers = new LinkedHashMap<>();
    private Relation rows;

    private WindowCutter(FragmentGraph graph, Relation input) {
        this.graph = graph;
        this.input = input;
        this.rows = input;
    }

    private record WindowCall(PlanNode node, WindowOrder window, List<Symbol> arguments, Optional<Symbol> filter) {
        String name() {
            return node.type().substring("WINDOW_".length()).toLowerCase(Locale.ROOT);
        }

        boolean countsRows() {
            return node.text("start").endsWith("_ROWS") || node.text("end").endsWith("_ROWS");
        }

        boolean startsAtFirstRow() {
            return node.text("start").equals("UNBOUNDED_PRECEDING");
        }

        boolean spansPartition() {
            return startsAtFirstRow()
                    && (node.text("end").equals("UNBOUNDED_FOLLOWING")
                            || (window.order.isEmpty() && node.text("end").equals("CURRENT_ROW_RANGE")));
        }
    }

    static Relation cut(FragmentGraph graph, PlanNode operator, Relation input) {
        Projection before = new Projection(graph, input);
        List<WindowCall> calls = operator.list("expressions").stream()
                .map(node -> parse(node, before))
                .toList();
        WindowCutter cutter = new WindowCutter(graph, before.relation());
        List<Symbol> values = calls.stream().map(cutter::add).toList();
        // As in DuckDB, a window over all rows leaves them in its order.
        List<SortKey> sorted = calls.stream()
                .map(WindowCall::window)
                .filter(window -> window.partitions.isEmpty() && !window.order.isEmpty())
                .findFirst()
                .map(WindowOrder::order)
                .orElse(List.of());
        return cutter.rows.withColumns(concat(input.columns(), values)).withTies(cutter.rows.totalOrder(sorted));
    }

    /** The first row, in this order, of those that agree on the keys. */
    static Relation firstOfEach(FragmentGraph graph, Relation input, List<Symbol> keys, List<SortKey> order) {
        WindowCutter cutter = new WindowCutter(graph, graph.bringTogether(input, keys));
        Symbol number = cutter.rowNumber(new WindowOrder(keys, order));
        return cutter.rows.where(List.of(Sql.of(number, " = 1")));
    }

    private static WindowCall parse(PlanNode node, Projection before) {
        if (!node.list("arg_orders").isEmpty()) {
            throw RefusedQueryException.unsupported("ORDER BY among a window function's arguments");
        }
        if (!node.text("exclude_clause").equals("NO_OTHER")) {
            throw RefusedQueryException.unsupported("EXCLUDE in a window");
        }
        List<Symbol> arguments = new ArrayList<>(before.addAll(node.children()));
        node.find("offset_expr").map(before::add).ifPresent(arguments::add);
        node.find("default_expr").map(before::add).ifPresent(arguments::add);
        WindowOrder window =
                new WindowOrder(before.addAll(node.list("partitions")), before.addOrders(node.list("orders")));
        return new WindowCall(node, window, arguments, node.find("filters").map(before::add));
    }

    private Symbol add(WindowCall call) {
        rows = graph.bringTogether(rows, call.window.partitions);
        String name = call.name();
        if (name.equals("aggregate")) {
            return addAggregate(call);
        }
        if (!NAMES.contains(name)) {
            throw AllowedFunctions.refusal(name);
        }
        // The other functions take no notice of a frame.
        Sql asked = frame(call);
        Sql frame = OF_THE_FRAME.contains(name) ? asked : Sql.of();
        if (name.equals("row_number")) {
            return rowNumber(call.window);
        }
        boolean ignoresNulls = call.node.is("ignore_nulls");
        Sql function = Sql.of(name, "(", Sql.list(call.arguments), ignoresNulls ? " IGNORE NULLS)" : ")");

        if (OF_THE_FRAME.contains(name)) {
            boolean isFirstOfPartition = name.equals("first_value")
                    && !ignoresNulls
                    && call.startsAtFirstRow()
                    && call.node.text("end").equals("CURRENT_ROW_RANGE");
            if (!call.countsRows() && !call.spansPartition() && !isFirstOfPartition) {
                return chooseAmongPeers(call, frame, ignoresNulls);
            }
        }
        return define(
                function,
                RANKS.contains(name) ? call.window : withoutTies(call.window),
                frame,
                Expressions.typeOf(call.node));
    }

    /** The frame needs its ties, and the choice must have none. So the frame gives a row's number, and that gives the value. */
    private Symbol chooseAmongPeers(WindowCall call, Sql frame, boolean ignoresNulls) {
        boolean isNth = call.name().equals("nth_value");
        if (isNth && ignoresNulls) {
            throw RefusedQueryException.unsupported(
                    "nth_value with IGNORE NULLS over this frame", "give the window a frame of ROWS");
        }
        Symbol value = call.arguments.get(0);
        Symbol number = rowNumber(call.window);
        Sql counted = ignoresNulls ? Sql.of("CASE WHEN ", value, " IS NOT NULL THEN ", number, " END") : Sql.of(number);
        Function<String, Symbol> edge =
                function -> define(Sql.of(function, "(", counted, ")"), call.window, frame, "BIGINT");
        Sql chosen = Sql.of(edge.apply(call.name().equals("last_value") ? "max" : "min"));
        if (isNth) {
            Symbol place = call.arguments.get(1);
            Sql length = Sql.of(edge.apply("max"), " - ", chosen, " + 1");
            chosen = Sql.of("CASE WHEN ", place, " BETWEEN 1 AND ", length, " THEN ", chosen, " + ", place, " - 1 END");
        }
        return define(
                Sql.of("nth_value(", value, ", ", chosen, ")"),
                withoutTies(call.window),
                Sql.of(WHOLE_PARTITION),
                Expressions.typeOf(call.node));
    }

    private Symbol addAggregate(WindowCall call) {
        AggregateCall aggregate = AggregateCall.of(call.node);
        if (aggregate.accumulators().stream().anyMatch(AggregateCall.Accumulator::needsOrder)) {
            throw RefusedQueryException.unsupported("the function " + call.node.text("name") + " over a window");
        }
        boolean addsDoubles = AggregateCall.addsDoubles(call.node);
        if (addsDoubles && !call.spansPartition()) {
            throw RefusedQueryException.unsupported(
                    "the function " + call.node.text("name") + " of DOUBLE over a moving frame",
                    "cast its argument to DECIMAL");
        }
        // With DISTINCT, DuckDB would work out the long sum again for each row.
        boolean marks = call.node.is("distinct") && addsDoubles;
        Optional<Symbol> filter = marks ? Optional.of(markDistinct(call)) : call.filter;
        List<Symbol> values = new ArrayList<>();
        for (AggregateCall.Accumulator accumulator : aggregate.accumulators()) {
            Sql function = accumulator.call(call.node.is("distinct") && !marks, call.arguments, List.of(), filter);
            WindowOrder window = call.countsRows()
                    ? withoutTies(call.window)
                    : call.spansPartition() ? new WindowOrder(call.window.partitions, List.of()) : call.window;
            values.add(define(function, window, frame(call), accumulator.type()));
        }
        Projection after = new Projection(graph, rows);
        Symbol value = after.add(aggregate.finish().apply(values));
        rows = after.relation();
        return value;
    }

    /** True in one row for each of a partition's values that pass the filter. Which row that is shows nowhere. */
    private Symbol markDistinct(WindowCall call) {
        List<Symbol> keys = concat(
                concat(call.window.partitions, call.arguments),
                call.filter.stream().toList());
        Sql isFirst = Sql.of(over(Sql.of("row_number()"), new WindowOrder(keys, List.of()), Sql.of()), " = 1");
        Symbol mark = graph.newSymbol("BOOLEAN");
        rows = rows.select(
                Map.of(
                        mark,
                        call.filter
                                .map(passes -> Sql.of(isFirst, " AND ", passes))
                                .orElse(isFirst)),
                Sql.of());
        return mark;
    }

    private WindowOrder withoutTies(WindowOrder window) {
        return new WindowOrder(window.partitions, SortKey.total(List.of(), List.of(rowNumber(window))));
    }

    private Symbol rowNumber(WindowOrder window) {
        return rowNumbers.computeIfAbsent(window, this::defineRowNumber);
    }

    private Symbol defineRowNumber(WindowOrder window) {
        Symbol number = graph.newSymbol("BIGINT");
        Sql call = over(
                Sql.of("row_number()"), new WindowOrder(window.partitions, rows.totalOrder(window.order)), Sql.of());
        rows = rows.select(Map.of(number, call), Sql.of()).withTies(SortKey.total(rows.ties(), List.of(number)));
        return number;
    }

    private Symbol define(Sql function, WindowOrder window, Sql frame, String type) {
        Symbol value = graph.newSymbol(type);
        rows = rows.select(Map.of(value, Sql.cast(over(function, window, frame), type)), Sql.of());
        return value;
    }

    private static Sql over(Sql function, WindowOrder window, Sql frame) {
        return Sql.of(
                function,
                " OVER (",
                Sql.clause("PARTITION BY", window.partitions),
                SortKey.clause(window.order),
                frame,
                ")");
    }

    private Sql frame(WindowCall call) {
        if (call.spansPartition()) {
            return Sql.of(WHOLE_PARTITION);
        }
        boolean countsGroups = call.node.text("start").endsWith("_GROUPS")
                || call.node.text("end").endsWith("_GROUPS");
        String unit = call.countsRows() ? " ROWS" : countsGroups ? " GROUPS" : " RANGE";
        return Sql.of(unit, " BETWEEN ", bound(call.node, "start"), " AND ", bound(call.node, "end"));
    }

    private String bound(PlanNode call, String end) {
        String bound = call.text(end).replaceFirst("_(ROWS|RANGE|GROUPS)$", "").replace('_', ' ');
        if (!bound.startsWith("EXPR")) {
            return bound;
        }
        PlanNode expression = call.get(end + "_expr");
        return (call.text(end).endsWith("_RANGE") ? distanceIn(expression, call) : Optional.of(expression))
                .filter(distance -> distance.type().equals("VALUE_CONSTANT"))
                .map(distance -> Literals.of(distance.get("value")) + bound.substring("EXPR".length()))
                .orElseThrow(() -> RefusedQueryException.unsupported(
                        "this bound of a window's frame", "use a constant above zero, or CURRENT ROW"));
    }

    /** The plan holds a bound of RANGE as the sort key plus or minus the distance. */
    private Optional<PlanNode> distanceIn(PlanNode bound, PlanNode call) {
        Sql key = input.expressions().sql(uncast(call.list("orders").get(0).get("expression")));
        return Optional.of(uncast(bound))
                .filter(sum -> List.of("+", "-").contains(sum.text("name"))
                        && sum.children().size() == 2)
                .filter(sum ->
                        input.expressions().sql(uncast(sum.children().get(0))).equals(key))
                .map(sum -> sum.children().get(1));
    }

    private static PlanNode uncast(PlanNode expression) {
        return expression.type().equals("OPERATOR_CAST") ? uncast(expression.get("child")) : expression;
    }
}
