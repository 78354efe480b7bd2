package io.quorate.sql.job;

import io.quorate.api.AdapterContext;
import io.quorate.api.Bytes;
import io.quorate.api.Format;
import io.quorate.api.Job;
import io.quorate.api.Keys;
import io.quorate.api.Parameters;
import io.quorate.api.PartitionReducer;
import io.quorate.api.Plan;
import io.quorate.api.RawSplit;
import io.quorate.api.Round;
import io.quorate.api.SplitMapper;
import io.quorate.sql.TableSchema;
import io.quorate.sql.TableSource;
import io.quorate.sql.table.SchemaMerger;
import io.quorate.sql.table.TableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SortedMap;

/**
 * Finds a table's {@link TableSchema}, which is its one part. This is a job, with votes and a receipt, because the client has
 * no copy of the files, and a schema that one site made up would give a wrong answer at all of them.
 */
public final class SchemaJob implements Job {
    private static final String TABLE = "sql.table";

    /** Sorts before every path, under which a file's schema travels. */
    private static final Bytes MULTILINE = Bytes.of("");

    /** Stands before the path of a blank part. No path starts with it. */
    private static final String BLANK = "/";

    public static SortedMap<String, String> parameters(TableSource source) {
        SortedMap<String, String> parameters = TaskDatabase.parameters();
        parameters.put(TABLE, source.encode());
        return parameters;
    }

    /** Reads the schema from the folder that holds the job's parts. */
    public static TableSchema readResult(Path folder) throws IOException {
        return TableSchema.decode(Files.readString(folder.resolve("part-r-00000")));
    }

    @Override
    public Plan plan(Parameters parameters) {
        TableSource source = TableSource.decode(parameters.require(TABLE));
        SplitMapper mapper = (split, context) -> describe(source, split, context);
        PartitionReducer reducer = (keys, context) -> merge(source, keys, context);
        return Plan.map(() -> mapper)
                .rawInput()
                .reduce(Round.of(() -> reducer).inPartitions(1))
                .writtenAs(Format.KEY_LINES);
    }

    private static void describe(TableSource source, RawSplit split, AdapterContext context) {
        if (!source.holdsSplitOf(context)) {
            return;
        }
        TableFiles.identify(split, source).ifPresent(file -> {
            if (file.mayHaveMultilineValue()) {
                context.emit(MULTILINE, new Bytes());
            }
            if (split.offsetBytes() == 0) {
                TaskDatabase.run(
                        context,
                        TaskDatabase.usualMemoryBytes(),
                        split.path() + ": ",
                        db -> context.emit(
                                Bytes.of((file.isBlank() ? BLANK : "") + split.path()),
                                Bytes.of(file.describe(db).encode())));
            }
        });
    }

    private static void merge(TableSource source, Keys keys, AdapterContext context) {
        SchemaMerger merger = new SchemaMerger(source);
        while (keys.nextKey() && keys.next()) {
            if (keys.key().equals(MULTILINE)) {
                merger.noteMultilineValue();
            } else if (keys.key().toString().startsWith(BLANK)) {
                merger.addBlank(
                        keys.key().toString().substring(BLANK.length()),
                        TableSchema.decode(keys.value().toString()));
            } else {
                merger.add(
                        keys.key().toString(), TableSchema.decode(keys.value().toString()));
            }
        }
        context.emit(Bytes.of(merger.finish().encode()), new Bytes());
    }
}
