package io.quorate.kernel;

import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.Round;
import io.quorate.api.StripeKey;
import java.util.Map;

/**
 * The context of a mapper in a job of several stripes. The mapper sees every line, exactly as it does without stripes,
 * and cannot tell which stripes are computed. Each pair goes to the stripe of its key, or nowhere if this scan is not for
 * that stripe. So whatever the mapper remembers, all stripes together get the pairs of the unstriped job.
 */
final class DealingContext extends TaskContext {
    private final StripeRanges ranges;
    private final StripeKey stripeKey;
    private final BytesBuilder scratch = new BytesBuilder();

    /** The stripe key may move the view that it is given. */
    private final Bytes keyView = new Bytes();
    /** By stripe, and null for those that are skipped. */
    private final Collector[] collectors;

    DealingContext(Task task, Round round, StripeRanges ranges, Map<Integer, Collector> byStripe) {
        super(task);
        this.ranges = ranges;
        this.stripeKey = round.stripeKey();
        this.collectors = new Collector[ranges.count()];
        byStripe.forEach((stripe, collector) -> collectors[stripe] = collector);
    }

    @Override
    public void emit(Bytes key, Bytes value) {
        checkSize(key, value);
        Collector collector = collectors[stripeOf(key)];
        if (collector != null) {
            collector.emit(key, value);
        }
    }

    private int stripeOf(Bytes key) {
        try {
            return ranges.stripeOf(stripeKey.of(keyView.viewPart(key, 0, key.length()), scratch.clear()));
        } catch (RuntimeException e) {
            // A mapper that swallowed it would lose a pair that it keeps without stripes.
            throw task.blame().insistOn(e);
        }
    }

    /** Every scan counts the same, so only one stripe may report it. */
    void giveCountersToLastStripe() {
        Collector last = collectors[collectors.length - 1];
        if (last != null) {
            counters().forEach((name, value) -> last.counter(name).add(value));
        }
    }
}
