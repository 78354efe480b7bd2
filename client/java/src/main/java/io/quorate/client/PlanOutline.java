package io.quorate.client;

import io.quorate.api.Bytes;
import io.quorate.api.Partitioner;
import io.quorate.api.Plan;
import io.quorate.api.Round;
import io.quorate.api.StripeKey;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** What a client needs of a plan to lay a job out, without any of the job's code. It uses only the JDK and the API. */
final class PlanOutline {
    private PlanOutline() {}

    static void write(Plan plan, DataOutput out) throws IOException {
        out.writeBoolean(plan.stripeKey().isPresent());
        out.writeBoolean(plan.isRegroupable());
        out.writeBoolean(plan.hasFolders());
        out.writeInt(plan.rounds().size());
        for (Round round : plan.rounds()) {
            out.writeInt(round.fixedPartitions().orElse(0));
            out.writeInt(round.fanIn());
            out.writeBoolean(round.rejectLimit().isPresent());
            out.writeBoolean(round.partitioner().getClass().isAnnotationPresent(Partitioner.Seeded.class));
        }
    }

    /** The plan cannot be run. */
    static Plan read(DataInput in) throws IOException {
        Plan plan = Plan.map(PlanOutline::noCode);
        plan = in.readBoolean() ? plan.stripedBy(StripeKey.ITSELF) : plan;
        plan = in.readBoolean() ? plan.regroupable() : plan;
        plan = in.readBoolean() ? plan.inFolders() : plan;
        List<Round> rounds = new ArrayList<>();
        for (int left = Math.max(1, in.readInt()); left > 0; left--) {
            Round round = Round.of(PlanOutline::noCode);
            int partitions = in.readInt();
            int fanIn = in.readInt();
            round = fanIn > 0 ? round.gathering(fanIn) : partitions > 0 ? round.inPartitions(partitions) : round;
            round = in.readBoolean() ? round.judgingFiles() : round;
            rounds.add(in.readBoolean() ? round.partitionedBy(new SeededOutline()) : round);
        }
        return plan.withRounds(rounds);
    }

    @Partitioner.Seeded
    private static final class SeededOutline implements Partitioner.Spreading {
        @Override
        public int partition(Bytes key, int partitions) {
            return noCode();
        }
    }

    @SuppressWarnings({"TypeParameterUnusedInFormals", "DoNotCallSuggester"})
    private static <T> T noCode() {
        throw new IllegalStateException("an outline has none of the job's code");
    }
}
