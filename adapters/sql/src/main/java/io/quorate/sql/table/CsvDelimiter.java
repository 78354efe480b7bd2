package io.quorate.sql.table;

import io.quorate.api.InvalidInputException;
import java.util.Comparator;
import java.util.List;

/** Finds what separates a file's fields: the one delimiter that cuts all its first rows into equally many. */
final class CsvDelimiter {
    private static final char USUAL = ',';
    private static final List<Character> ALL = List.of(USUAL, ';', '|', '\t');

    private CsvDelimiter() {}

    /**
     * What a dialect makes of the rows that are not empty.
     *
     * @param width the fields of the first row
     * @param unlike how many rows have more or fewer, or are malformed
     */
    record RowShape(CsvDialect dialect, int width, int unlike) {}

    /**
     * If no delimiter fits, this gives the nearest, with which reading fails at the row that is at fault.
     *
     * @param declaredWidth 0 if no columns are declared
     */
    static RowShape find(LineRange file, Origin origin, int declaredWidth) {
        List<RowShape> shapes =
                dialects(origin).stream().map(each -> shape(file, each)).toList();
        List<RowShape> possible = shapes.stream()
                .filter(shape -> shape.width > 1 && (declaredWidth == 0 || shape.width == declaredWidth))
                .sorted(Comparator.comparingInt(RowShape::unlike))
                .toList();
        if (possible.size() > 1 && possible.get(1).unlike == 0) {
            throw new InvalidInputException(file.file().path() + ": both " + shown(possible.get(0)) + " and "
                    + shown(possible.get(1)) + " could separate its fields; give it a header that has only one of"
                    + " them, or put its values in quotes");
        }
        if (!possible.isEmpty()) {
            return possible.get(0);
        }
        if (declaredWidth == 1) {
            return shapes.get(0);
        }
        return shapes.stream()
                .max(Comparator.comparingInt(RowShape::width).thenComparingInt(RowShape::unlike))
                .orElseThrow();
    }

    /** Those in which the file can turn out to be read, from a look at only its first row. */
    static List<CsvDialect> candidates(LineRange file, Origin origin) {
        List<CsvDialect> found = dialects(origin).stream()
                .filter(dialect -> {
                    CsvParser rows = new CsvParser(file, dialect);
                    return rows.next(0) && rows.width() > 1;
                })
                .toList();
        return found.isEmpty() ? List.of(new CsvDialect(origin, USUAL)) : found;
    }

    private static List<CsvDialect> dialects(Origin origin) {
        return (origin == Origin.QUERY ? List.of(USUAL) : ALL)
                .stream().map(delimiter -> new CsvDialect(origin, delimiter)).toList();
    }

    private static RowShape shape(LineRange file, CsvDialect dialect) {
        CsvParser rows = new CsvParser(file, dialect);
        if (!rows.next(0)) {
            return new RowShape(dialect, 1, 0);
        }
        int width = rows.width();
        int unlike = 0;
        do {
            unlike += rows.width() != width || rows.hasSyntaxError() ? 1 : 0;
        } while (rows.next(0) && rows.startBytes() < TextTypes.SAMPLE_BYTES);
        return new RowShape(dialect, width, unlike);
    }

    private static String shown(RowShape shape) {
        char delimiter = shape.dialect.delimiter();
        return delimiter == '\t' ? "a tab" : "'" + delimiter + "'";
    }
}
