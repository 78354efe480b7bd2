package io.quorate.sql.table;

import io.quorate.api.InvalidInputException;
import io.quorate.api.RawSplit;
import io.quorate.sql.DuckDb;
import io.quorate.sql.QueryTable;
import io.quorate.sql.TableColumn;
import io.quorate.sql.TableSchema;
import io.quorate.sql.TableSchema.FileFormat;
import io.quorate.sql.TableSource;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Reads CSV as a table. {@link CsvParser} cuts it into texts, and {@link TextTypes} types them. */
final class CsvReader implements FormatReader {
    /** A query writes commas between fields, and other jobs tabs. Neither quotes a value that holds another delimiter. */
    private static final List<Character> DELIMITERS_OF_JOBS = List.of(',', '\t');

    private final DuckDb db;
    private final RawSplit split;
    private final Origin origin;
    private final LineRange file;

    CsvReader(DuckDb db, RawSplit split, Origin origin) {
        this.db = db;
        this.split = split;
        this.origin = origin;
        this.file = LineRange.whole(split, origin.csvLayout());
    }

    /** Whether a line of the split may end inside a quoted value, given that its first starts outside one. */
    static boolean mayHaveMultilineValue(RawSplit split, Origin origin) {
        for (CsvDialect dialect : CsvDelimiter.candidates(LineRange.whole(split, origin.csvLayout()), origin)) {
            CsvParser rows = new CsvParser(LineRange.of(split, origin.csvLayout()), dialect);
            while (rows.next(0)) {
                if (rows.spansLines()) {
                    return true;
                }
            }
        }
        return false;
    }

    @Override
    public TableSchema describe(TableSource source) throws IOException, SQLException {
        List<TableColumn> declared = source.declared();
        CsvDelimiter.RowShape shape = CsvDelimiter.find(file, origin, declared.size());
        char delimiter = shape.dialect().delimiter();
        int width = declared.isEmpty() ? shape.width() : declared.size();
        if (origin == Origin.JOB && declared.isEmpty() && width > 1 && !DELIMITERS_OF_JOBS.contains(delimiter)) {
            throw new InvalidInputException(split.path() + " is named as a job's part, where '" + delimiter
                    + "' could separate fields or belong to a value; name the columns with --columns");
        }
        LineRange head = LineRange.between(split, 0, TextTypes.SAMPLE_BYTES, file.layout());
        try (CsvCopy copy = new CsvCopy(db, IntStream.range(0, width).toArray())) {
            // The last row that starts in the sample may end beyond it.
            CsvParser rows = new CsvParser(file, shape.dialect());
            while (rows.next(width) && rows.startBytes() < head.endBytes()) {
                requireWellFormed(file, rows, width);
                copy.add(rows);
            }
            copy.load();
        }
        CsvHeader.Columns columns = columns(source, firstRow(shape.dialect(), width), width);
        return new TableSchema(
                FileFormat.CSV,
                String.valueOf(delimiter),
                false,
                columns.list(),
                List.of(),
                head.extrapolate(TextRows.count(db)),
                List.of(),
                columns.headerInDoubt());
    }

    private CsvHeader.Columns columns(TableSource source, CsvHeader first, int width) throws SQLException {
        List<TableColumn> declared = source.declared();
        if (source.headerless() || origin == Origin.QUERY) {
            return new CsvHeader.Columns(declared.isEmpty() ? CsvHeader.unnamedColumns(db, width) : declared, false);
        }
        if (declared.isEmpty()) {
            return first.inferColumns(db, width, origin == Origin.JOB);
        }
        first.requireNamesOrData(db, declared, origin == Origin.JOB);
        return new CsvHeader.Columns(declared, false);
    }

    @Override
    public Optional<String> read(QueryTable table, List<TableColumn> columns) throws IOException, SQLException {
        TableSchema schema = table.schema();
        LineRange lines = schema.multiline() ? file : LineRange.of(split, file.layout());
        if (lines.isEmpty() || (schema.multiline() && split.offsetBytes() > 0)) {
            return Optional.empty();
        }
        load(lines, table, columns);
        Optional<TextRows.Misfit> misfit = TextRows.firstMisfit(db, table, columns);
        if (misfit.isPresent()) {
            String line = db.value("SELECT " + CsvCopy.LINE + " FROM " + TextRows.TABLE + " WHERE rowid = "
                    + misfit.get().row());
            throw lines.misfit(Long.parseLong(line), misfit.get().problem());
        }
        return Optional.of("FROM " + TextRows.TABLE);
    }

    /** Fills {@link TextRows#TABLE} with these columns of all rows but the header. */
    private void load(LineRange lines, QueryTable table, List<TableColumn> columns) throws IOException, SQLException {
        List<TableColumn> stored = table.schema().stored();
        int width = stored.size();
        CsvDialect dialect = new CsvDialect(origin, table.schema().delimiter().charAt(0));
        CsvHeader first = firstRow(dialect, width);
        boolean hasHeader = mayHaveHeader(table.source()) && first.hasNamesOf(stored);
        List<String> order = (hasHeader ? first.names() : TableColumn.names(stored))
                .stream().map(TableColumn::fold).toList();
        Predicate<CsvParser> isStrayHeader = hasHeader || origin == Origin.EXPORT
                ? CsvHeader.rowOfNames(hasHeader ? first.fields() : order)
                : row -> false;
        int[] places = columns.stream()
                .mapToInt(column -> order.indexOf(TableColumn.fold(column.name())))
                .toArray();
        try (CsvCopy copy = new CsvCopy(db, places)) {
            CsvParser rows = new CsvParser(lines, dialect);
            while (rows.next(width)) {
                requireWellFormed(lines, rows, width);
                if (hasHeader && rows.startBytes() == first.startBytes()) {
                    continue;
                }
                if (isStrayHeader.test(rows)) {
                    throw lines.misfit(
                            rows.line(),
                            "this row has the columns' names, but is not the first; remove a title or a second header,"
                                    + " or rename a column if this is data");
                }
                copy.add(rows);
            }
            copy.load();
        }
    }

    private boolean mayHaveHeader(TableSource source) {
        return !source.headerless()
                && switch (origin) {
                    case EXPORT -> true;
                    case JOB -> !source.declared().isEmpty();
                    case QUERY -> false;
                };
    }

    private CsvHeader firstRow(CsvDialect dialect, int width) {
        CsvParser rows = new CsvParser(file, dialect);
        List<String> fields = rows.next(width) ? rows.fields() : List.of();
        return new CsvHeader(split.path(), rows.startBytes(), fields);
    }

    private static void requireWellFormed(LineRange lines, CsvParser row, int width) {
        Optional<String> problem = row.problem(width);
        if (problem.isPresent()) {
            throw lines.misfit(row.line(), problem.get());
        }
    }
}
