package io.quorate.client;

import static io.quorate.client.QuorateException.Kind.NO_ANSWER;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Suppliers;
import io.grpc.Deadline;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** One site is dark, and the others take longer to decide than a site may take to answer. */
class SlowQuorumTest extends WithFakeSites {
    private static final Patience PATIENCE =
            new Patience(Duration.ofSeconds(5), Duration.ofSeconds(1), Duration.ofMillis(100), Duration.ofSeconds(1));

    @Test
    void aRemovalWaitsForTheDecision() {
        decideAfter("removal/night", PATIENCE.answer());
        federation.client(PATIENCE).remove("night");
        assertThat(federation.register).containsKey("removal/night");
    }

    @Test
    void aSubmissionWithoutATimeoutWaitsForTheDecision() {
        decideAfter("job/late", PATIENCE.restart().plusSeconds(1));
        assertThat(federation.client(PATIENCE).submit(request("late")).repeated())
                .isFalse();
    }

    @Test
    void aTimeoutStillEndsTheWait() {
        decideAfter("job/late", PATIENCE.decision().minus(PATIENCE.answer()));
        assertFails(
                NO_ANSWER,
                "no proven answer",
                () -> federation.client(PATIENCE).submit(request("late"), Duration.ofSeconds(1)));
    }

    private void decideAfter(String name, Duration time) {
        federation.site("d").dark = true;
        Supplier<Deadline> decided = Suppliers.memoize(() -> Patience.after(time));
        for (FakeSite site : federation.sites.values()) {
            site.lookup = asked ->
                    asked.equals(name) && !decided.get().isExpired() ? Optional.empty() : site.honestLookup(asked);
        }
    }
}
