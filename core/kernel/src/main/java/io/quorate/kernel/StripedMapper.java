package io.quorate.kernel;

import static java.util.Objects.requireNonNull;

import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.Context;
import io.quorate.api.LineTally;
import io.quorate.api.Mapper;
import io.quorate.api.Plan;
import io.quorate.api.SplitMapper;
import io.quorate.api.StripeKey;
import io.quorate.api.ValidatingMapper;
import io.quorate.kernel.input.LineReader;
import java.util.Arrays;
import java.util.Map;
import java.util.function.ToIntFunction;

/**
 * Deals the lines of one scan out to the stripes that share it, and skips the others. Each stripe has a mapper and a
 * context of its own, so what it yields does not depend on its company. Invalid and over-long lines go to the last.
 * That is right only for a mapper that carries nothing from line to line, so only built-in jobs get it. Users' jobs get a
 * {@link DealingContext}.
 */
final class StripedMapper implements Mapper {
    /** As many as a map of one stripe reads between two signs of progress. */
    private static final int BATCH_LINES = 64;

    private final Plan plan;
    private final ToIntFunction<Bytes> search;
    private final int last;
    // By stripe, and null for those that are skipped.
    private final Context[] contexts;
    private final Mapper[] mappers;
    private final ValidatingMapper[] validators;
    /** By stripe: whether its lines are mapped, or validated for the last. */
    private final int[] oneIfNeeded;

    private final int[] starts = new int[BATCH_LINES + 1];
    private final int[] picked = new int[BATCH_LINES];
    private final int[] stripes = new int[BATCH_LINES];

    StripedMapper(Plan plan, StripeRanges ranges, Map<Integer, ? extends Context> byStripe) {
        this.plan = plan;
        StripeKey stripeKey = plan.stripeKey().orElseThrow();
        BytesBuilder scratch = new BytesBuilder();
        this.search = stripeKey
                .searchAmong(ranges.starts())
                .orElse(line -> ranges.stripeOf(stripeKey.of(line, scratch.clear())));
        this.last = ranges.count() - 1;
        this.contexts = new Context[ranges.count()];
        this.mappers = new Mapper[ranges.count()];
        this.validators = new ValidatingMapper[ranges.count()];
        this.oneIfNeeded = new int[ranges.count()];
        byStripe.forEach((stripe, context) -> contexts[stripe] = context);
    }

    static Mapper newMapper(Plan plan) {
        Mapper mapper = requireNonNull(plan.mapper().get(), "the plan supplied no mapper");
        if (mapper instanceof SplitMapper) {
            throw new IllegalArgumentException("a SplitMapper has no lines to stripe: leave out Plan.stripedBy");
        }
        return mapper;
    }

    @Override
    public void start(Context unused) throws Exception {
        for (int stripe = 0; stripe <= last; stripe++) {
            if (contexts[stripe] != null) {
                mappers[stripe] = newMapper(plan);
                validators[stripe] = mappers[stripe] instanceof ValidatingMapper validator ? validator : null;
                mappers[stripe].start(contexts[stripe]);
            }
        }
        Arrays.setAll(oneIfNeeded, stripe -> mappers[stripe] != null || validators[last] != null ? 1 : 0);
    }

    @Override
    public void map(Bytes line, Context unused) throws Exception {
        deal(line, search.applyAsInt(line));
    }

    /**
     * Whether a line is skipped is a coin toss, and a mispredicted branch would wait for the line's key. So the stripes of
     * a batch of lines are found first, without a branch.
     */
    void mapBufferedLines(LineReader lines, LineTally tally, Blame blame) throws Exception {
        for (int count = lines.nextLines(starts); count > 0; count = lines.nextLines(starts)) {
            int kept = pick(lines, count);
            long linesBefore = tally.lines();
            for (int index = 0; index < kept; index++) {
                tally.addLines(linesBefore + picked[index] + 1 - tally.lines());
                deal(lines.lineAt(starts, picked[index]), stripes[picked[index]]);
                blame.refuseAfterTrouble();
            }
            tally.addLines(linesBefore + count - tally.lines());
            blame.reportProgress();
        }
    }

    private int pick(LineReader lines, int count) {
        for (int index = 0; index < count; index++) {
            stripes[index] = search.applyAsInt(lines.lineAt(starts, index));
        }
        // In a loop of its own, or each line's loads would wait to learn where the line before it was stored.
        int kept = 0;
        for (int index = 0; index < count; index++) {
            picked[kept] = index;
            kept += oneIfNeeded[stripes[index]];
        }
        return kept;
    }

    private void deal(Bytes line, int stripe) throws Exception {
        ValidatingMapper validator = validators[mappers[stripe] != null ? stripe : last];
        if (validator == null) {
            if (mappers[stripe] != null) {
                mappers[stripe].map(line, contexts[stripe]);
            }
        } else if (validator.isValid(line)) {
            if (mappers[stripe] != null) {
                validator.mapValid(line, contexts[stripe]);
            }
        } else if (validators[last] != null) {
            if (mappers[stripe] != null && stripe != last) {
                // Another stripe's mapper has judged the line, and this one may need what it keeps from doing so.
                validators[last].isValid(line);
            }
            validators[last].mapInvalid(line, contexts[last]);
        }
    }

    @Override
    public void skipLongLine(Context unused) throws Exception {
        if (mappers[last] != null) {
            mappers[last].skipLongLine(contexts[last]);
        }
    }

    /** Only the last stripe has seen every rejected line. */
    @Override
    public void finishSplit(String path, long offsetBytes, LineTally lines, Context unused) throws Exception {
        if (mappers[last] != null) {
            mappers[last].finishSplit(path, offsetBytes, lines, contexts[last]);
        }
    }

    @Override
    public void finish(Context unused) throws Exception {
        for (int stripe = 0; stripe <= last; stripe++) {
            if (mappers[stripe] != null) {
                mappers[stripe].finish(contexts[stripe]);
            }
        }
    }

    @Override
    public void close() throws Exception {
        closeFrom(0);
    }

    private void closeFrom(int stripe) throws Exception {
        if (stripe <= last) {
            try (AutoCloseable unused = () -> closeFrom(stripe + 1)) {
                if (mappers[stripe] != null) {
                    mappers[stripe].close();
                }
            }
        }
    }
}
