package io.quorate.sql.table;

import io.quorate.sql.DuckDb;
import io.quorate.sql.QueryTable;
import io.quorate.sql.TableColumn;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;

/** A split of CSV or JSON lines as a table of texts, whose {@code rowid}s follow the file's order. */
final class TextRows {
    static final String TABLE = "texts";

    /** Enough to recognise a value, and little enough to pass between sites. */
    private static final int SHOWN_CHARACTERS = 60;

    private TextRows() {}

    record Misfit(long row, String problem) {}

    static void load(DuckDb db, String query) throws SQLException {
        db.execute("CREATE OR REPLACE TEMP TABLE " + TABLE + " AS " + query);
    }

    static long count(DuckDb db) throws SQLException {
        return Long.parseLong(db.value("SELECT count(*) FROM " + TABLE));
    }

    /** The first value that its column's type cannot hold, or that would have changed that type if it had come earlier. */
    static Optional<Misfit> firstMisfit(DuckDb db, QueryTable table, List<TableColumn> columns) throws SQLException {
        List<TableColumn> found = columns.stream()
                .map(column -> table.schema().unclear().contains(column.name())
                        ? new TableColumn(column.name(), TextTypes.UNCLEAR)
                        : column)
                .toList();
        return firstMisfit(db, found, table.source().declared().isEmpty() ? TextTypes::fitsInferred : TextTypes::fits);
    }

    /** The first value that fails a test, which is SQL for a text and a type. */
    static Optional<Misfit> firstMisfit(DuckDb db, List<TableColumn> columns, BinaryOperator<String> fits)
            throws SQLException {
        List<Misfit> found = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
            TableColumn column = columns.get(index);
            String text = FormatReader.valueColumn(index);
            if (!column.type().equals(TextTypes.TEXT)) {
                for (List<String> row :
                        db.rows("SELECT rowid, left(" + text + ", " + SHOWN_CHARACTERS + ") FROM " + TABLE
                                + " WHERE NOT " + fits.apply(text, column.type())
                                + " ORDER BY rowid LIMIT 1")) {
                    found.add(new Misfit(Long.parseLong(row.get(0)), "'" + row.get(1) + "' " + problem(column)));
                }
            }
        }
        return found.stream().min(Comparator.comparingLong(Misfit::row));
    }

    private static String problem(TableColumn column) {
        if (column.type().equals(TextTypes.UNCLEAR)) {
            return "is in column " + column.name() + ", whose type is unclear: its first rows are empty, of several"
                    + " types, or spelt like 1,50 or 1.200 or 1E5 or +5 or 31/01/2027 or N/A;"
                    + " declare it with --columns, if need be as"
                    + " VARCHAR, which the query can convert with replace, nullif or strptime";
        }
        return "does not fit column " + column.name() + ", which is " + column.type()
                + "; correct the file, or give the types with --columns";
    }
}
