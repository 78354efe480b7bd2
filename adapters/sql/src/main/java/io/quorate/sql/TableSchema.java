package io.quorate.sql;

import java.util.List;
import java.util.stream.Stream;

/**
 * What a table's files hold, and how they are read.
 *
 * @param delimiter of CSV, and else empty
 * @param multiline whether a quoted value of CSV may hold a line break, in which case no file is split
 * @param stored the columns in the files
 * @param folders the columns that folders such as {@code day=2027-01-04} give
 * @param rows an estimate, which only guides the plan
 * @param unclear the stored columns whose first rows show no type, in which a query may meet only what is plainly text
 * @param headerInDoubt whether the names were taken from a first row that looks like the rows below it
 */
public record TableSchema(
        FileFormat format,
        String delimiter,
        boolean multiline,
        List<TableColumn> stored,
        List<TableColumn> folders,
        long rows,
        List<String> unclear,
        boolean headerInDoubt) {

    public TableSchema(
            FileFormat format,
            String delimiter,
            boolean multiline,
            List<TableColumn> stored,
            List<TableColumn> folders,
            long rows) {
        this(format, delimiter, multiline, stored, folders, rows, List.of(), false);
    }

    public enum FileFormat {
        PARQUET,
        CSV,
        JSON_LINES
    }

    /** As a query sees them. A folder's value takes the place of a stored column of the same name, as in DuckDB and Spark. */
    public List<TableColumn> columns() {
        return Stream.concat(
                        stored.stream()
                                .map(column ->
                                        TableColumn.find(folders, column.name()).orElse(column)),
                        folders.stream())
                .distinct()
                .toList();
    }

    public TableSchema withColumns(List<TableColumn> newStored, List<TableColumn> newFolders) {
        return new TableSchema(format, delimiter, multiline, newStored, newFolders, rows, unclear, headerInDoubt);
    }

    public String encode() {
        return toTree().encode();
    }

    public static TableSchema decode(String encoded) {
        return from(Tree.decode(encoded));
    }

    Tree toTree() {
        return Tree.of(
                format,
                delimiter,
                multiline,
                TableColumn.toTree(stored),
                TableColumn.toTree(folders),
                rows,
                Tree.list(unclear, name -> name),
                headerInDoubt);
    }

    static TableSchema from(Tree tree) {
        return new TableSchema(
                FileFormat.valueOf(tree.text(0)),
                tree.text(1),
                Boolean.parseBoolean(tree.text(2)),
                TableColumn.listFrom(tree.get(3)),
                TableColumn.listFrom(tree.get(4)),
                Long.parseLong(tree.text(5)),
                tree.get(6).map(name -> name.atom().orElseThrow()),
                Boolean.parseBoolean(tree.text(7)));
    }
}
