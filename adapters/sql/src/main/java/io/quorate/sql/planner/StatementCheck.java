package io.quorate.sql.planner;

import io.quorate.sql.QueryTable;
import io.quorate.sql.RefusedQueryException;
import io.quorate.sql.TableColumn;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Judges a query by its syntax alone, before any schema is fetched and before DuckDB can evaluate any part of it. */
final class StatementCheck {
    private static final Set<String> FUNCTIONS = AllowedFunctions.all();

    /** The optimiser nests a level for each term, and DuckDB's own limit of depth does not see that. */
    private static final int MAX_TERMS = 2000;

    private StatementCheck() {}

    /** Returns those of the given tables that the query names. */
    static SortedSet<String> tablesOf(PlanNode parsed, Collection<String> given) {
        if (parsed.list("statements").size() != 1) {
            throw new RefusedQueryException("give exactly one SELECT statement");
        }
        Set<String> named = new TreeSet<>();
        Set<String> known = given.stream().map(TableColumn::fold).collect(Collectors.toCollection(TreeSet::new));
        parsed.walk(node -> {
            check(node);
            node.find("cte_map")
                    .ifPresent(with -> with.list("map").forEach(each -> known.add(TableColumn.fold(each.text("key")))));
            if (node.type().equals("BASE_TABLE")) {
                String schema = node.text("schema_name");
                named.add(TableColumn.fold((schema.isEmpty() ? "" : schema + ".") + node.text("table_name")));
            }
        });
        for (String table : named) {
            if (!known.contains(table)) {
                throw new RefusedQueryException("the query reads " + table + ", which no --table names");
            }
        }
        return given.stream()
                .filter(table -> named.contains(TableColumn.fold(table)))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Where a header looks like the rows below it, only a query that uses one of its names shows that it is one. */
    static void requireKnownHeader(PlanNode parsed, QueryTable table) {
        Set<String> used = new TreeSet<>();
        // Of a qualified name, only the last part is a column's.
        parsed.walk(node -> Stream.concat(
                        node.list("column_names").stream().reduce((qualifier, name) -> name).stream(),
                        node.list("using_columns").stream())
                .forEach(name -> used.add(TableColumn.fold(name.json().getAsString()))));
        List<String> names = TableColumn.names(table.schema().stored());
        if (names.stream().map(TableColumn::fold).noneMatch(used::contains)) {
            throw new RefusedQueryException("table " + table.name() + " has only text, so its first row " + names
                    + " could be a header or data; use one of those names in the query, or add --no-header "
                    + table.name());
        }
    }

    private static void check(PlanNode node) {
        if (node.type().equals("TABLE_FUNCTION")) {
            throw RefusedQueryException.unsupported(
                    "the table function " + node.get("function").text("function_name"),
                    "a query reads only what --table names");
        }
        if (node.type().equals("SHOW_REF")) {
            throw RefusedQueryException.unsupported(
                    "DESCRIBE, SHOW or SUMMARIZE", "EXPLAIN of a query shows its tables' columns");
        }
        if (List.of("COLLATE", "PARAMETER").contains(node.text("class"))) {
            throw RefusedQueryException.unsupported(node.text("class"));
        }
        if (node.type().equals("CONJUNCTION_OR") && node.children().size() > MAX_TERMS) {
            throw RefusedQueryException.unsupported(
                    "an OR of more than " + MAX_TERMS + " terms", "join with VALUES or with a table");
        }
        String function = TableColumn.fold(node.text("function_name"));
        if (!function.isEmpty() && !FUNCTIONS.contains(function)) {
            throw AllowedFunctions.refusal(function);
        }
        if (function.equals("->>") && isCondition(node.list("children").get(0))) {
            throw new RefusedQueryException("->> takes all of the condition on its left for its JSON, unlike in"
                    + " PostgreSQL; put it in brackets, as in a = 1 AND (o ->> 'k') = 'x'");
        }
    }

    private static boolean isCondition(PlanNode expression) {
        return List.of("CONJUNCTION", "COMPARISON", "BETWEEN").contains(expression.text("class"))
                || expression.type().equals("OPERATOR_NOT");
    }
}
