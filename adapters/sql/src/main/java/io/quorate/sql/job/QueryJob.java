package io.quorate.sql.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.api.AdapterContext;
import io.quorate.api.Context;
import io.quorate.api.Job;
import io.quorate.api.Parameters;
import io.quorate.api.PartitionReducer;
import io.quorate.api.Plan;
import io.quorate.api.RawSplit;
import io.quorate.api.Round;
import io.quorate.api.SplitMapper;
import io.quorate.sql.ChainLayout;
import io.quorate.sql.Fragment;
import io.quorate.sql.QueryPlan;
import io.quorate.sql.QueryTable;
import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.Collectors;

/** Runs the {@link QueryPlan} that is shipped with it. */
public final class QueryJob implements Job {
    /** The shipped file that holds the plan. */
    public static final String PLAN_FILE = "query.plan";

    private static final String QUERY = "sql.query";
    private static final String ROUNDS = "sql.rounds";
    private static final String PARTITIONED_ROUNDS = "sql.rounds.partitioned";

    private final long memoryBytes;

    public QueryJob() {
        this(TaskDatabase.usualMemoryBytes());
    }

    QueryJob(long memoryBytes) {
        this.memoryBytes = memoryBytes;
    }

    /** What to submit the plan with. The query's text is there for whoever reads the receipt. */
    public static SortedMap<String, String> parameters(String query, QueryPlan plan) {
        ChainLayout layout = new ChainLayout(plan);
        SortedMap<String, String> parameters = TaskDatabase.parameters();
        parameters.put(QUERY, query);
        parameters.put(ROUNDS, Integer.toString(layout.lastRound()));
        parameters.put(PARTITIONED_ROUNDS, Integer.toString(layout.partitionedRounds()));
        return parameters;
    }

    @Override
    public Plan plan(Parameters parameters) {
        SplitMapper scan = this::map;
        Plan plan = Plan.map(() -> scan).rawInput().writtenAs((key, value, part) -> value.writeTo(part));
        for (int number = 1; number <= Integer.parseInt(parameters.require(ROUNDS)); number++) {
            Round round = round(number);
            plan = plan.reduce(number <= parameters.getLong(PARTITIONED_ROUNDS, 0) ? round : round.inPartitions(1));
        }
        return plan;
    }

    private void map(RawSplit split, AdapterContext context) throws IOException {
        QueryPlan plan = readPlan(context);
        Map<QueryTable, List<Fragment>> scans = plan.fragments().stream()
                .filter(fragment -> fragment.scan()
                        .filter(scan -> scan.table().source().holdsSplitOf(context))
                        .isPresent())
                .collect(Collectors.groupingBy(
                        fragment -> fragment.scan().orElseThrow().table(), LinkedHashMap::new, Collectors.toList()));
        if (!scans.isEmpty()) {
            TaskDatabase.run(
                    context,
                    memoryBytes,
                    split.path() + ": ",
                    db -> new QueryTask(plan, 0, db, context).map(split, scans));
        }
    }

    private static QueryPlan readPlan(Context context) throws IOException {
        try (InputStream file = context.openFile(PLAN_FILE)) {
            return QueryPlan.decode(new String(file.readAllBytes(), UTF_8));
        }
    }

    private Round round(int number) {
        PartitionReducer reducer = (keys, context) -> TaskDatabase.run(
                context, memoryBytes, "", db -> new QueryTask(readPlan(context), number, db, context).reduce(keys));
        return Round.of(() -> reducer)
                .partitionedBy((key, partitions) -> ChunkKey.decode(key).target() % partitions);
    }
}
