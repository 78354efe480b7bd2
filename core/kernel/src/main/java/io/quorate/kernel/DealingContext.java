package io.quorate.kernel;

import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.Round;
import io.quorate.api.StripeKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The context of a mapper in a job of several stripes. The mapper sees every line, exactly as it does without stripes,
 * and cannot tell which stripes are computed. Each pair goes to the stripe of its key, where it is collected, set aside
 * or dropped. So whatever the mapper remembers, all stripes together get the pairs of the unstriped job.
 */
final class DealingContext extends TaskContext {
    private final StripeRanges ranges;
    private final StripeKey stripeKey;
    private final BytesBuilder scratch = new BytesBuilder();

    /** The stripe key may move the view that it is given. */
    private final Bytes keyView = new Bytes();

    // By stripe, which has one of the two at most.
    private final Collector[] collectors;
    private final SetAsideWriter[] writers;

    DealingContext(
            Task task,
            Round round,
            StripeRanges ranges,
            Map<Integer, Collector> mapped,
            Map<Integer, SetAsideWriter> setAside) {
        super(task);
        this.ranges = ranges;
        this.stripeKey = ranges.count() == 1 ? StripeKey.ITSELF : round.stripeKey();
        this.collectors = new Collector[ranges.count()];
        this.writers = new SetAsideWriter[ranges.count()];
        mapped.forEach((stripe, collector) -> collectors[stripe] = collector);
        setAside.forEach((stripe, writer) -> writers[stripe] = writer);
    }

    @Override
    public void emit(Bytes key, Bytes value) {
        checkSize(key, value);
        task.requireOpen();
        try {
            int stripe = ranges.stripeOf(stripeKey.of(keyView.viewPart(key, 0, key.length()), scratch.clear()));
            if (collectors[stripe] != null) {
                collectors[stripe].emit(key, value);
            } else if (writers[stripe] != null) {
                writers[stripe].add(key, value);
            }
        } catch (RuntimeException e) {
            // Only some scans meet this. A mapper that swallowed it could tell them apart.
            throw task.blame().insistOn(e);
        }
    }

    /** Returns the stripes that were set aside whole. */
    List<Integer> finish() {
        List<Integer> whole = new ArrayList<>();
        for (int stripe = 0; stripe < ranges.count(); stripe++) {
            // Every scan counts the same, so only one stripe may report it.
            SortedMap<String, Long> counters = stripe == ranges.count() - 1 ? counters() : new TreeMap<>();
            if (collectors[stripe] != null) {
                collectors[stripe].count(counters);
            } else if (writers[stripe] != null
                    && writers[stripe].finish(
                            new ScanSummary(counters, Optional.ofNullable(task.lines), task.reusableWith))) {
                whole.add(stripe);
            }
        }
        return whole;
    }
}
