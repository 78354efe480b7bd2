package io.quorate.sql.table;

import static io.quorate.sql.SqlText.literal;

import io.quorate.api.InvalidInputException;
import io.quorate.api.RawSplit;
import io.quorate.sql.DuckDb;
import io.quorate.sql.JsonText;
import io.quorate.sql.QueryTable;
import io.quorate.sql.SqlText;
import io.quorate.sql.TableColumn;
import io.quorate.sql.TableSchema;
import io.quorate.sql.TableSchema.FileFormat;
import io.quorate.sql.TableSource;
import java.io.IOException;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One JSON object on each line. Its keys are the columns, and a nested value is its JSON text. */
final class JsonLinesReader implements FormatReader {

    private final DuckDb db;
    private final RawSplit split;

    JsonLinesReader(DuckDb db, RawSplit split) {
        this.db = db;
        this.split = split;
    }

    @Override
    public TableSchema describe(TableSource source) throws IOException, SQLException {
        List<TableColumn> declared = source.declared();
        LineRange head = LineRange.between(split, 0, TextTypes.SAMPLE_BYTES, LineRange.Layout.LF);
        load(head, "json", "NULL", "NULL");
        long rows = head.extrapolate(TextRows.count(db));
        return new TableSchema(
                FileFormat.JSON_LINES, "", false, declared.isEmpty() ? inferColumns() : declared, List.of(), rows);
    }

    /** In the order in which the keys first occur. A string can be a date or a time, but is never a number. */
    private List<TableColumn> inferColumns() throws SQLException {
        String members =
                "SELECT rowid AS line, unnest(json_keys(json)) AS name, generate_subscripts(json_keys(json), 1) AS place,"
                        + " unnest(json_type(json, '$.*')) AS kind, unnest(json_extract_string(json, '$.*')) AS text FROM "
                        + TextRows.TABLE + " WHERE rowid < " + TextTypes.SAMPLE_ROWS;
        Map<String, String> types = new LinkedHashMap<>();
        for (List<String> row : db.rows("SELECT name, kind, "
                + TextTypes.typeOf("if(kind = 'DOUBLE', " + withSignedExponent("text") + ", text)") + " FROM ("
                + members + ") GROUP BY ALL ORDER BY min([line, place])")) {
            types.merge(
                    row.get(0), row.get(1).equals("VARCHAR") ? typeOfString(row.get(2)) : row.get(2), TextTypes::wider);
        }
        return types.entrySet().stream()
                .map(each -> new TableColumn(each.getKey(), each.getValue()))
                .toList();
    }

    private static String typeOfString(String look) {
        if (look.matches("BIGINT|DECIMAL.*|DOUBLE")) {
            return TextTypes.QUOTED_NUMBER;
        }
        return look.matches("DATE|TIME.*|" + TextTypes.UNCLEAR) ? look : TextTypes.TEXT;
    }

    @Override
    public Optional<String> read(QueryTable table, List<TableColumn> columns) throws IOException, SQLException {
        LineRange lines = LineRange.of(split, LineRange.Layout.LF);
        if (lines.isEmpty()) {
            return Optional.empty();
        }
        Stream<String> pointers = columns.stream().map(JsonLinesReader::pointer);
        load(
                lines,
                FormatReader.selectList(
                        columns, column -> asWritten(column, "members[" + (columns.indexOf(column) + 1) + "]")),
                columns.isEmpty() ? "NULL" : "json_extract_string(json, " + list(pointers) + ")",
                problemOfKeys(table));
        Optional<TextRows.Misfit> misfit = TextRows.firstMisfit(db, table, columns);
        if (misfit.isPresent()) {
            throw failure(lines, misfit.get().row(), misfit.get().problem());
        }
        return Optional.of("FROM " + TextRows.TABLE);
    }

    private static String pointer(TableColumn column) {
        return "/" + column.name().replace("~", "~0").replace("/", "~1");
    }

    /** SQL that names a key whose value would be lost, or NULL. */
    private static String problemOfKeys(QueryTable table) {
        List<String> names = TableColumn.names(table.schema().stored());
        String unknown = "NOT list_contains(" + list(names.stream()) + ", name)";
        String advice = " is in no file's first rows; name the keys to read with --columns";
        if (!table.source().declared().isEmpty()) {
            // Both sides by DuckDB, since Java has other rules. By way of the upper case, both small sigmas become one.
            String folded = "lower(upper(name))";
            String allFolded = "list_transform(" + list(names.stream()) + ", lambda declared: lower(upper(declared)))";
            unknown += " AND list_contains(" + allFolded + ", " + folded + ")"
                    + " AND NOT list_contains(keys, " + list(names.stream()) + "[list_position("
                    + allFolded + ", " + folded + ")])";
            advice = " has another case in --columns; spell the two alike";
        }
        return "CASE WHEN list_unique(keys) < len(keys) THEN 'this object has a key twice; remove one' ELSE 'the key '"
                + " || left(list_filter(keys, lambda name: " + unknown + ")[1], 60) || " + literal(advice) + " END";
    }

    private static String asWritten(TableColumn column, String member) {
        if (column.type().equals("DOUBLE")) {
            return withSignedExponent(member);
        }
        if (column.type().startsWith("TIME")) {
            return member;
        }
        // Zeros are common, and few lines need a second look for the sign of one.
        return "CASE WHEN " + member + " = '0' AND NOT regexp_matches(json, '-0\\b') THEN '0' ELSE "
                + JsonText.asWritten(member, "json", literal(pointer(column))) + " END";
    }

    /** DuckDB gives JSON's number 1e+21 as the text 1e21, which {@link TextTypes} would take for a code. */
    private static String withSignedExponent(String number) {
        return "regexp_replace(" + number + ", '^(-?\\d)e(\\d+)$', '\\1e+\\2')";
    }

    /**
     * Fills {@link TextRows#TABLE}, and fails at the first line that has a problem.
     *
     * @param select over the line's {@code json}, its {@code keys} and its {@code members}
     * @param problem SQL for what else is wrong with an object, or NULL
     */
    private void load(LineRange lines, String select, String members, String problem) throws IOException, SQLException {
        // With ignore_errors, a malformed line is a row of NULL.
        TextRows.load(
                db,
                "SELECT " + select + ", CASE WHEN json_type(json) = 'OBJECT' THEN " + problem
                        + " ELSE 'this is not one JSON object' END AS problem FROM (SELECT json, json_keys(json) AS keys, "
                        + members
                        + " AS members FROM read_ndjson_objects(" + literal(lines.copyTo(db.file("lines")))
                        + ", ignore_errors = true, hive_partitioning = false))");
        List<List<String>> first = db.rows(
                "SELECT rowid, problem FROM " + TextRows.TABLE + " WHERE problem IS NOT NULL ORDER BY rowid LIMIT 1");
        if (!first.isEmpty()) {
            throw failure(
                    lines, Long.parseLong(first.get(0).get(0)), first.get(0).get(1));
        }
    }

    private static InvalidInputException failure(LineRange lines, long row, String problem) {
        return lines.misfit(lines.filledLine(row), problem);
    }

    private static String list(Stream<String> texts) {
        return texts.map(SqlText::literal).collect(Collectors.joining(", ", "[", "]"));
    }
}
