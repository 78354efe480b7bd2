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
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Where a job's stripes and ranges are cut, by one sample of its input. Every machine finds the same.
 *
 * @param partitioners of the first round, by stripe
 * @param cutsPartitions whether the sample has chosen where the partitions are cut, too
 */
record JobSample(List<byte[]> starts, StripeRanges ranges, List<Partitioner> partitioners, boolean cutsPartitions) {
    /** Reads nothing for a job that does not sort, if it has one stripe or the starts of its stripes are given. */
    static JobSample take(Task task, Plan plan, InputFiles dataset, int stripes, List<byte[]> given, int partitions)
            throws IOException, JobFailure {
        Round first = plan.rounds().get(0);
        boolean cutsPartitions = first.sorted() && partitions > 1;
        boolean cutsStripes = given.size() != stripes - 1;
        SampledBounds.Sampler sampler = () -> {
            // A round that sorts is striped by its own keys, so one sample serves both.
            List<byte[]> keys = cutsPartitions
                    ? KeySample.take(task, plan, dataset, stripes * partitions)
                    : cutsStripes
                            ? KeySample.takeByCount(task, plan.mappedBy(() -> new LineKeys(plan)), dataset, stripes)
                            : List.of();
            return boundsOf(
                    keys,
                    cutsStripes ? StripeCuts.of(safeToCutAt(keys, plan), stripes) : given,
                    first.sorted() ? partitions : 1);
        };
        SampleExchange exchange = cutsPartitions || cutsStripes ? dataset.samples() : SampleExchange.NONE;
        List<List<byte[]>> bounds =
                SampledBounds.shared(exchange, "ranges", sampler).lists();
        List<Partitioner> partitioners = bounds.stream()
                .skip(1)
                .map(ofStripe -> first.sorted() ? new RangePartitioner(ofStripe) : first.partitioner())
                .toList();
        return new JobSample(bounds.get(0), new StripeRanges(bounds.get(0)), partitioners, cutsPartitions);
    }

    /**
     * Earlier rounds place a key by its stripe key, and the last round by the whole key, which may go on after that. The two
     * agree unless the stripe key is a shorter beginning of a cut: 3 is below the cut 39, but 3|EUR is above it. So no cut may be
     * longer than a stripe key that begins it. If their lengths vary, the sample may well lack the shortest, and so cuts end
     * at the first byte in which its keys differ. Keys that end in their separator begin no cut.
     */
    private static List<byte[]> safeToCutAt(List<byte[]> sortedKeys, Plan plan) {
        if (sortedKeys.isEmpty() || !mayGoOn(sortedKeys, plan)) {
            return sortedKeys;
        }
        IntSummaryStatistics lengths =
                sortedKeys.stream().mapToInt(key -> key.length).summaryStatistics();
        int sampled = lengths.getMin() == lengths.getMax() || endInASeparator(sortedKeys)
                ? lengths.getMax()
                : Math.min(
                        lengths.getMin(),
                        Arrays.mismatch(sortedKeys.get(0), sortedKeys.get(sortedKeys.size() - 1)) + 1);
        int most = plan.rounds().get(0).stripeKey() instanceof StripeKey.Within fixed
                ? fixed.end() - fixed.start()
                : sampled;
        return sortedKeys.stream()
                .map(key -> key.length > most ? Arrays.copyOf(key, most) : key)
                .toList();
    }

    /** Whether all end in one byte, and have it nowhere else. */
    private static boolean endInASeparator(List<byte[]> keys) {
        byte[] first = keys.get(0);
        return first.length > 0
                && keys.stream().allMatch(key -> Bytes.of(key).find(first[first.length - 1], 0) == key.length - 1);
    }

    /** Where no round has a function, a reducer may still add to a field of the line. That matters if one begins another. */
    private static boolean mayGoOn(List<byte[]> sortedKeys, Plan plan) {
        return !plan.rounds().stream().map(Round::stripeKey).allMatch(StripeKey.ITSELF::equals)
                || (plan.rounds().size() > 1
                        && plan.stripeKey().filter(StripeKey.ITSELF::equals).isEmpty()
                        && IntStream.range(1, sortedKeys.size())
                                .anyMatch(index -> Arrays.mismatch(sortedKeys.get(index - 1), sortedKeys.get(index))
                                        == sortedKeys.get(index - 1).length));
    }

    /** The starts of the stripes, and then those of each stripe's ranges. */
    private static SampledBounds boundsOf(List<byte[]> keys, List<byte[]> starts, int rangesInStripe) {
        StripeRanges stripes = new StripeRanges(starts);
        List<List<byte[]>> lists = new ArrayList<>(List.of(starts));
        for (int stripe = 0, start = 0, end = 0; stripe <= starts.size(); stripe++, start = end) {
            while (end < keys.size() && stripes.holds(stripe, Bytes.of(keys.get(end)))) {
                end++;
            }
            lists.add(RangePartitioner.cutting(keys.subList(start, end), rangesInStripe)
                    .bounds());
        }
        return new SampledBounds(lists);
    }

    /** Emits the stripe key of each line that has one. The job's mapper may need the lines before a window, so it is not asked. */
    private static final class LineKeys implements Mapper {
        /** A line that could unbalance the stripes comes again much sooner. */
        private static final int RECENT_LINES = 4096;

        private final StripeKey stripeKey;
        private final BytesBuilder scratch = new BytesBuilder();

        /** With a combiner, the copies of a line cost its stripe next to nothing. */
        private final boolean skipsCopies;

        private final long[] recentHashes = new long[RECENT_LINES];

        LineKeys(Plan plan) {
            this.stripeKey = plan.stripeKey().orElseThrow();
            this.skipsCopies = plan.rounds().get(0).combiner().isPresent();
        }

        @Override
        public void map(Bytes line, Context context) {
            long hash = line.hash();
            int slot = Math.floorMod(hash, RECENT_LINES);
            if (skipsCopies && recentHashes[slot] == hash) {
                return;
            }
            recentHashes[slot] = hash;
            Bytes key = stripeKey.of(line, scratch.clear());
            if (key.length() > 0) {
                context.emit(key, scratch);
            }
        }

        @Override
        public void skipLongLine(Context context) {}
    }
}
