package io.quorate.sql.table;

/** The rules by which one file of CSV is read. */
record CsvDialect(Origin origin, char delimiter) {
    /** A job puts a tab between a key and a value, and writes both as they are. */
    boolean hasQuoting() {
        return origin != Origin.JOB || delimiter != '\t';
    }

    /** A query writes an empty text as a pair of quotes. Other programs may quote every field, even a missing one. */
    boolean hasEmptyTexts() {
        return origin != Origin.EXPORT;
    }
}
