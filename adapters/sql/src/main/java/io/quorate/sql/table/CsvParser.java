package io.quorate.sql.table;

import static io.quorate.sql.table.ByteCursor.END;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Cuts CSV into rows and fields, and says what is wrong with a row. Nothing else judges rows, widths or quotes.
 *
 * <p>The syntax is that of RFC 4180, with two liberties: spaces around a quoted value are padding, and a quote in the
 * middle of an unquoted value, as in {@code 5" disk}, is text. The parser holds one row at a time. It goes on after a
 * malformed one, so that a delimiter can be tried on a file.
 */
final class CsvParser {
    /** Far above any real row. Without a limit, an unterminated quote would bring the rest of the file into memory. */
    static final int MAX_ROW_BYTES = 4 << 20;

    /** A query quotes a value only if it is empty or holds one of these. */
    private static final String QUOTED_BY_QUERIES = ",\"\r\n#";

    private final ByteCursor cursor;
    private final CsvDialect dialect;
    private final LineRange.Layout layout;
    private long nextLine = 1;

    private long line;
    private long startBytes;
    private byte[] content = new byte[256];
    private int length;
    private int[] fieldEnds = new int[16];
    private int width;
    private final BitSet quoted = new BitSet();
    private boolean ascii;
    private boolean spansLines;
    private boolean hasLoneCr;
    private Optional<String> syntaxError = Optional.empty();

    CsvParser(LineRange lines, CsvDialect dialect) {
        this.cursor = lines.cursor();
        this.dialect = dialect;
        this.layout = lines.layout();
    }

    /**
     * Moves to the next row that is more than a gap between rows. False at the end.
     *
     * @param tableWidth 0 if it is not known yet
     */
    boolean next(int tableWidth) {
        while (cursor.peek() != END) {
            readRow();
            if (syntaxError.isPresent() || !isGap(tableWidth)) {
                return true;
            }
        }
        return false;
    }

    private boolean isGap(int tableWidth) {
        return switch (dialect.origin()) {
            case EXPORT -> isBlank();
            case JOB -> tableWidth != 1 && width == 1 && length == 0 && quoted.isEmpty();
            case QUERY -> false;
        };
    }

    private boolean isBlank() {
        for (int index = 0; index < length; index++) {
            if (content[index] != ' ' && content[index] != '\t') {
                return false;
            }
        }
        return true;
    }

    private void readRow() {
        line = nextLine;
        startBytes = cursor.position();
        length = 0;
        width = 0;
        quoted.clear();
        ascii = true;
        spansLines = false;
        hasLoneCr = false;
        syntaxError = Optional.empty();
        boolean more;
        do {
            more = readField();
            if (width == fieldEnds.length) {
                fieldEnds = Arrays.copyOf(fieldEnds, 2 * width);
            }
            fieldEnds[width++] = length;
        } while (more);
        nextLine++;
    }

    /** True if a delimiter follows the field. */
    private boolean readField() {
        int start = length;
        boolean mayOpen = dialect.hasQuoting();
        boolean closed = false;
        for (int next = read(); next != END && !layout.endsLine(next, cursor); next = read()) {
            if (next == dialect.delimiter()) {
                return true;
            }
            if (next == '\r' && cursor.peek() == '\n') {
                continue;
            }
            hasLoneCr |= next == '\r';
            if (hasLoneCr && dialect.origin() == Origin.JOB && cursor.peek() == END) {
                noteError("a job ends its lines with LF, but this part's may end with CR; give the files names that end"
                        + " in .csv, and add --no-header");
            }
            if (next == '"' && mayOpen) {
                length = start;
                quoted.set(width);
                readQuoted();
                closed = true;
            } else if (!closed) {
                append(next);
            } else if (next != ' ') {
                noteError("a value has an unterminated quote, or text after its closing one; write a quote inside a"
                        + " quoted value twice");
            }
            mayOpen &= next == ' ';
        }
        return false;
    }

    private void readQuoted() {
        for (int next = read(); next != END; next = read()) {
            if (next == '"') {
                if (cursor.peek() != '"') {
                    return;
                }
                next = cursor.read();
            } else if (layout.endsLine(next, cursor)) {
                spansLines = true;
                nextLine++;
            }
            append(next);
        }
        noteError("a value has an unterminated quote");
    }

    private int read() {
        if (cursor.position() - startBytes > MAX_ROW_BYTES) {
            noteError("this row has an unterminated quote, or is longer than the limit of " + (MAX_ROW_BYTES >> 20)
                    + " MiB");
            return END;
        }
        return cursor.read();
    }

    private void append(int next) {
        if (length == content.length) {
            content = Arrays.copyOf(content, 2 * length);
        }
        content[length++] = (byte) next;
        ascii &= next < 0x80;
    }

    private void noteError(String error) {
        if (syntaxError.isEmpty()) {
            syntaxError = Optional.of(error);
        }
    }

    /** The line of the range, from 1, on which the row starts. */
    long line() {
        return line;
    }

    /** Where in the file the row starts. */
    long startBytes() {
        return startBytes;
    }

    int width() {
        return width;
    }

    boolean spansLines() {
        return spansLines;
    }

    boolean hasSyntaxError() {
        return syntaxError.isPresent();
    }

    /** Null for NULL. */
    String field(int place) {
        int start = place == 0 ? 0 : fieldEnds[place - 1];
        boolean isNull = start == fieldEnds[place] && !(quoted.get(place) && dialect.hasEmptyTexts());
        return isNull ? null : new String(content, start, fieldEnds[place] - start, UTF_8);
    }

    List<String> fields() {
        return IntStream.range(0, width).mapToObj(this::field).toList();
    }

    /** Why this cannot be a row of a table with so many columns. */
    Optional<String> problem(int tableWidth) {
        if (syntaxError.isPresent()) {
            return syntaxError;
        }
        if (width != tableWidth) {
            String advice = "; remove a title above the header or a delimiter after the last value, or put a value"
                    + " that holds the delimiter in quotes";
            return Optional.of("Expected Number of Columns: " + tableWidth + " Found: " + width
                    + (width > tableWidth && dialect.origin() == Origin.EXPORT ? advice : ""));
        }
        if (!ascii && !isUtf8()) {
            return Optional.of("this row is not utf-8 encoded; save the file as UTF-8");
        }
        if (dialect.origin() == Origin.JOB && !quoted.isEmpty() && quotesCouldBeText()) {
            return Optional.of("in a job's part, these quotes could enclose a value or belong to it. If they enclose"
                    + " it, give the files names that end in .csv, and add --no-header; if not, have the job write"
                    + " tabs between fields");
        }
        return Optional.empty();
    }

    private boolean isUtf8() {
        try {
            int start = 0;
            for (int place = 0; place < width; place++) {
                var unused = UTF_8.newDecoder().decode(ByteBuffer.wrap(content, start, fieldEnds[place] - start));
                start = fieldEnds[place];
            }
            return true;
        } catch (CharacterCodingException e) {
            return false;
        }
    }

    /**
     * Whether a job that knows no quoting could as well have written the row. Each of its lines must then have the table's
     * width by itself. One line that is quoted just as a query would quote it counts as CSV.
     */
    private boolean quotesCouldBeText() {
        if (!spansLines && quoted.stream().mapToObj(this::field).allMatch(CsvParser::isQuotedByQueries)) {
            return false;
        }
        List<String> texts =
                fields().stream().map(field -> field == null ? "" : field).toList();
        return Arrays.stream(
                        String.join(String.valueOf(dialect.delimiter()), texts).split("\n"))
                .filter(text -> !text.isEmpty())
                .allMatch(text ->
                        text.chars().filter(each -> each == dialect.delimiter()).count() == width - 1);
    }

    private static boolean isQuotedByQueries(String value) {
        return value.isEmpty() || value.chars().anyMatch(each -> QUOTED_BY_QUERIES.indexOf(each) >= 0);
    }
}
