package io.quorate.kernel;

import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.Context;
import io.quorate.api.Mapper;
import io.quorate.api.Partitioner;
import io.quorate.api.Plan;
import io.quorate.api.Round;
import io.quorate.api.StripeKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * All that a job takes from samples of its input. Every machine finds the same.
 *
 * @param partitioners of the first round, by stripe
 * @param cutsPartitions whether the sample has chosen where the partitions are cut, too
 */
record JobSample(List<byte[]> starts, StripeRanges ranges, List<Partitioner> partitioners, boolean cutsPartitions) {
    /** Reads nothing for a job that does not sort, if it has one stripe or the starts of its stripes are given. */
    static JobSample take(Task task, Plan plan, Dataset dataset, int stripes, List<byte[]> given, int partitions)
            throws IOException, JobFailure {
        List<byte[]> starts = given.size() == stripes - 1 ? given : cut(task, plan, dataset, stripes);
        StripeRanges ranges = new StripeRanges(starts);
        Round first = plan.rounds().get(0);
        boolean cutsPartitions = first.sorted() && partitions > 1;
        List<byte[]> keys = cutsPartitions ? KeySample.take(task, plan, dataset, stripes * partitions) : List.of();
        List<Partitioner> partitioners = new ArrayList<>();
        for (int start = 0, end = 0; partitioners.size() < stripes; start = end) {
            while (end < keys.size() && ranges.holds(partitioners.size(), Bytes.of(keys.get(end)))) {
                end++;
            }
            partitioners.add(
                    first.sorted()
                            ? RangePartitioner.cutting(keys.subList(start, end), partitions)
                            : first.partitioner());
        }
        return new JobSample(starts, ranges, partitioners, cutsPartitions);
    }

    private static List<byte[]> cut(Task task, Plan plan, Dataset dataset, int stripes) throws IOException, JobFailure {
        LineKeys lineKeys = new LineKeys(plan.stripeKey().orElseThrow());
        return StripeCuts.of(KeySample.takeByCount(task, plan.mappedBy(() -> lineKeys), dataset, stripes), stripes);
    }

    /** Emits the stripe key of each line that has one. The job's mapper may need the lines before a window, so it is not asked. */
    private static final class LineKeys implements Mapper {
        private final StripeKey stripeKey;
        private final BytesBuilder scratch = new BytesBuilder();

        LineKeys(StripeKey stripeKey) {
            this.stripeKey = stripeKey;
        }

        @Override
        public void map(Bytes line, Context context) {
            Bytes key = stripeKey.of(line, scratch.clear());
            if (key.length() > 0) {
                context.emit(key, scratch);
            }
        }

        @Override
        public void skipLongLine(Context context) {}
    }
}
