package io.quorate.coordinator.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.quorate.coordinator.console.DeliveryReport.Delivery;
import io.quorate.coordinator.console.DeliveryReport.State;
import io.quorate.coordinator.delivery.NightSurvey;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.wire.FileSeal;
import io.quorate.protocol.wire.Signed;
import io.quorate.transport.SealCount;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SealedBanksTest {
    private static final Instant DUE = Instant.parse("2027-01-05T01:00:00Z");
    private static final String CLOSED = "AAAADEFF";
    private static final String OPEN = "BBBBGB2L";
    private static final String SILENT = "CCCCFRPP";

    private final NightSurvey survey = new NightSurvey(
            new TreeMap<>(Map.of(
                    CLOSED, new NightSurvey.Bank(true, List.of(file(CLOSED, "a", "b"))),
                    OPEN, new NightSurvey.Bank(false, List.of(file(OPEN, "a", "b", "c"))),
                    SILENT, new NightSurvey.Bank(false, List.of()))),
            new TreeSet<>(List.of("a", "b", "c")));

    @Test
    void aBankIsInOnceItHasClosedAndEachSiteThatLacksItsFileIsNamed() {
        assertThat(new SealedBanks(survey, Optional.of(DUE), Optional.empty()).deliveries(State.AFTER_CLOSE, DUE))
                .extracting(Delivery::expected, Delivery::state, Delivery::files, Delivery::lacking)
                .containsExactly(
                        tuple(OPEN, State.AWAITED, 1, Map.of()),
                        tuple(SILENT, State.AWAITED, 0, Map.of()),
                        tuple(CLOSED, State.IN, 1, Map.of("c", List.of(CLOSED + "/day.csv"))));
    }

    @Test
    void onlyAnAnnouncedNightHasBanksThatAreLateOrHaveComeAfterItsDataset() {
        Instant later = DUE.plusSeconds(1);
        assertThat(states(Optional.of(DUE), Optional.empty(), later)).containsExactly(State.LATE, State.LATE, State.IN);
        assertThat(states(Optional.of(DUE), Optional.of(Set.of("sealed=" + CLOSED + "/day.csv")), DUE))
                .containsExactly(State.LATE, State.LATE, State.IN);
        assertThat(states(Optional.of(DUE), Optional.of(Set.of()), DUE))
                .containsExactly(State.AFTER_CLOSE, State.LATE, State.LATE);
        assertThat(states(Optional.empty(), Optional.of(Set.of()), later))
                .containsExactly(State.AWAITED, State.AWAITED, State.IN);
    }

    private List<State> states(Optional<Instant> due, Optional<Set<String>> bound, Instant now) {
        return Lists.transform(new SealedBanks(survey, due, bound).deliveries(State.AFTER_CLOSE, now), Delivery::state);
    }

    private static SealCount.Holders file(String bank, String... sites) {
        FileSeal empty = FileSeal.newBuilder()
                .setBank(bank)
                .setNight("night")
                .setName("day.csv")
                .setSerial(1)
                .setDigest(Digests.sha256(ByteString.EMPTY))
                .setPartBytes(BankSeal.FRAME_BYTES)
                .build();
        SortedSet<String> holders = new TreeSet<>(List.of(sites));
        return new SealCount.Holders(
                BankSeal.read(Signed.newBuilder()
                                .setPayload(empty.toByteString())
                                .build())
                        .orElseThrow(),
                holders,
                holders);
    }
}
