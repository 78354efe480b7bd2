package io.quorate.sql.job;

import static io.quorate.sql.SqlText.literal;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.sql.QueryPlan;
import io.quorate.sql.QueryTable;
import io.quorate.sql.ResultFormat;
import io.quorate.sql.TableSchema;
import io.quorate.sql.TableSource;
import io.quorate.sql.planner.QueryPlanner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Tables as files, on which a query can run both as a cut plan and in one plain DuckDB. */
final class Warehouse implements AutoCloseable {
    static final String DATASET = "data";

    /** Moves short decimals away from the points where an error in the last bit would round them the other way. */
    private static final double OFF_THE_TIES = 1.000000123456789;

    /** How a query is cut and run. With no rows counting as few, every exchange is by hash. */
    record Cutting(int partitions, long splitBytes, double fewRows, long memoryBytes) {
        static final Cutting USUAL = new Cutting(3, 1 << 30, QueryPlanner.FEW_ROWS);

        Cutting(int partitions, long splitBytes, double fewRows) {
            this(partitions, splitBytes, fewRows, 1L << 30);
        }
    }

    final Path files;

    private final Path folder;
    private final int maxRounds;
    private final Connection plain;
    private final Map<String, QueryTable> tables = new TreeMap<>();
    private final Map<Double, QueryPlanner> planners = new TreeMap<>();

    Warehouse(Path folder, int maxRounds) throws IOException, SQLException {
        this.folder = folder;
        this.maxRounds = maxRounds;
        this.files = Files.createDirectories(folder.resolve(DATASET));
        this.plain = DriverManager.getConnection("jdbc:duckdb:;threads=1;autoinstall_known_extensions=false");
        execute("SET TimeZone = 'UTC'");
    }

    void execute(String sql) throws SQLException {
        try (Statement statement = plain.createStatement()) {
            statement.execute(sql);
        }
    }

    /** A table of plain DuckDB's own, and the same rows dealt out to so many Parquet files with small row groups. */
    void create(String name, int fileCount, String rows) throws Exception {
        execute("CREATE TABLE " + name + " AS " + rows);
        Path place = Files.createDirectories(files.resolve(name));
        for (int file = 0; file < fileCount; file++) {
            execute("COPY (FROM " + name + " WHERE rowid % " + fileCount + " = " + file + ") TO "
                    + literal(place.resolve(file + ".parquet")) + " (ROW_GROUP_SIZE 4096)");
        }
        adopt(name, "");
    }

    /** Makes a table of the files in the folder with this name. */
    void adopt(String name, String columns) throws Exception {
        adopt(name, columns, false);
    }

    void adopt(String name, String columns, boolean headerless) throws Exception {
        adopt(new TableSource(DATASET, name), columns, headerless);
    }

    /** Makes a table of a query's parts, as {@code quorate dataset from-job} does. */
    void adoptResult(String name, String query, String columns) throws Exception {
        List<byte[]> parts = run(query, Cutting.USUAL, ResultFormat.CSV).parts;
        Path place = Files.createDirectories(files.resolve(name));
        for (int part = 0; part < parts.size(); part++) {
            Files.write(place.resolve("part-r-0000" + part), parts.get(part));
        }
        adopt(new TableSource(DATASET, name).asResultOfQuery(), columns, false);
    }

    private void adopt(TableSource place, String columns, boolean headerless) throws Exception {
        String name = place.path();
        TableSource source = place.withColumns(
                columns.isEmpty() ? List.of() : planner(QueryPlanner.FEW_ROWS).parseColumns(columns), headerless);
        Plan plan = new SchemaJob().plan(new Parameters(SchemaJob.parameters(source)));
        byte[] schema =
                new InMemoryRun(folder, "").run(plan, files, 50_000, 1).parts.get(0);
        tables.put(name, new QueryTable(name, source, TableSchema.decode(new String(schema, UTF_8))));
    }

    String describe(String table) {
        return tables.get(table).describe();
    }

    private QueryPlanner planner(double fewRows) throws IOException {
        if (!planners.containsKey(fewRows)) {
            planners.put(fewRows, new QueryPlanner(maxRounds, fewRows));
        }
        return planners.get(fewRows);
    }

    QueryPlan plan(String query, Cutting cutting, ResultFormat format) throws IOException {
        return planner(cutting.fewRows).plan(query, List.copyOf(tables.values()), format);
    }

    InMemoryRun run(String query, Cutting cutting, ResultFormat format) throws Exception {
        QueryPlan plan = plan(query, cutting, format);
        Plan job = new QueryJob(cutting.memoryBytes).plan(new Parameters(QueryJob.parameters(query, plan)));
        return new InMemoryRun(folder, plan.encode()).run(job, files, cutting.splitBytes, cutting.partitions);
    }

    String csv(String query, Cutting cutting) throws Exception {
        return run(query, cutting, ResultFormat.CSV).parts.stream()
                .map(part -> new String(part, UTF_8))
                .collect(Collectors.joining());
    }

    /** The cut plan's rows, in the order of its parts. */
    List<String> cutRows(String query, Cutting cutting) throws Exception {
        List<String> rows = new ArrayList<>();
        for (byte[] part : run(query, cutting, ResultFormat.PARQUET).parts) {
            Path file = Files.write(Files.createTempFile(folder, "part", ".parquet"), part);
            rows.addAll(plainRows("FROM " + literal(file)));
            Files.delete(file);
        }
        return rows;
    }

    /** Doubles have eleven digits and no negative zero, since plain DuckDB adds them in another order. */
    List<String> plainRows(String query) throws SQLException {
        List<String> rows = new ArrayList<>();
        try (Statement statement = plain.createStatement();
                ResultSet result = statement.executeQuery(query)) {
            while (result.next()) {
                StringJoiner row = new StringJoiner(" | ");
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    row.add(
                            result.getObject(column) instanceof Double number
                                    ? String.format(Locale.ROOT, "%.10e", number * OFF_THE_TIES + 0.0)
                                    : result.getString(column));
                }
                rows.add(row.toString());
            }
        }
        return rows;
    }

    @Override
    public void close() throws IOException, SQLException {
        plain.close();
        for (QueryPlanner planner : planners.values()) {
            planner.close();
        }
    }
}
