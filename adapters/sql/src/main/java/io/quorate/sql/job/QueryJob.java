package io.quorate.sql.job;

import io.quorate.api.Job;
import io.quorate.api.Parameters;
import io.quorate.api.PartitionReducer;
import io.quorate.api.Plan;
import io.quorate.api.Round;
import io.quorate.api.SplitMapper;
import io.quorate.sql.ChainLayout;
import io.quorate.sql.QueryPlan;
import java.util.SortedMap;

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
        SplitMapper scan = (split, context) -> TaskDatabase.run(
                context, memoryBytes, split.path() + ": ", db -> new QueryTask(0, db, context).map(split));
        Plan plan = Plan.map(() -> scan).rawInput().writtenAs((key, value, part) -> value.writeTo(part));
        for (int number = 1; number <= Integer.parseInt(parameters.require(ROUNDS)); number++) {
            Round round = round(number);
            plan = plan.reduce(number <= parameters.getLong(PARTITIONED_ROUNDS, 0) ? round : round.inPartitions(1));
        }
        return plan;
    }

    private Round round(int number) {
        PartitionReducer reducer = (keys, context) ->
                TaskDatabase.run(context, memoryBytes, "", db -> new QueryTask(number, db, context).reduce(keys));
        return Round.of(() -> reducer)
                .partitionedBy((key, partitions) -> ChunkKey.decode(key).target() % partitions);
    }
}
