package io.quorate.sql.table;

import static io.quorate.sql.SqlText.literal;

import io.quorate.api.InvalidInputException;
import io.quorate.api.RawSplit;
import io.quorate.sql.DuckDb;
import io.quorate.sql.QueryTable;
import io.quorate.sql.TableColumn;
import io.quorate.sql.TableSchema;
import io.quorate.sql.TableSchema.FileFormat;
import io.quorate.sql.TableSource;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** CSV as in RFC 4180. DuckDB parses it into texts, and {@link TextTypes} types them. */
final class CsvReader implements FormatReader {
    /** A job's parts are read as a query writes them: an empty row is one of NULLs, and a pair of quotes is a text. */
    private static final Pattern PART_OF_A_JOB = Pattern.compile("(.*/)?part-([rm]-)?\\d+");

    /** A query writes commas between fields, and other jobs tabs. Neither quotes a value that holds another delimiter. */
    private static final List<String> DELIMITERS_OF_JOBS = List.of(",", "\t");

    /** Room for a header whose names hold line breaks. */
    private static final int HEADER_BYTES = 64 << 10;

    private static final String TOO_MANY_FIELDS = "error_type = 'TOO MANY COLUMNS'";

    private final DuckDb db;
    private final RawSplit split;
    private final boolean partOfAJob;

    CsvReader(DuckDb db, RawSplit split) {
        this.db = db;
        this.split = split;
        this.partOfAJob = PART_OF_A_JOB.matcher(split.path()).matches();
    }

    @Override
    public TableSchema describe(TableSource source) throws IOException, SQLException {
        List<TableColumn> declared = source.declared();
        LineRange head = LineRange.between(split, 0, TextTypes.SAMPLE_BYTES);
        CsvDelimiter.RowShape shape = CsvDelimiter.find(head, declared.size());
        String delimiter = shape.delimiter();
        int width = declared.isEmpty() ? Math.max(1, shape.width()) : declared.size();
        if (partOfAJob && declared.isEmpty() && width > 1 && !DELIMITERS_OF_JOBS.contains(delimiter)) {
            throw new InvalidInputException(split.path() + " is named as a job's part, where '" + delimiter
                    + "' could separate fields or belong to a value; name the columns with --columns");
        }
        Path file = head.copyTo(db.file("head"), delimiter);
        // The sample may end inside a quoted value, which makes its last row short, but never long.
        requireWellFormed(head, file, delimiter, width, "line = 1 OR " + TOO_MANY_FIELDS);
        TextRows.load(db, filledRows(file, delimiter, width));
        long rows = head.extrapolate(TextRows.count(db));
        CsvHeader.Columns columns = columns(source, width);
        return new TableSchema(
                FileFormat.CSV, delimiter, false, columns.list(), List.of(), rows, List.of(), columns.headerInDoubt());
    }

    private CsvHeader.Columns columns(TableSource source, int width) throws SQLException {
        List<TableColumn> declared = source.declared();
        if (source.headerless()) {
            return new CsvHeader.Columns(declared.isEmpty() ? CsvHeader.unnamedColumns(db, width) : declared, false);
        }
        CsvHeader first = firstRow("FROM " + TextRows.TABLE);
        if (declared.isEmpty()) {
            return first.inferColumns(db, width, partOfAJob);
        }
        first.requireNamesOrData(db, declared, partOfAJob);
        return new CsvHeader.Columns(declared, false);
    }

    @Override
    public Optional<String> read(QueryTable table, List<TableColumn> columns) throws IOException, SQLException {
        TableSchema schema = table.schema();
        LineRange lines = schema.multiline() ? LineRange.whole(split) : LineRange.of(split);
        if (lines.isEmpty() || (schema.multiline() && split.offsetBytes() > 0)) {
            return Optional.empty();
        }
        String delimiter = schema.delimiter();
        int width = schema.stored().size();
        Path head = LineRange.between(split, 0, HEADER_BYTES).copyTo(db.file("head"), delimiter);
        CsvHeader first = firstRow(filledRows(head, delimiter, width));
        boolean hasHeader = !table.source().headerless() && first.hasNamesOf(schema.stored());
        List<String> order = (hasHeader ? first.names() : TableColumn.names(schema.stored()))
                .stream().map(TableColumn::fold).toList();
        String select = FormatReader.selectList(
                columns,
                column -> "CASE WHEN NOT (is_empty OR is_header) THEN csv."
                        + FormatReader.valueColumn(order.indexOf(TableColumn.fold(column.name()))) + " END");
        String isHeader = partOfAJob && !hasHeader ? "false" : hasJust(hasHeader ? first.fields() : order);
        Path file = lines.copyTo(db.file("lines"), delimiter);
        try {
            TextRows.load(
                    db,
                    "SELECT " + select + ", is_empty, is_header FROM (SELECT *, " + isEmpty(width) + " AS is_empty, "
                            + isHeader + " AS is_header FROM " + parse(file, delimiter, width, "ignore_errors = false")
                            + ") AS csv");
        } catch (SQLException e) {
            requireWellFormed(lines, file, delimiter, width, "true");
            throw e;
        }
        // DuckDB ends without a word at a quote that is never closed. Its parallel reader says so, but guesses where
        // rows start.
        boolean blankIsRow = width == 1;
        OptionalLong unread = LineRange.lineOfRow(file, TextRows.count(db), delimiter, blankIsRow);
        if (unread.isPresent()) {
            throw lines.misfit(unread.getAsLong(), "a value has an unterminated quote");
        }
        Optional<TextRows.Misfit> misfit = strayHeader(hasHeader && lines.isFirst(delimiter) ? 1 : 0);
        if (misfit.isEmpty()) {
            misfit = TextRows.firstMisfit(db, table, columns);
        }
        if (misfit.isPresent()) {
            throw lines.misfit(
                    LineRange.lineOfRow(file, misfit.get().row(), delimiter, blankIsRow)
                            .orElse(1),
                    misfit.get().problem());
        }
        return Optional.of("FROM " + TextRows.TABLE + " WHERE NOT (is_empty OR is_header)");
    }

    private Optional<TextRows.Misfit> strayHeader(int expected) throws SQLException {
        return db.rows("SELECT rowid FROM " + TextRows.TABLE + " WHERE is_header ORDER BY rowid LIMIT 2").stream()
                .skip(expected)
                .map(row -> new TextRows.Misfit(
                        Long.parseLong(row.get(0)),
                        "this row has the columns' names, but is not the first; remove a title or a second header,"
                                + " or rename a column if this is data"))
                .findFirst();
    }

    private CsvHeader firstRow(String rows) throws SQLException {
        return new CsvHeader(
                split.path(), db.rows(rows + " LIMIT 1").stream().findFirst().orElse(List.of()));
    }

    /** A query for the rows that are neither empty nor malformed. */
    private String filledRows(Path file, String delimiter, int width) {
        return "FROM " + parse(file, delimiter, width, "ignore_errors = true") + " WHERE NOT " + isEmpty(width);
    }

    /** SQL for whether a row is only a gap between rows. As in {@link #hasJust}, its first field settles most. */
    private String isEmpty(int width) {
        return partOfAJob
                ? "false"
                : "CASE WHEN " + FormatReader.valueColumn(0) + " >= '!' THEN false ELSE trim(concat(" + fields(width)
                        + ")) = '' END";
    }

    /** SQL for whether a row has just these names, in any order. Files that were joined keep their byte order marks. */
    private static String hasJust(List<String> names) {
        String wanted = foldedList(
                names.stream().map(name -> literal(name == null ? "" : name)).collect(Collectors.joining(", ")));
        return "CASE WHEN list_contains(" + wanted + ", " + folded(FormatReader.valueColumn(0)) + ") THEN "
                + foldedList(fields(names.size())) + " = " + wanted + " ELSE false END";
    }

    private static String foldedList(String texts) {
        return "list_sort(list_transform([" + texts + "], lambda field: " + folded("field") + "))";
    }

    private static String folded(String text) {
        return "lower(trim(replace(replace(coalesce(" + text + ", ''), chr(65279), ''), '\"', '')))";
    }

    private static String fields(int width) {
        return IntStream.range(0, width).mapToObj(FormatReader::valueColumn).collect(Collectors.joining(", "));
    }

    /** Fails at the first malformed row whose entry in DuckDB's {@code reject_errors} meets the condition. */
    private void requireWellFormed(LineRange lines, Path copy, String delimiter, int width, String condition)
            throws IOException, SQLException {
        db.execute("SELECT count(COLUMNS(*)) FROM " + parse(copy, delimiter, width, "store_rejects = true"));
        List<List<String>> first = db.rows("SELECT line - 1, error_message || if(" + TOO_MANY_FIELDS
                + ", '; remove a title above the header, or put a value that holds the delimiter in quotes', '')"
                + " FROM reject_errors WHERE " + condition + " ORDER BY ALL LIMIT 1");
        if (!first.isEmpty()) {
            // Here DuckDB counts an empty line as a row.
            long row = Long.parseLong(first.get(0).get(0));
            throw lines.misfit(
                    LineRange.lineOfRow(copy, row, delimiter, true).orElse(1),
                    first.get(0).get(1));
        }
    }

    private String parse(Path file, String delimiter, int width, String onError) {
        String columns = IntStream.range(0, width)
                .mapToObj(index -> FormatReader.valueColumn(index) + ": 'VARCHAR'")
                .collect(Collectors.joining(", "));
        return "read_csv(" + literal(file) + ", auto_detect = false, header = false, hive_partitioning = false,"
                + " parallel = false, quote = '\"', escape = '\"', delim = " + literal(delimiter) + ", columns = {"
                + columns
                + "}, allow_quoted_nulls = " + !partOfAJob + ", " + onError + ") AS csv";
    }
}
