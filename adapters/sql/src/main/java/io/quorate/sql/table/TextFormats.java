package io.quorate.sql.table;

import static io.quorate.sql.table.ByteCursor.END;

import io.quorate.api.InvalidInputException;
import io.quorate.api.RawSplit;
import io.quorate.sql.TableSchema.FileFormat;
import java.util.Optional;

/** Tells CSV from JSON lines by a file's content. */
final class TextFormats {
    private TextFormats() {}

    /** Empty if the file has no rows. In a job's part, even blank lines are rows. */
    static Optional<FileFormat> of(RawSplit text, Origin origin) {
        LineRange lines = LineRange.whole(text, LineRange.Layout.LF);
        String start = lines.firstWords().orElse("");
        if (origin == Origin.EXPORT ? start.isEmpty() : lines.isEmpty()) {
            return Optional.empty();
        }
        if (start.matches("(?s)\\[\\s*[{\\]].*")) {
            throw new InvalidInputException(
                    text.path() + " is a JSON array; save it as JSON lines, one object on each");
        }
        boolean isJson = start.matches("(?s)\\{\\s*[\"}].*") && (origin == Origin.EXPORT || reachesKey(lines));
        return Optional.of(isJson ? FileFormat.JSON_LINES : FileFormat.CSV);
    }

    /** An empty object is also a value of CSV without a header, so what follows the braces of a part decides. */
    private static boolean reachesKey(LineRange part) {
        ByteCursor cursor = part.cursor();
        int last = END;
        for (int next = cursor.read(); next != END; next = cursor.read()) {
            if (next == '{' || next == '}') {
                last = next;
            } else if (next > ' ') {
                return last == '{' && next == '"';
            }
        }
        throw new InvalidInputException(part.file().path() + " has only empty objects, which in a job's part could be"
                + " JSON lines or texts; give JSON lines a name that ends in .jsonl, and make a table of a query's"
                + " result with `quorate dataset from-job`");
    }
}
