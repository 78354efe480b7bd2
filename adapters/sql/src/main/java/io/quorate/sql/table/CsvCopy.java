package io.quorate.sql.table;

import static io.quorate.sql.SqlText.literal;

import io.quorate.sql.DuckDb;
import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.StringJoiner;

/**
 * Hands parsed rows to DuckDB, through a file that leaves it nothing to decide. Each row starts with the number of its
 * line and ends in LF, and each value but NULL is quoted.
 */
final class CsvCopy implements Closeable {
    /** The column that holds {@link CsvParser#line}. */
    static final String LINE = "line";

    /** Quoting at most doubles a row, and the line's number is short. */
    private static final int MAX_ROW_BYTES = 3 * CsvParser.MAX_ROW_BYTES;

    /** DuckDB's usual size, which it would otherwise raise with the longest row. */
    private static final int BUFFER_BYTES = 32_000_000;

    private final DuckDb db;
    private final int[] places;
    private final Path file;
    private final Writer out;

    /** @param places which field of a row each {@link FormatReader#valueColumn} gets */
    CsvCopy(DuckDb db, int[] places) throws IOException {
        this.db = db;
        this.places = places.clone();
        this.file = db.file("rows.csv");
        this.out = Files.newBufferedWriter(file);
        // DuckDB takes the first line end that it meets for that of all rows, even one in quotes.
        out.write(LINE + ",value".repeat(places.length) + "\n");
    }

    void add(CsvParser row) throws IOException {
        StringBuilder text = new StringBuilder().append(row.line());
        for (int place : places) {
            String value = row.field(place);
            text.append(',');
            if (value != null) {
                text.append('"').append(value.replace("\"", "\"\"")).append('"');
            }
        }
        out.append(text.append('\n'));
    }

    /** Makes {@link TextRows#TABLE} of the rows that were added. */
    void load() throws IOException, SQLException {
        out.flush();
        StringJoiner columns = new StringJoiner(", ", "{", "}").add(LINE + ": 'BIGINT'");
        for (int index = 0; index < places.length; index++) {
            columns.add(FormatReader.valueColumn(index) + ": 'VARCHAR'");
        }
        TextRows.load(
                db,
                "FROM read_csv(" + literal(file) + ", auto_detect = false, header = true, hive_partitioning = false,"
                        + " parallel = false, delim = ',', quote = '\"', escape = '\"', allow_quoted_nulls = false,"
                        + " max_line_size = " + MAX_ROW_BYTES + ", buffer_size = " + BUFFER_BYTES + ", columns = "
                        + columns + ")");
    }

    @Override
    public void close() throws IOException {
        out.close();
        Files.delete(file);
    }
}
