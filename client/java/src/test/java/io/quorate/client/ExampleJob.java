package io.quorate.client;

import io.quorate.api.Bytes;
import io.quorate.api.Job;
import io.quorate.api.Parameters;
import io.quorate.api.Partitioner;
import io.quorate.api.Plan;
import io.quorate.api.Round;
import io.quorate.api.StripeKey;
import java.util.List;

/** Never run: the client only loads it. */
@Partitioner.Seeded
public final class ExampleJob implements Job, Partitioner.Spreading {
    @Override
    public int partition(Bytes key, int partitions) {
        return 0;
    }

    @Override
    public Plan plan(Parameters parameters) {
        parameters.getLong("limit", 0);
        Plan plan = Plan.map(() -> (line, context) -> context.emit(line, line))
                .reduce(Round.of(() -> (key, values, context) -> context.emit(key, key)));
        if (parameters.find("twice").isPresent()) {
            plan = plan.reduce(plan.rounds().get(0));
        }
        if (parameters.find("judging").isPresent()) {
            plan = plan.reduce(plan.rounds().get(0).judgingFiles().gathering(8));
        }
        if (parameters.find("regroupable").isPresent()) {
            plan = plan.regroupable();
        }
        if (parameters.find("folders").isPresent()) {
            plan = plan.inFolders();
        }
        if (parameters.find("seeded").isPresent()) {
            Round first = plan.rounds().get(0).partitionedBy(this);
            plan = plan.withRounds(List.of(first, plan.rounds().get(0))).regroupable();
        }
        return parameters.find("striped").isPresent() ? plan.stripedBy(StripeKey.ITSELF) : plan;
    }
}
