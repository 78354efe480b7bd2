package io.quorate.sql.planner;

import io.quorate.sql.Fragment;
import io.quorate.sql.QueryTable;
import io.quorate.sql.RefusedQueryException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The allow-list of operators. It walks DuckDB's optimised plan from the scans up, and cuts it where rows must move. */
final class PlanCutter {
    /** DuckDB takes no higher LIMIT in SQL, though its plan gives one for LIMIT ALL. */
    private static final long ENDLESS_ROWS = 1L << 62;

    private final FragmentGraph graph;
    private final ScanCutter scans;
    private final AggregateCutter aggregates;
    private final Map<Integer, Relation> commonTables = new TreeMap<>();

    /** For each correlated subquery that is being cut, innermost first: the outer columns that it refers to. */
    private final Deque<Relation> outerRows = new ArrayDeque<>();

    PlanCutter(FragmentGraph graph, Map<String, QueryTable> tablesByFile, List<Fragment.TableScan> allScans) {
        this.graph = graph;
        this.scans = new ScanCutter(graph, tablesByFile, allScans);
        this.aggregates = new AggregateCutter(graph);
    }

    Relation cut(PlanNode operator) {
        String type = operator.type().replaceFirst("^LOGICAL_", "");
        return switch (type) {
            case "GET" -> scans.cut(operator);
            case "DUMMY_SCAN" -> constants(List.of("INTEGER"), List.of(Sql.of("0")));
            case "EMPTY_RESULT" -> noRows(operator);
            case "EXPRESSION_GET" -> values(operator);
            case "PROJECTION" -> project(operator);
            case "FILTER" -> filter(operator);
            case "ORDER_BY" -> order(operator);
            case "LIMIT" -> limit(operator);
            case "DISTINCT" -> distinct(operator);
            case "AGGREGATE_AND_GROUP_BY" -> aggregates.cut(operator, input(operator, 0));
            case "WINDOW" -> WindowCutter.cut(graph, operator, input(operator, 0));
            case "COMPARISON_JOIN", "ANY_JOIN", "CROSS_PRODUCT" ->
                new JoinCutter(graph, operator, input(operator, 0), input(operator, 1)).cut();
            case "DELIM_JOIN" -> correlatedJoin(operator);
            case "DELIM_GET" -> aggregates.distinct(withNewSymbols(outerRows.element()));
            case "UNION", "INTERSECT", "EXCEPT" ->
                new SetOperationCutter(graph, aggregates)
                        .cut(
                                operator,
                                operator.children().stream().map(this::cut).toList());
            case "MATERIALIZED_CTE" -> {
                commonTables.put(operator.number("table_index"), graph.share(input(operator, 0)));
                yield input(operator, 1);
            }
            case "CTE_REF" -> withNewSymbols(commonTables.get(operator.number("cte_index")));
            default -> throw RefusedQueryException.unsupported(type.replace('_', ' '));
        };
    }

    private Relation input(PlanNode operator, int place) {
        return cut(operator.children().get(place));
    }

    private Relation noRows(PlanNode operator) {
        List<String> types =
                operator.list("return_types").stream().map(SqlTypes::nameOf).toList();
        Sql nulls = Sql.list(types.stream().map(type -> Sql.cast("NULL", type)).toList());
        return constants(types, List.of(nulls)).where(List.of(Sql.of("false")));
    }

    private Relation values(PlanNode operator) {
        if (!operator.children().get(0).type().equals("LOGICAL_DUMMY_SCAN")) {
            throw RefusedQueryException.unsupported("VALUES that refer to a table");
        }
        Expressions constant = new Expressions(List.of());
        return constants(
                operator.list("expr_types").stream().map(SqlTypes::nameOf).toList(),
                operator.list("expressions").stream()
                        .map(row -> Sql.list(constant.scalars(row.items()).stream()
                                .map(Scalar::canonical)
                                .toList()))
                        .toList());
    }

    private Relation constants(List<String> types, List<Sql> rows) {
        List<Symbol> columns = types.stream().map(graph::newSymbol).toList();
        Map<Symbol, Sql> typed =
                columns.stream().collect(Collectors.toMap(symbol -> symbol, symbol -> Sql.cast(symbol, symbol.type())));
        Symbol place = graph.newSymbol("INTEGER");
        List<Sql> numbered = IntStream.range(0, rows.size())
                .mapToObj(row -> Sql.of("(", row, ", ", rows.get(row), ")"))
                .toList();
        Relation.Subquery query = (wanted, reads) -> "(SELECT "
                + Relation.selectList(wanted, typed).text() + " FROM (VALUES "
                + Sql.list(numbered).text() + ") AS constants(" + place.name() + ", "
                + Sql.list(columns).text() + "))";
        List<SortKey> ties = SortKey.total(List.of(), List.of(place));
        return new Relation(query, columns, Distribution.CONSTANT, List.of(), ties, RowEstimate.of(rows.size()));
    }

    private Relation project(PlanNode operator) {
        Projection projection = new Projection(graph, input(operator, 0));
        List<Symbol> columns = projection.addAll(operator.list("expressions"));
        return projection.relation().withColumns(columns);
    }

    private Relation filter(PlanNode operator) {
        Relation input = input(operator, 0);
        List<Integer> kept = operator.get("projection_map").numbers();
        return input.where(input.expressions().each(operator.list("expressions")))
                .withColumns(
                        kept.isEmpty()
                                ? input.columns()
                                : kept.stream().map(input.columns()::get).toList());
    }

    private Relation order(PlanNode operator) {
        Projection projection = new Projection(graph, input(operator, 0));
        List<SortKey> order = projection.addOrders(operator.list("orders"));
        Relation rows = projection.relation();
        return rows.withTies(rows.totalOrder()).withOrder(order);
    }

    /** Each task keeps its own first rows, among which are the first of all. */
    private Relation limit(PlanNode operator) {
        Relation rows = input(operator, 0);
        OptionalLong limit = count(operator.get("limit_val"));
        long offset = count(operator.get("offset_val")).orElse(0);
        if (limit.isEmpty() || limit.getAsLong() >= ENDLESS_ROWS - offset) {
            return slice(graph.gather(rows), " OFFSET " + offset);
        }
        RowEstimate size = RowEstimate.of(Math.min(rows.rows(), (double) limit.getAsLong() + offset));
        if (!rows.isSingle()) {
            rows = graph.gather(
                    slice(rows, " LIMIT " + (limit.getAsLong() + offset)).withSize(size));
        }
        return slice(rows, " LIMIT " + limit.getAsLong() + " OFFSET " + offset).withSize(size);
    }

    private static Relation slice(Relation rows, String bounds) {
        return rows.select(Map.of(), Sql.of(SortKey.clause(rows.totalOrder()), bounds));
    }

    private static OptionalLong count(PlanNode bound) {
        return switch (bound.type()) {
            case "UNSET" -> OptionalLong.empty();
            case "CONSTANT_VALUE" -> OptionalLong.of(Long.parseLong(bound.text("constant_integer")));
            default ->
                throw RefusedQueryException.unsupported(
                        "a LIMIT or OFFSET that is computed or a percentage", "give a number");
        };
    }

    private Relation distinct(PlanNode operator) {
        Relation input = input(operator, 0);
        Projection projection = new Projection(graph, input);
        List<Symbol> keys = projection.addAll(operator.list("distinct_targets"));
        List<SortKey> order = projection.addOrders(
                operator.find("order_by").map(by -> by.list("orders")).orElse(List.of()));
        if (keys.containsAll(input.columns())) {
            return aggregates.distinct(input);
        }
        return WindowCutter.firstOfEach(graph, projection.relation(), keys, order);
    }

    /** The right side is computed once for each distinct value of the left columns that it refers to. */
    private Relation correlatedJoin(PlanNode operator) {
        if (operator.is("delim_flipped")) {
            throw RefusedQueryException.unsupported("this correlated subquery");
        }
        Projection projection = new Projection(graph, input(operator, 0));
        List<Symbol> correlated = projection.addAll(operator.list("duplicate_eliminated_columns"));
        Relation left = graph.share(projection.relation());
        outerRows.push(left.withColumns(correlated));
        Relation right = input(operator, 1);
        outerRows.pop();
        return new JoinCutter(graph, operator, left, right).cut();
    }

    private Relation withNewSymbols(Relation shared) {
        Map<Symbol, Sql> definitions = new TreeMap<>();
        Map<Symbol, Symbol> renamed = new TreeMap<>();
        UnaryOperator<Symbol> rename = old -> {
            Symbol symbol = renamed.computeIfAbsent(old, any -> graph.newSymbol(old.type()));
            definitions.put(symbol, Sql.of(old));
            return symbol;
        };
        List<Symbol> columns = shared.columns().stream().map(rename).toList();
        UnaryOperator<SortKey> renameKey = key -> new SortKey(rename.apply(key.symbol()), key.direction());
        List<SortKey> order = shared.order().stream().map(renameKey).toList();
        List<SortKey> ties = shared.ties().stream().map(renameKey).toList();
        return shared.select(definitions, Sql.of())
                .withColumns(columns)
                .withOrder(order)
                .withTies(ties);
    }
}
