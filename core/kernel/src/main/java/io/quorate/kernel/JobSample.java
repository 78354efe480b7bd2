package io.quorate.kernel;

import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.Context;
import io.quorate.api.Mapper;
import io.quorate.api.Partitioner;
import io.quorate.api.Plan;
import io.quorate.api.Round;
import io.quorate.api.StripeKey;
import io.quorate.api.ValidatingMapper;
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
    /** What validating a line costs, in percent of all work on it after the scan. It is from the settlement job's profile. */
    private static final int VALIDATION_PERCENT = 15;

    /** Reads nothing for a job that does not sort, if it has one stripe or the starts of its stripes are given. */
    static JobSample take(
            Task task, Plan plan, boolean builtIn, Dataset dataset, int stripes, List<byte[]> given, int partitions)
            throws IOException, JobFailure {
        List<byte[]> starts = given.size() == stripes - 1 ? given : cut(task, plan, builtIn, dataset, stripes);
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
                    first.sorted() ? new RangePartitioner(keys.subList(start, end), partitions) : first.partitioner());
        }
        return new JobSample(starts, ranges, partitioners, cutsPartitions);
    }

    private static List<byte[]> cut(Task task, Plan plan, boolean builtIn, Dataset dataset, int stripes)
            throws IOException, JobFailure {
        Mapper mapper = task.blame().call(() -> StripedMapper.newMapper(plan));
        // A user's mapper may need the lines before a window to judge those in it, so it is not asked.
        ValidatingMapper validator = builtIn && mapper instanceof ValidatingMapper validating ? validating : null;
        LineKeys lineKeys = new LineKeys(plan.stripeKey().orElseThrow(), validator);
        List<byte[]> keys = KeySample.takeByCount(task, plan.mappedBy(() -> lineKeys), dataset, stripes);
        return StripeCuts.of(keys, stripes, validator != null ? VALIDATION_PERCENT : 0);
    }

    /** Emits the stripe key of each valid line. The job's mapper is only asked which those are. */
    private static final class LineKeys implements Mapper {
        private final StripeKey stripeKey;
        /** Null if all lines are valid. */
        private final ValidatingMapper validator;

        private final BytesBuilder scratch = new BytesBuilder();

        LineKeys(StripeKey stripeKey, ValidatingMapper validator) {
            this.stripeKey = stripeKey;
            this.validator = validator;
        }

        @Override
        public void start(Context context) throws Exception {
            if (validator != null) {
                validator.start(context);
            }
        }

        @Override
        public void map(Bytes line, Context context) throws Exception {
            if (validator == null || validator.isValid(line)) {
                context.emit(stripeKey.of(line, scratch.clear()), scratch);
            }
        }

        @Override
        public void skipLongLine(Context context) {}

        @Override
        public void close() throws Exception {
            if (validator != null) {
                validator.close();
            }
        }
    }
}
