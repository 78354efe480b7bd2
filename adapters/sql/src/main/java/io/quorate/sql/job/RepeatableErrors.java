package io.quorate.sql.job;

import io.quorate.sql.DuckDb;
import java.sql.SQLException;

/**
 * Gives an error of a query the same text at every site, since they vote on it. The text names the first bad row that DuckDB
 * met, and a join or a grouping that spills meets its rows in another order.
 */
final class RepeatableErrors {
    /** Less than a task has on the smallest heap that a site may give it. */
    private static final long LEAST_MEMORY_BYTES = 64 << 20;

    private RepeatableErrors() {}

    /**
     * Runs a statement that has failed again, with the least power of two of memory in which it reaches an error. The database
     * is of no use afterwards.
     */
    static SQLException of(DuckDb db, String statement, SQLException first) {
        for (long bytes = LEAST_MEMORY_BYTES; bytes <= db.memoryBytes(); bytes *= 2) {
            try {
                db.execute("SET memory_limit = '" + bytes + "B'");
                db.execute(statement);
                break;
            } catch (SQLException again) {
                if (!TaskDatabase.lacksMemory(again)) {
                    return again;
                }
            }
        }
        return first;
    }
}
