package io.quorate.sql.table;

import io.quorate.api.InvalidInputException;
import io.quorate.sql.TableColumn;
import io.quorate.sql.TableSchema;
import io.quorate.sql.TableSchema.FileFormat;
import io.quorate.sql.TableSource;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Joins the schemas of a table's files into one, or names two files that do not belong in one table. */
public final class SchemaMerger {
    /** JSON whose keys are data would otherwise have a column for each row. */
    private static final int MAX_COLUMNS = 2_000;

    private final TableSource source;
    private final Map<String, TableColumn> stored = new LinkedHashMap<>();
    private final Map<String, TableColumn> folders = new LinkedHashMap<>();
    private final Map<String, Set<String>> parquetTypes = new HashMap<>();
    private Optional<TableSchema> first = Optional.empty();
    private final Map<String, TableSchema> blanks = new LinkedHashMap<>();
    private String firstPath = "";
    private boolean multiline;
    private boolean headerInDoubt = true;
    private long rows;

    public SchemaMerger(TableSource source) {
        this.source = source;
    }

    public void noteMultilineValue() {
        multiline = true;
    }

    /** Adds a part of only white space, which takes the format and the stored columns of the other files. */
    public void addBlank(String path, TableSchema file) {
        blanks.put(path, file);
    }

    public void add(String path, TableSchema file) {
        if (first.isEmpty()) {
            first = Optional.of(file);
            firstPath = path;
        }
        requireAlike(path, first.get(), file);
        for (TableColumn column : file.stored()) {
            stored.merge(
                    TableColumn.fold(column.name()), column, (one, other) -> merge(path, file.format(), one, other));
        }
        for (TableColumn column : file.folders()) {
            folders.merge(
                    TableColumn.fold(column.name()), column, (one, other) -> merge(path, FileFormat.CSV, one, other));
        }
        if (stored.size() > MAX_COLUMNS) {
            throw new InvalidInputException("with " + path + " the table has more than " + MAX_COLUMNS + " columns");
        }
        headerInDoubt &= file.headerInDoubt();
        rows += file.rows();
    }

    private void requireAlike(String path, TableSchema expected, TableSchema file) {
        if (expected.format() != file.format()) {
            throw unlike(path, "formats", expected.format(), file.format());
        }
        if (!expected.delimiter().equals(file.delimiter())) {
            throw unlike(path, "delimiters", "'" + expected.delimiter() + "'", "'" + file.delimiter() + "'");
        }
        if (!TableColumn.areNamed(expected.folders(), TableColumn.names(file.folders()))) {
            throw unlike(
                    path,
                    "partition folders",
                    TableColumn.names(expected.folders()),
                    TableColumn.names(file.folders()));
        }
        if (file.format() != FileFormat.JSON_LINES
                && !TableColumn.areNamed(expected.stored(), TableColumn.names(file.stored()))) {
            throw unlike(
                    path,
                    file.format() == FileFormat.CSV ? "headers (if they have none, give --columns)" : "columns",
                    TableColumn.names(expected.stored()),
                    TableColumn.names(file.stored()));
        }
    }

    private TableColumn merge(String path, FileFormat format, TableColumn known, TableColumn added) {
        if (format == FileFormat.JSON_LINES && !known.name().equals(added.name())) {
            throw new InvalidInputException(path + " has the key " + added.name() + ", which SQL cannot tell from "
                    + known.name() + "; name the keys to read with --columns");
        }
        return new TableColumn(
                known.name(),
                format == FileFormat.PARQUET
                        ? widerInParquet(path, known, added)
                        : TextTypes.wider(known.type(), added.type()));
    }

    private String widerInParquet(String path, TableColumn known, TableColumn added) {
        Set<String> types = parquetTypes.computeIfAbsent(known.name(), name -> new HashSet<>(Set.of(known.type())));
        types.add(added.type());
        return ParquetWidening.of(types)
                .orElseThrow(() -> unlike(path, "types for " + known.name(), known.type(), added.type()));
    }

    private InvalidInputException unlike(String path, String what, Object expected, Object found) {
        return new InvalidInputException(firstPath + " and " + path + " have different " + what + ": " + expected
                + " and " + found + ". To read only some files, use --table NAME=DATASET/PATH");
    }

    public TableSchema finish() {
        blanks.forEach((path, blank) -> {
            TableSchema model = first.orElse(blank);
            add(
                    path,
                    new TableSchema(
                            model.format(),
                            model.delimiter(),
                            false,
                            model.stored(),
                            blank.folders(),
                            blank.rows(),
                            List.of(),
                            model.headerInDoubt()));
        });
        if (stored.isEmpty() && source.declared().isEmpty()) {
            throw new InvalidInputException("its files are empty, so they show no columns; name those with --columns");
        }
        List<String> unclear = stored.values().stream()
                .filter(SchemaMerger::isUnclear)
                .map(TableColumn::name)
                .toList();
        return first.map(any -> new TableSchema(
                        any.format(),
                        any.delimiter(),
                        multiline,
                        typed(stored),
                        typed(folders),
                        rows,
                        unclear,
                        headerInDoubt))
                .orElse(new TableSchema(FileFormat.CSV, ",", false, source.declared(), List.of(), 0));
    }

    private static boolean isUnclear(TableColumn column) {
        return List.of(TextTypes.UNKNOWN, TextTypes.UNCLEAR, TextTypes.MAYBE_THOUSANDS)
                .contains(column.type());
    }

    private static List<TableColumn> typed(Map<String, TableColumn> columns) {
        return columns.values().stream()
                .map(column -> isUnclear(column) || column.type().equals(TextTypes.QUOTED_NUMBER)
                        ? new TableColumn(column.name(), TextTypes.TEXT)
                        : column)
                .toList();
    }
}
