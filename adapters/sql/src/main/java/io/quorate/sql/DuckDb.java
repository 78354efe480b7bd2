package io.quorate.sql;

import static io.quorate.sql.SqlText.literal;

import io.quorate.api.Job;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** An empty DuckDB with one thread, which can open no address, no extension, and no file outside one folder. */
public final class DuckDb implements AutoCloseable {
    /** Plans, hashes and Parquet's bytes all differ between versions. The pom names the same one. */
    public static final String VERSION = "v1.5.6";

    /** DuckDB recurses over a plan on its caller's stack, and counts on a C program's 8 MiB. */
    private static final long STACK_BYTES = 32 << 20;

    private static final long HEARTBEAT_MILLIS = 200;

    /** The driver puts this before some errors, where it hides their class and tells a user nothing. */
    private static final String DRIVERS_PREFACE =
            "Invalid Input Error: Attempting to execute an unsuccessful or closed pending query result\nError: ";

    private final Connection connection;
    private final Path folder;
    private final long memoryBytes;
    private final Runnable heartbeat;
    private final ExecutorService worker = Executors.newSingleThreadExecutor(work -> {
        Thread thread = new Thread(null, work, "duckdb", STACK_BYTES);
        thread.setDaemon(true);
        return thread;
    });

    /**
     * @param heartbeat is called while a statement runs, on the caller's thread. It stops the statement by throwing
     * @throws IOException if this machine cannot start the pinned version
     */
    public DuckDb(Path folder, long memoryBytes, Runnable heartbeat) throws IOException {
        this.folder = folder;
        this.memoryBytes = memoryBytes;
        this.heartbeat = heartbeat;
        this.connection = connect(folder, memoryBytes);
        try {
            // More than any disk has. DuckDB reports this limit as a lack of memory, and sites would vote on that.
            // As a property of the connection it has no effect.
            execute("SET max_temp_directory_size = '1000000TB'");
            execute("SET TimeZone = 'UTC'; SET Calendar = 'gregorian'; SET allowed_directories = [" + literal(folder)
                    + "]; SET enable_external_access = false");
            String version = value("SELECT version()");
            if (!version.equals(VERSION)) {
                throw new SQLException("this machine has " + version);
            }
        } catch (SQLException e) {
            close();
            throw cannotStart(e);
        }
    }

    private static Connection connect(Path folder, long memoryBytes) throws IOException {
        Properties settings = new Properties();
        settings.put("threads", "1");
        settings.put("memory_limit", memoryBytes + "B");
        settings.put("temp_directory", folder.resolve("spill").toString());
        settings.put("autoinstall_known_extensions", "false");
        settings.put("autoload_known_extensions", "false");
        settings.put("enable_external_file_cache", "false");
        try {
            // From the installation, not the job: no copy travels, and a JVM can load a native library only once.
            return Class.forName("org.duckdb.DuckDBDriver", true, Job.class.getClassLoader())
                    .asSubclass(Driver.class)
                    .getConstructor()
                    .newInstance()
                    .connect("jdbc:duckdb:", settings);
        } catch (ReflectiveOperationException | SQLException | LinkageError e) {
            throw cannotStart(e);
        }
    }

    private static IOException cannotStart(Throwable cause) {
        return new IOException("cannot start DuckDB " + VERSION + ", which comes with Quorate: " + cause, cause);
    }

    public long memoryBytes() {
        return memoryBytes;
    }

    /** A place that this database may read and write. */
    public Path file(String name) {
        return folder.resolve(name);
    }

    public void execute(String sql) throws SQLException {
        var unused = rows(sql);
    }

    /** The first column of the first row. */
    public String value(String sql) throws SQLException {
        return rows(sql).get(0).get(0);
    }

    /** Every value as text, and NULL as null. */
    public List<List<String>> rows(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            Future<List<List<String>>> running =
                    worker.submit(() -> statement.execute(sql) ? read(statement.getResultSet()) : List.of());
            try {
                return await(running);
            } finally {
                if (!running.isDone()) {
                    statement.cancel();
                }
            }
        }
    }

    /** The names and types of a query's columns. */
    public List<TableColumn> describe(String query) throws SQLException {
        return rows("DESCRIBE " + query).stream()
                .map(row -> new TableColumn(row.get(0), row.get(1)))
                .toList();
    }

    private <T> T await(Future<T> running) throws SQLException {
        while (true) {
            try {
                return running.get(HEARTBEAT_MILLIS, TimeUnit.MILLISECONDS);
            } catch (TimeoutException stillRunning) {
                heartbeat.run();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new CancellationException("interrupted while DuckDB ran");
            } catch (ExecutionException e) {
                if (e.getCause() instanceof SQLException failure) {
                    throw new SQLException(String.valueOf(failure.getMessage()).replace(DRIVERS_PREFACE, ""), failure);
                }
                throw new IllegalStateException(e.getCause());
            }
        }
    }

    private static List<List<String>> read(ResultSet result) throws SQLException {
        List<List<String>> rows = new ArrayList<>();
        int columns = result.getMetaData().getColumnCount();
        while (result.next()) {
            List<String> row = new ArrayList<>();
            for (int column = 1; column <= columns; column++) {
                row.add(result.getString(column));
            }
            rows.add(row);
        }
        return rows;
    }

    @Override
    public void close() throws IOException {
        worker.shutdown();
        try {
            connection.close();
        } catch (SQLException e) {
            throw new IOException(e);
        }
    }
}
