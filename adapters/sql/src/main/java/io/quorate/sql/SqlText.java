package io.quorate.sql;

/** Puts names and values into SQL so that they stay names and values. */
public final class SqlText {
    private SqlText() {}

    public static String literal(Object value) {
        String quoted = "'" + value.toString().replace("'", "''") + "'";
        // DuckDB's parser takes a NUL for the end of the statement.
        return quoted.indexOf(0) < 0 ? quoted : "(" + quoted.replace("\0", "' || chr(0) || '") + ")";
    }

    public static String identifier(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    public static String cast(String expression, String type) {
        return "CAST(" + expression + " AS " + type + ")";
    }
}
