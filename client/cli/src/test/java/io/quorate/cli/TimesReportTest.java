package io.quorate.cli;

import static java.util.Optional.empty;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.client.SiteTimes;
import io.quorate.client.SiteTimes.OfRound;
import io.quorate.client.SiteTimes.OfStripe;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class TimesReportTest {
    private final OfStripe watched =
            new OfStripe(List.of(new OfRound(empty(), empty(), at(900))), empty(), empty(), empty(), at(1_200));
    private final OfStripe takenOver = new OfStripe(
            List.of(new OfRound(at(2_100), at(2_300), at(2_400)), new OfRound(at(2_500), at(2_600), empty())),
            at(2_000),
            Optional.of("absence"),
            empty(),
            empty());
    private final SortedMap<String, SiteTimes> sites =
            new TreeMap<>(Map.of("c", new SiteTimes(at(250), List.of(watched, takenOver), empty(), empty())));

    @Test
    void theTextListsOnlyTheStripesThatASiteWorkedOn() {
        assertThat(TimesReport.lines(sites))
                .map(line -> line.strip().replaceAll(" +", " "))
                .filteredOn(line -> line.startsWith("c "))
                .containsExactly("c 0.25 - - -", "c 1 2.00 absence - - 2.10..2.30/2.40 2.50..2.60/-");
    }

    @Test
    void theDocumentHasEveryStripeAndNullForWhatHasNotCome() {
        assertThat(TimesReport.document(sites).toString())
                .contains(
                        "\"bindingMillis\":250",
                        "\"certifiedMillis\":1200",
                        "\"takeoverReason\":\"absence\"",
                        "\"decidedMillis\":null");
    }

    private static Optional<Duration> at(long millis) {
        return Optional.of(Duration.ofMillis(millis));
    }
}
