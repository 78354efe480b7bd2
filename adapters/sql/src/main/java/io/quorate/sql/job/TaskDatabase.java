package io.quorate.sql.job;

import io.quorate.api.AdapterContext;
import io.quorate.api.DiskErrors;
import io.quorate.api.InvalidInputException;
import io.quorate.sql.DuckDb;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Gives a task a DuckDB of its own, and tells the query's failures, which are voted on, from the machine's. */
final class TaskDatabase {
    /** The driver gives an error's class only as a prefix of its message. */
    private static final String OUT_OF_MEMORY = "Out of Memory Error";

    /** Hides the class of its cause. A task's tables have no constraints and one writer, so that cause is never the query. */
    private static final String FAILED_COMMIT = "TransactionContext Error";

    /** The rest is for what DuckDB allocates outside its own count, such as the buffers of Parquet's codecs. */
    private static final double COUNTED_SHARE = 0.8;

    /** A fragment has its shape already. The first of these makes {@code EXISTS (... a <> b)} true for a NULL. */
    private static final String REWRITERS =
            "deliminator,common_subplan,join_elimination,window_self_join,top_n_window_elimination";

    @FunctionalInterface
    interface DatabaseWork {
        void run(DuckDb db) throws IOException, SQLException;
    }

    private TaskDatabase() {}

    /** Those of every job that uses DuckDB. */
    static SortedMap<String, String> parameters() {
        return new TreeMap<>(Map.of(AdapterContext.NATIVE_MEMORY, "true", "sql.duckdb", DuckDb.VERSION));
    }

    static long usualMemoryBytes() {
        return (long) (Runtime.getRuntime().maxMemory() * COUNTED_SHARE);
    }

    static boolean lacksMemory(SQLException failure) {
        return failure.getMessage().startsWith(OUT_OF_MEMORY);
    }

    static boolean isDisksFault(SQLException failure) {
        String message = failure.getMessage().lines().findFirst().orElse("");
        return message.startsWith(FAILED_COMMIT)
                || (message.startsWith("IO Error") && DiskErrors.in(message).isPresent());
    }

    /** Runs the work. The message of DuckDB's failure starts with the given place. */
    static void run(AdapterContext context, long memoryBytes, String place, DatabaseWork work) {
        Path folder = context.spillFolder();
        try (DuckDb db = new DuckDb(folder, memoryBytes, context::progress)) {
            db.execute("SET disabled_optimizers = '" + REWRITERS + "'; SET allowed_configs = ['memory_limit'];"
                    + " SET lock_configuration = true");
            work.run(db);
        } catch (IOException e) {
            throw context.machineTrouble(e);
        } catch (SQLException e) {
            // Sites vote on the message, and their folders differ.
            String message =
                    e.getMessage().replace(folder + "/", "").lines().findFirst().orElse("");
            if (lacksMemory(e)) {
                throw new OutOfMemoryError("in DuckDB: " + message);
            }
            if (isDisksFault(e)) {
                throw context.machineTrouble(new IOException(message, e));
            }
            throw new InvalidInputException(place + message);
        }
    }
}
