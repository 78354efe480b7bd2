package io.quorate.sql.table;

import static io.quorate.sql.table.ByteCursor.END;

import io.quorate.api.InvalidInputException;
import io.quorate.api.RawSplit;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Finds what separates a file's fields: the one delimiter that cuts all its first rows into equally many. */
final class CsvDelimiter {
    private static final String USUAL = ",";
    private static final List<String> ALL = List.of(USUAL, ";", "|", "\t");

    private CsvDelimiter() {}

    /**
     * What a delimiter makes of the rows that are not empty.
     *
     * @param width the fields of the first row
     * @param unlike how many rows have more or fewer
     */
    record RowShape(String delimiter, int width, int unlike) {}

    /**
     * If no delimiter fits, this gives the nearest, with which reading fails at the row that is at fault.
     *
     * @param declaredWidth 0 if no columns are declared
     */
    static RowShape find(LineRange head, int declaredWidth) {
        List<RowShape> shapes = ALL.stream().map(each -> shape(head, each)).toList();
        List<RowShape> possible = shapes.stream()
                .filter(shape -> shape.width > 1 && (declaredWidth == 0 || shape.width == declaredWidth))
                .sorted(Comparator.comparingInt(RowShape::unlike))
                .toList();
        if (possible.size() > 1 && possible.get(1).unlike == 0) {
            throw new InvalidInputException(head.file().path() + ": both " + shown(possible.get(0)) + " and "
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

    /** Those with which the file can turn out to be read, from a look at only its first line. */
    static Set<String> candidates(RawSplit file) {
        Set<String> found = new TreeSet<>();
        ByteCursor cursor = LineRange.whole(file).cursor();
        boolean filled = false;
        for (int next = cursor.read(); next != END && !(filled && next == '\n'); next = cursor.read()) {
            if (ALL.contains(Character.toString(next))) {
                found.add(Character.toString(next));
            } else {
                filled |= next > ' ';
            }
        }
        return found.isEmpty() ? Set.of(USUAL) : found;
    }

    private static RowShape shape(LineRange head, String delimiter) {
        ByteCursor cursor = head.cursor();
        QuoteTracker quotes = new QuoteTracker(delimiter);
        int width = 0;
        int unlike = 0;
        int fields = 1;
        boolean filled = false;
        int next;
        do {
            next = cursor.read();
            boolean quoted = next != END && quotes.isInsideAfter(next);
            if (!quoted && (next == END || next == '\n' || next == '\r')) {
                if (filled && width == 0) {
                    width = fields;
                } else if (filled && fields != width && !(next == END && quotes.isInsideAfter('\n'))) {
                    // The sample may end inside a quoted value, and that row's fields are not known.
                    unlike++;
                }
                fields = 1;
                filled = false;
            } else if (!quoted && next == delimiter.charAt(0)) {
                fields++;
            } else {
                filled |= next > ' ';
            }
        } while (next != END);
        return new RowShape(delimiter, width, unlike);
    }

    private static String shown(RowShape shape) {
        return shape.delimiter.equals("\t") ? "a tab" : "'" + shape.delimiter + "'";
    }
}
