package io.quorate.sql.job;

import static io.quorate.sql.SqlText.identifier;
import static io.quorate.sql.SqlText.literal;

import io.quorate.api.AdapterContext;
import io.quorate.api.Bytes;
import io.quorate.api.Keys;
import io.quorate.api.RawSplit;
import io.quorate.sql.ChainLayout;
import io.quorate.sql.DuckDb;
import io.quorate.sql.Fragment;
import io.quorate.sql.QueryPlan;
import io.quorate.sql.QueryTable;
import io.quorate.sql.ResultFormat;
import io.quorate.sql.table.TableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;

/**
 * One map or reduce of a query. It runs the fragments that the {@link ChainLayout} puts here, and hands on the inputs of
 * later ones. Rows travel as sorted Parquet files, whose bytes follow from the rows alone.
 */
final class QueryTask {
    /** Small beside any task's memory, and large beside a key. */
    private static final int CHUNK_BYTES = 256 << 10;

    /** Dictionaries cost more time than they save in a file that is read once. */
    private static final String EXCHANGE_FORMAT = "FORMAT parquet, COMPRESSION lz4_raw, DICTIONARY_SIZE_LIMIT 0";

    /** DuckDB's default. */
    private static final long ROW_GROUP_ROWS = 122_880;

    private static final long ROW_GROUP_TEXT_BYTES = 16 << 20;

    private final int round;
    private final DuckDb db;
    private final AdapterContext context;
    private final QueryPlan plan;
    private final ChainLayout layout;

    QueryTask(QueryPlan plan, int round, DuckDb db, AdapterContext context) throws IOException, SQLException {
        this.round = round;
        this.db = db;
        this.context = context;
        this.plan = plan;
        layout = new ChainLayout(plan);
        // No round with one partition comes before a partitioned one, so a task that needs their number has it.
        db.execute("SET VARIABLE " + Fragment.PARTITIONS_VARIABLE + " = " + context.partitions() + "::UBIGINT");
    }

    /** Runs the fragments of each table that the split belongs to. */
    void map(RawSplit split, Map<QueryTable, List<Fragment>> scans) throws IOException, SQLException {
        for (Map.Entry<QueryTable, List<Fragment>> ofTable : scans.entrySet()) {
            SortedSet<Integer> columns = new TreeSet<>();
            ofTable.getValue()
                    .forEach(fragment ->
                            columns.addAll(fragment.scan().orElseThrow().columns()));
            if (TableFiles.createSplitView(db, split, ofTable.getKey(), columns)) {
                for (Fragment fragment : ofTable.getValue()) {
                    run(fragment);
                }
            }
        }
    }

    void reduce(Keys keys) throws IOException, SQLException {
        while (keys.nextKey()) {
            ChunkKey key = ChunkKey.decode(keys.key());
            if (keys.next()) {
                receive(key, keys.value());
            }
            if (keys.next()) {
                throw new IllegalStateException("two tasks sent " + key);
            }
        }
        for (Fragment fragment : plan.fragments()) {
            if (layout.roundOf(fragment) == round
                    && (fragment.tasks() == Fragment.Tasks.EACH_PARTITION
                            || fragment.number() % context.partitions() == context.index())) {
                for (int input : fragment.inputs()) {
                    createInputView(fragment, plan.fragment(input));
                }
                run(fragment);
            }
        }
    }

    private void receive(ChunkKey key, Bytes chunk) throws IOException {
        if (layout.roundOf(plan.fragment(key.reader())) > round) {
            send(key, chunk);
            return;
        }
        Path file =
                Files.createDirectories(inputFolder(key.reader(), key.writer())).resolve(key.task() + ".parquet");
        try (OutputStream out = Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            chunk.writeTo(out);
        }
    }

    private Path inputFolder(int reader, int writer) {
        return db.file(writer + "-to-" + reader);
    }

    private void createInputView(Fragment reader, Fragment writer) throws SQLException {
        Path folder = inputFolder(reader.number(), writer.number());
        db.execute("CREATE OR REPLACE VIEW " + Fragment.outputView(writer.number()) + " AS "
                + (Files.exists(folder)
                        ? "FROM read_parquet(" + literal(folder + "/*") + ", hive_partitioning = false)"
                        : Fragment.noRows(writer.columns())));
    }

    private void run(Fragment fragment) throws IOException, SQLException {
        // Through a table, so that where a row group ends cannot depend on whether the sort spilled.
        createOutput(fragment);
        if (fragment.routing() == Fragment.Routing.RESULT) {
            String format = plan.format() == ResultFormat.CSV
                    ? "FORMAT csv, HEADER false"
                    : "FORMAT parquet" + rowGroupOption();
            write(
                    "FROM output",
                    format,
                    (chunk, number) -> context.emit(new ChunkKey(0, 0, 0, 0, number).encode(), chunk));
        } else if (fragment.routing().namesPartition()) {
            // One COPY for each partition, since PARTITION_BY does not keep the order.
            String format = EXCHANGE_FORMAT + rowGroupOption();
            String column = Fragment.PARTITION_COLUMN;
            for (List<String> row : db.rows("SELECT DISTINCT " + column + " FROM output ORDER BY 1")) {
                int partition = Integer.parseInt(row.get(0));
                export(
                        fragment,
                        "SELECT * EXCLUDE " + column + " FROM output WHERE " + column + " = " + partition,
                        partition,
                        format);
            }
        } else if (!db.rows("SELECT 1 FROM output LIMIT 1").isEmpty()) {
            export(fragment, "FROM output", context.index(), EXCHANGE_FORMAT + rowGroupOption());
        }
        db.execute("DROP TABLE output");
    }

    private void createOutput(Fragment fragment) throws SQLException {
        String statement = "CREATE OR REPLACE TEMP TABLE output AS " + fragment.sql();
        try {
            executeOrSortInSlices(statement, fragment);
        } catch (SQLException e) {
            throw TaskDatabase.lacksMemory(e) || TaskDatabase.isDisksFault(e)
                    ? e
                    : RepeatableErrors.of(db, statement, e);
        }
    }

    private void executeOrSortInSlices(String statement, Fragment fragment) throws SQLException {
        try {
            db.execute(statement);
        } catch (SQLException e) {
            if (!TaskDatabase.lacksMemory(e)) {
                throw e;
            }
            new WideRowSort(db, "output").run(fragment);
        }
    }

    /** DuckDB holds a row group in memory. Its size shows in the bytes, so it follows from the rows and not from this machine. */
    private String rowGroupOption() throws SQLException {
        String width = db.describe("output").stream()
                .map(column -> switch (column.type()) {
                    case "VARCHAR" -> "strlen(" + identifier(column.name()) + ")";
                    case "BLOB" -> "octet_length(" + identifier(column.name()) + ")";
                    default -> "0";
                })
                .map(bytes -> "coalesce(max(" + bytes + "), 0)")
                .collect(Collectors.joining(", "));
        long rowBytes = db.rows("SELECT " + width + " FROM output").get(0).stream()
                .mapToLong(Long::parseLong)
                .sum();
        return ", ROW_GROUP_SIZE " + Math.min(ROW_GROUP_ROWS, 1 + ROW_GROUP_TEXT_BYTES / Math.max(1, rowBytes));
    }

    private void export(Fragment writer, String rows, int partition, String format) throws IOException, SQLException {
        List<Fragment> readers = plan.readersOf(writer);
        write(rows, format, (chunk, number) -> {
            for (Fragment reader : readers) {
                int target = writer.routing() == Fragment.Routing.BROADCAST ? reader.number() : partition;
                send(new ChunkKey(reader.number(), writer.number(), context.index(), target, number), chunk);
            }
        });
    }

    private void write(String rows, String format, ObjIntConsumer<Bytes> sink) throws IOException, SQLException {
        Path file = db.file("output");
        db.execute("COPY (" + rows + ") TO " + literal(file) + " (" + format + ")");
        try (InputStream in = Files.newInputStream(file)) {
            int number = 0;
            for (byte[] chunk = in.readNBytes(CHUNK_BYTES); chunk.length > 0; chunk = in.readNBytes(CHUNK_BYTES)) {
                sink.accept(Bytes.of(chunk), number++);
            }
        }
        Files.delete(file);
    }

    /** A broadcast travels as one copy until the round before its reader's. */
    private void send(ChunkKey key, Bytes chunk) {
        Fragment reader = plan.fragment(key.reader());
        if (plan.fragment(key.writer()).routing() == Fragment.Routing.BROADCAST
                && reader.tasks() == Fragment.Tasks.EACH_PARTITION
                && layout.roundOf(reader) == round + 1) {
            for (int partition = 0; partition < context.partitions(); partition++) {
                context.emit(key.to(partition).encode(), chunk);
            }
        } else {
            context.emit(key.encode(), chunk);
        }
    }
}
