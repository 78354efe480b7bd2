package io.quorate.sql;

/** A query, or what was said about its tables, cannot be run. The message names the cause. */
public final class RefusedQueryException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    public RefusedQueryException(String message) {
        super(message);
    }

    public static RefusedQueryException unsupported(String what) {
        return unsupported(what, "docs/guide/sql.md lists what is");
    }

    public static RefusedQueryException unsupported(String what, String advice) {
        return new RefusedQueryException(what + " is not supported; " + advice);
    }
}
