package io.quorate.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import io.quorate.engine.model.HashingResult;
import io.quorate.engine.model.HashingStep;
import io.quorate.engine.spark.DriversStore;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A listing's time here is its number. */
class EarlyListingsTest extends Ticker implements DriversStore {
    private final EarlyListings early = new EarlyListings(this, this);
    private long nanos;
    private long listings;
    private boolean fails;

    @Test
    void aListingServesOnceAndOnlyItsRoot() {
        early.begin("inbox", Runnable::run);
        assertThat(list("other")).isEqualTo(2);
        assertThat(list("inbox")).isEqualTo(1);
        assertThat(list("inbox")).isEqualTo(3);
    }

    @Test
    void anOldOrFailedListingIsMadeAgain() {
        early.begin("inbox", Runnable::run);
        nanos += TimeUnit.MINUTES.toNanos(1);
        assertThat(list("inbox")).isEqualTo(2);

        fails = true;
        early.begin("inbox", Runnable::run);
        fails = false;
        assertThat(list("inbox")).isEqualTo(3);
    }

    private long list(String root) {
        return ((HashingResult.Listed) early.perform(new HashingStep.ListFiles(root, true, ByteString.EMPTY)))
                .epochMillis();
    }

    @Override
    public HashingResult perform(HashingStep.Bookkeeping step) {
        return fails ? new HashingResult.Failed("busy") : new HashingResult.Listed(List.of(), ++listings, Map.of());
    }

    @Override
    public Map<Integer, List<String>> hostsOf(List<HashingStep> steps) {
        return Map.of();
    }

    @Override
    public long read() {
        return nanos;
    }
}
