package io.quorate.sql.table;

import static io.quorate.sql.SqlText.literal;

import io.quorate.api.RawSplit;
import io.quorate.sql.DuckDb;
import io.quorate.sql.QueryTable;
import io.quorate.sql.TableColumn;
import io.quorate.sql.TableSchema;
import io.quorate.sql.TableSchema.FileFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** CSV as in RFC 4180, with the delimiter that DuckDB finds. DuckDB parses it into texts, and {@link TextTypes} types them. */
final class CsvReader implements FormatReader {
    /** A job's parts have no header, even if their first row looks like one. */
    private static final Pattern PART_OF_A_JOB = Pattern.compile("(.*/)?part-([rm]-)?\\d+");

    /** Room for a header whose names hold line breaks. */
    private static final int HEADER_BYTES = 64 << 10;

    private final DuckDb db;
    private final RawSplit split;

    CsvReader(DuckDb db, RawSplit split) {
        this.db = db;
        this.split = split;
    }

    @Override
    public TableSchema describe(List<TableColumn> declared) throws IOException, SQLException {
        LineRange head = LineRange.between(split, 0, TextTypes.SAMPLE_BYTES);
        Path file = head.copyTo(db.file("head"), QuoteTracker.ANY_DELIMITER);
        List<String> dialect = db.rows("SELECT Delimiter, len(Columns) FROM sniff_csv(" + literal(file)
                        + ", quote = '\"', escape = '\"', comment = '', skip = 0, header = false, all_varchar = true,"
                        + " ignore_errors = true)")
                .get(0);
        String delimiter = dialect.get(0);
        int width = declared.isEmpty() ? Integer.parseInt(dialect.get(1)) : declared.size();
        // The sample may end inside a quoted value, so only a first row that is malformed fails here.
        Optional<TextRows.Misfit> malformed =
                firstMalformedRow(file, delimiter, width).filter(row -> row.row() == 0);
        if (malformed.isPresent()) {
            throw head.misfit(1, malformed.get().problem());
        }
        TextRows.load(db, "FROM " + parse(file, delimiter, width, "ignore_errors = true"));
        long rows = head.extrapolate(TextRows.count(db));
        List<String> first = db.rows("FROM " + TextRows.TABLE + " LIMIT 1").stream()
                .findFirst()
                .orElse(List.of());
        if (!declared.isEmpty() && !isHeader(first, declared)) {
            requireData(head, first, declared);
        }
        List<TableColumn> columns = declared.isEmpty() ? inferColumns(first, width) : declared;
        return new TableSchema(FileFormat.CSV, delimiter, false, columns, List.of(), rows);
    }

    /** A header with other names than the declared ones must not be counted as a row. */
    private void requireData(LineRange head, List<String> first, List<TableColumn> declared) throws SQLException {
        boolean sharesName = IntStream.range(0, first.size())
                .anyMatch(index -> declared.get(index).name().equalsIgnoreCase(first.get(index)));
        if (sharesName
                || TextRows.firstMisfit(db, declared, 0)
                        .filter(misfit -> misfit.row() == 0)
                        .isPresent()) {
            throw head.misfit(
                    1, "this is neither a header with the names that --columns gives, nor a row of those types");
        }
    }

    /** The first row is a header if it has text above a column of another type, or nothing but text. */
    private List<TableColumn> inferColumns(List<String> first, int width) throws SQLException {
        List<String> top = typesOfRows("rowid = 0", width);
        List<String> below = typesOfRows("rowid BETWEEN 1 AND " + TextTypes.SAMPLE_ROWS, width);
        List<String> untyped = List.of(TextTypes.TEXT, TextTypes.UNKNOWN);
        boolean hasHeader = !PART_OF_A_JOB.matcher(split.path()).matches()
                && top.contains(TextTypes.TEXT)
                && (untyped.containsAll(top)
                        || IntStream.range(0, width)
                                .anyMatch(index ->
                                        top.get(index).equals(TextTypes.TEXT) && !untyped.contains(below.get(index))));
        List<String> names = names(hasHeader ? first : Collections.nCopies(width, ""));
        return IntStream.range(0, width)
                .mapToObj(index -> new TableColumn(
                        names.get(index),
                        hasHeader ? below.get(index) : TextTypes.wider(top.get(index), below.get(index))))
                .toList();
    }

    private List<String> typesOfRows(String condition, int width) throws SQLException {
        List<String> types = new ArrayList<>(Collections.nCopies(width, TextTypes.UNKNOWN));
        for (List<String> row : db.rows("SELECT DISTINCT place, " + TextTypes.typeOf("text")
                + " FROM (SELECT DISTINCT unnest(range(" + width
                + ")) AS place, unnest(list_value(*COLUMNS(*))) AS text FROM "
                + TextRows.TABLE + " WHERE " + condition + ")")) {
            int place = Integer.parseInt(row.get(0));
            types.set(place, TextTypes.wider(types.get(place), row.get(1)));
        }
        return types;
    }

    /** As DuckDB names them: a field without a name by its place, and a repeated name with a number. */
    private static List<String> names(List<String> header) {
        List<String> names = new ArrayList<>();
        Set<String> taken = new HashSet<>();
        for (String field : header) {
            String plain = field == null || field.isBlank() ? "column" + names.size() : field.strip();
            String name = plain;
            for (int repeat = 1; !taken.add(TableColumn.fold(name)); repeat++) {
                name = plain + "_" + repeat;
            }
            names.add(name);
        }
        return names;
    }

    private static boolean isHeader(List<String> row, List<TableColumn> columns) {
        return row.stream().anyMatch(field -> field != null && !field.isBlank())
                && TableColumn.areNamed(columns, names(row));
    }

    @Override
    public Optional<String> read(QueryTable table, List<TableColumn> columns) throws IOException, SQLException {
        TableSchema schema = table.schema();
        LineRange lines = schema.multiline() ? LineRange.whole(split) : LineRange.of(split);
        if (lines.isEmpty() || (schema.multiline() && split.offsetBytes() > 0)) {
            return Optional.empty();
        }
        Optional<List<String>> header = header(schema);
        List<String> order = header.orElse(TableColumn.names(schema.stored())).stream()
                .map(TableColumn::fold)
                .toList();
        String select = FormatReader.selectList(
                columns, column -> "csv." + FormatReader.valueColumn(order.indexOf(TableColumn.fold(column.name()))));
        String delimiter = schema.delimiter();
        Path file = lines.copyTo(db.file("lines"), delimiter);
        try {
            TextRows.load(
                    db, "SELECT " + select + " FROM " + parse(file, delimiter, order.size(), "ignore_errors = false"));
        } catch (SQLException e) {
            TextRows.Misfit malformed =
                    firstMalformedRow(file, delimiter, order.size()).orElseThrow(() -> e);
            throw lines.misfit(
                    LineRange.lineOfRow(file, malformed.row(), delimiter, true).orElse(1), malformed.problem());
        }
        // DuckDB ends without a word at a quote that is never closed. Its parallel reader says so, but guesses where
        // rows start.
        boolean blankIsRow = order.size() == 1;
        OptionalLong unread = LineRange.lineOfRow(file, TextRows.count(db), delimiter, blankIsRow);
        if (unread.isPresent()) {
            throw lines.misfit(unread.getAsLong(), "a value has an unterminated quote");
        }
        int firstRow = header.isPresent() && lines.isFirst() ? 1 : 0;
        Optional<TextRows.Misfit> misfit = TextRows.firstMisfit(db, columns, firstRow);
        if (misfit.isPresent()) {
            throw lines.misfit(
                    LineRange.lineOfRow(file, misfit.get().row(), delimiter, blankIsRow)
                            .orElse(1),
                    misfit.get().problem());
        }
        return Optional.of("FROM " + TextRows.TABLE + " WHERE rowid >= " + firstRow);
    }

    /** The names in this file's order, if its first row has them. */
    private Optional<List<String>> header(TableSchema schema) throws IOException, SQLException {
        Path head = LineRange.between(split, 0, HEADER_BYTES).copyTo(db.file("head"), schema.delimiter());
        return db
                .rows("FROM " + parse(head, schema.delimiter(), schema.stored().size(), "ignore_errors = true")
                        + " LIMIT 1")
                .stream()
                .filter(row -> isHeader(row, schema.stored()))
                .map(CsvReader::names)
                .findFirst();
    }

    /** Here DuckDB counts an empty line as a row. */
    private Optional<TextRows.Misfit> firstMalformedRow(Path file, String delimiter, int width) throws SQLException {
        db.execute("SELECT count(COLUMNS(*)) FROM " + parse(file, delimiter, width, "store_rejects = true"));
        return db.rows("SELECT line, error_message FROM reject_errors ORDER BY ALL LIMIT 1").stream()
                .map(row -> new TextRows.Misfit(Long.parseLong(row.get(0)) - 1, row.get(1)))
                .findFirst();
    }

    private static String parse(Path file, String delimiter, int width, String onError) {
        String columns = IntStream.range(0, width)
                .mapToObj(index -> FormatReader.valueColumn(index) + ": 'VARCHAR'")
                .collect(Collectors.joining(", "));
        return "read_csv(" + literal(file) + ", auto_detect = false, header = false, hive_partitioning = false,"
                + " parallel = false, quote = '\"', escape = '\"', delim = " + literal(delimiter) + ", columns = {"
                + columns
                + "}, " + onError + ") AS csv";
    }
}
