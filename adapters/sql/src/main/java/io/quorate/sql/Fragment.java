package io.quorate.sql;

import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * A piece of a query between exchanges. Each of its tasks runs the same SQL over its own share of the rows.
 *
 * @param scan present if it has a task for each split, and then it has no inputs
 * @param inputs the numbers of the fragments whose output it reads, all lower than its own
 * @param columns of its output
 */
public record Fragment(
        int number,
        Tasks tasks,
        Optional<TableScan> scan,
        List<Integer> inputs,
        Routing routing,
        List<TableColumn> columns,
        SortedQuery query) {

    /** The view in which a scan finds its split's rows. */
    public static final String SPLIT_VIEW = "split";

    /** If {@link Routing#namesPartition}, a further column of the output, which holds each row's partition. */
    public static final String PARTITION_COLUMN = "part";

    /** The variable of DuckDB's in which the SQL finds the number of partitions. */
    public static final String PARTITIONS_VARIABLE = "partitions";

    public enum Tasks {
        EACH_SPLIT,
        EACH_PARTITION,
        ONE
    }

    /** Which tasks of a reading fragment get a row. */
    public enum Routing {
        /** The one that the hash of its keys names. */
        HASH,
        /** The one whose range of the result's order holds it. */
        RANGE,
        /** Any one. */
        SPREAD,
        /** All of them, which may be only one. */
        BROADCAST,
        /** None: the rows are the query's result. */
        RESULT;

        public boolean namesPartition() {
            return this == HASH || this == RANGE;
        }
    }

    /** The table, and the places of the columns that are read in {@link TableSchema#columns}. */
    public record TableScan(QueryTable table, List<Integer> columns) {}

    public String sql() {
        return query.sql();
    }

    /** The name of a table's column in {@link #SPLIT_VIEW}. */
    public static String splitColumn(int place) {
        return "field" + place;
    }

    /** The view in which a fragment finds its share of another's output. */
    public static String outputView(int number) {
        return "fragment" + number;
    }

    /** A query with these columns and no rows. */
    public static String noRows(List<TableColumn> columns) {
        return columns.stream()
                .map(column -> SqlText.cast("NULL", column.type()) + " AS " + SqlText.identifier(column.name()))
                .collect(Collectors.joining(", ", "SELECT ", " LIMIT 0"));
    }

    Tree toTree() {
        return Tree.of(
                number,
                tasks,
                Tree.list(
                        scan.stream().toList(), each -> Tree.of(each.table.toTree(), Tree.of(each.columns.toArray()))),
                Tree.of(inputs.toArray()),
                routing,
                TableColumn.toTree(columns),
                query.toTree());
    }

    static Fragment from(Tree tree) {
        return new Fragment(
                Integer.parseInt(tree.text(0)),
                Tasks.valueOf(tree.text(1)),
                tree
                        .get(2)
                        .map(each -> new TableScan(
                                QueryTable.from(each.get(0)), each.get(1).numbers()))
                        .stream()
                        .findFirst(),
                tree.get(3).numbers(),
                Routing.valueOf(tree.text(4)),
                TableColumn.listFrom(tree.get(5)),
                SortedQuery.from(tree.get(6)));
    }
}
