package io.quorate.sql.table;

import io.quorate.sql.DuckDb;
import io.quorate.sql.TableColumn;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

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

    /** The first value, from this row on, that its column's type cannot hold. */
    static Optional<Misfit> firstMisfit(DuckDb db, List<TableColumn> columns, int firstRow) throws SQLException {
        List<Misfit> found = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
            TableColumn column = columns.get(index);
            String text = FormatReader.valueColumn(index);
            if (!column.type().equals(TextTypes.TEXT)) {
                for (List<String> row :
                        db.rows("SELECT rowid, left(" + text + ", " + SHOWN_CHARACTERS + ") FROM " + TABLE
                                + " WHERE rowid >= " + firstRow + " AND NOT " + TextTypes.fits(text, column.type())
                                + " ORDER BY rowid LIMIT 1")) {
                    found.add(new Misfit(
                            Long.parseLong(row.get(0)),
                            "'" + row.get(1) + "' does not fit column " + column.name() + ", which is " + column.type()
                                    + "; correct the file, or give the types with --columns"));
                }
            }
        }
        return found.stream().min(Comparator.comparingLong(Misfit::row));
    }
}
