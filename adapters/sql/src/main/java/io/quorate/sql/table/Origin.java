package io.quorate.sql.table;

import io.quorate.sql.TableSource;
import java.util.regex.Pattern;

/** Who wrote a file of text. That decides what its quotes, its empty rows and its first row mean. */
enum Origin {
    /** A spreadsheet or another program. The file has a header, and its empty rows are only gaps. */
    EXPORT,

    /** Some job, since the file is named as a part. Where jobs differ in what they mean by the same bytes, it is refused. */
    JOB,

    /** A query, whose way of writing is known in full. */
    QUERY;

    /** Hadoop's names, also with another base name or a codec's suffix. */
    private static final Pattern PART =
            Pattern.compile("(?s)((.*/)?part-([rm]-)?\\d+|.+-[rm]-\\d{5,})(\\.(gz|bz2|deflate|zst|lz4|xz))?");

    static Origin of(TableSource source, String path) {
        if (source.writtenByQuery()) {
            return QUERY;
        }
        return PART.matcher(path).matches() ? JOB : EXPORT;
    }

    /** How the lines of CSV from this origin are marked. */
    LineRange.Layout csvLayout() {
        return switch (this) {
            case EXPORT -> LineRange.Layout.LF_OR_CR;
            case JOB -> LineRange.Layout.LF;
            case QUERY -> LineRange.Layout.LF_WITHOUT_MARK;
        };
    }
}
