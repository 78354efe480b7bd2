package io.quorate.sql.planner;

import io.quorate.sql.Fragment;
import io.quorate.sql.QueryTable;
import io.quorate.sql.RefusedQueryException;
import io.quorate.sql.TableColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Turns DuckDB's scan of a table's stand-in, with the filters that it pushed there, into a scan of each split.
 *
 * @param allScans what the whole query reads. Every scan of a table breaks ties by all of that, in the table's order
 */
record ScanCutter(FragmentGraph graph, Map<String, QueryTable> tablesByFile, List<Fragment.TableScan> allScans) {
    /** What DuckDB scans when it needs only the number of rows. */
    private static final String NO_COLUMN = Long.toUnsignedString(-2);

    Relation cut(PlanNode scan) {
        QueryTable table = scan.find("function_data").stream()
                .flatMap(data -> data.list("files").stream())
                .flatMap(file -> Stream.ofNullable(tablesByFile.get(file.json().getAsString())))
                .findFirst()
                .orElseThrow(() -> RefusedQueryException.unsupported("the table function " + scan.text("name")));
        scan.get("extra_info").requireAllRead();
        Map<Integer, Symbol> fields = new TreeMap<>();
        IntFunction<Symbol> field = place -> fields.computeIfAbsent(place, any -> symbolFor(table, place));
        List<Sql> filters = scan.get("table_filters").list("filters").stream()
                .flatMap(filter -> condition(filter.get("value"), field.apply(filter.number("key"))).stream())
                .toList();
        Relation stored = new Relation(
                (wanted, reads) -> write(table, fields, wanted, reads),
                List.of(),
                Distribution.SPLITS,
                List.of(),
                List.of(),
                RowEstimate.of((double) table.schema().rows()));

        Projection projection = new Projection(graph, stored.where(filters));
        List<Symbol> scanned = new ArrayList<>();
        for (PlanNode column : scan.list("column_indexes")) {
            scanned.add(projection.add(
                    column.text("index").equals(NO_COLUMN)
                            ? new Scalar(Sql.of("true"), "BOOLEAN")
                            : valueOf(field.apply(column.number("index")))));
        }
        List<Symbol> ties = allScans.stream()
                .filter(each -> each.table().name().equals(table.name()))
                .flatMap(each -> each.columns().stream())
                .sorted()
                .map(place -> projection.add(valueOf(field.apply(place))))
                .toList();
        List<Integer> kept = scan.get("projection_ids").numbers();
        return projection
                .relation()
                .identifiedBy(ties)
                .withColumns(
                        kept.isEmpty()
                                ? scanned
                                : kept.stream().map(scanned::get).toList());
    }

    /** A float becomes an expression, so that a projection makes it canonical. */
    private static Scalar valueOf(Symbol field) {
        return SqlTypes.isFloating(field.type()) ? new Scalar(Sql.of("(", field, ")"), field.type()) : Scalar.of(field);
    }

    private Symbol symbolFor(QueryTable table, int place) {
        TableColumn column = table.schema().columns().get(place);
        return graph.newSymbol(column.type(), "the column " + table.name() + "." + column.name());
    }

    private static String write(
            QueryTable table, Map<Integer, Symbol> fields, SortedSet<Symbol> wanted, FragmentReads reads) {
        List<Integer> places = fields.keySet().stream()
                .filter(place -> wanted.contains(fields.get(place)))
                .toList();
        if (reads.scan.isPresent()) {
            throw new IllegalStateException("a fragment has two scans");
        }
        reads.scan = Optional.of(new Fragment.TableScan(table, places));
        Map<Symbol, Sql> definitions =
                places.stream().collect(Collectors.toMap(fields::get, place -> Sql.of(Fragment.splitColumn(place))));
        return "(SELECT " + Relation.selectList(wanted, definitions).text() + " FROM " + Fragment.SPLIT_VIEW + ")";
    }

    /** Conditions that must all hold. An optional filter is only a hint, which an operator above repeats. */
    private static List<Sql> condition(PlanNode filter, Symbol column) {
        return switch (filter.text("filter_type")) {
            case "OPTIONAL_FILTER" -> List.of();
            case "CONJUNCTION_AND" ->
                filter.list("child_filters").stream()
                        .flatMap(child -> condition(child, column).stream())
                        .toList();
            case "CONSTANT_COMPARISON" ->
                List.of(Sql.of(
                        "(",
                        column,
                        Expressions.comparison(filter.text("comparison_type")),
                        Literals.of(filter.get("constant")),
                        ")"));
            case "IS_NULL" -> List.of(Sql.of(column, " IS NULL"));
            case "IS_NOT_NULL" -> List.of(Sql.of(column, " IS NOT NULL"));
            case "EXPRESSION_FILTER" -> List.of(new Expressions(List.of(column)).sql(filter.get("expr")));
            default -> throw RefusedQueryException.unsupported("the filter " + filter.text("filter_type"));
        };
    }
}
