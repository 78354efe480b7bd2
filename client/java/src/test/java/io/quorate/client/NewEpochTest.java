package io.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.PastEpoch;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a call meets while all sites start anew. */
class NewEpochTest {
    private final FakeFederation federation = new FakeFederation();

    @AfterEach
    void stop() {
        federation.close();
    }

    @ParameterizedTest
    @CsvSource({
        "the site is catching up: it has just started, true",
        "the site's engine is not running, true",
        "the store is full, false"
    })
    void aFailureIsWorthARepeatIfASiteIsStillStartingAfterAChange(String words, boolean isWorthARepeat) {
        Federation first = federation.verifier.federation();
        Federation second = new Federation(
                first.id(),
                first.faults(),
                first.siteKeys(),
                first.clientKeys(),
                first.clientRoles(),
                first.retired(),
                ImmutableList.of(new PastEpoch(
                        0, first.siteKeys(), ImmutableListMultimap.of(), ImmutableSet.of(), ByteString.EMPTY)));
        Replies<String> replies = Replies.<String>awaitedFrom(first.sites()).withTrouble("c", SiteFailure.other(words));

        assertThat(replies.shortfall("dataset day", 3, second).meetsNewEpoch()).isEqualTo(isWorthARepeat);
        assertThat(replies.shortfall("dataset day", 3, first).meetsNewEpoch()).isFalse();
    }

    @Test
    void theThreadThatExplainsAWaitOutlivesTheChange() throws InterruptedException {
        BlockingQueue<String> lines = new LinkedBlockingQueue<>();
        AtomicInteger looks = new AtomicInteger();
        Duration brief = Duration.ofMillis(1);
        try (Sites sites = federation.connect(new Patience(brief, brief, brief, brief), List::of)) {
            sites.setWaitListener(lines::add);
            try (WaitReporter unused = WaitReporter.start(sites, "dataset day", () -> {
                if (looks.getAndIncrement() == 0) {
                    throw QuorateException.sitesChanged();
                }
                return new TreeMap<>(Map.of("c", SiteFailure.SILENT));
            })) {
                assertThat(lines.poll(1, TimeUnit.MINUTES)).contains("waits for site c");
            }
        }
    }
}
