package io.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.model.Expiries;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** P114: age goes by the clocks of f+1 sites. This machine's clock is decades ahead of theirs. */
class PruningTest extends WithFakeSites {
    private static final Duration RETENTION = Duration.ofDays(90);
    private static final Instant A_YEAR_LATER = FakeSite.DECIDED_AT.plus(Duration.ofDays(365));

    @Test
    void neitherTheClientsClockNorOneSitesAgesAnything() {
        federation.commit("job", "x", "y");
        liar.now = A_YEAR_LATER;
        federation.site("d").dark = true;

        Pruning pruning = federation.client().olderThan(RETENTION);

        assertThat(pruning.expired()).isEqualTo(new Expired(List.of(), List.of()));
        assertFails(QuorateException.Kind.REFUSED, "not among those", () -> pruning.removeIfUnused("night"));
    }

    @Test
    void whatIsOldByTheSitesClocksIsRemovedOnConditionThatNoOtherJobReadsIt() {
        federation.commit("job", "x", "y");
        List.of("b", "c", "d").forEach(site -> federation.site(site).now = A_YEAR_LATER);
        Map<String, ByteString> readers = new HashMap<>();
        Expiries.addReader(Requests.submitOf(federation.register.get("job/job").getJob()), readers);

        Pruning pruning = federation.client().olderThan(RETENTION);

        assertThat(pruning.expired()).isEqualTo(new Expired(List.of("job"), List.of("night")));
        assertThat(pruning.removeIfUnused("night")).isTrue();
        assertThat(Requests.removalOf(federation.register.get("removal/night").getRemoval())
                        .getCondition()
                        .getReadersChecksum())
                .isEqualTo(readers.get("night"));
    }
}
