package io.quorate.cli;

import static java.time.Duration.ZERO;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.client.PhaseTimes;
import io.quorate.client.PhaseTimes.Why;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PhasesReportTest {
    @Test
    void aMachineThatHadAPhaseToItselfIsNotCalledLate() {
        assertThat(List.of(rowOf(1, Why.MORE_WORK), rowOf(1, Why.WAITING))).allMatch(row -> row.endsWith("a1 alone"));
        assertThat(rowOf(1, Why.FAULT)).endsWith("a1: fault");
        assertThat(rowOf(2, Why.MORE_WORK)).endsWith("a1: more work (300% of the usual)");
    }

    private static String rowOf(int machines, Why why) {
        PhaseTimes.Shares shares = new PhaseTimes.Shares(1, 0, 0, 0, 0, 0, 0);
        PhaseTimes.Late last = new PhaseTimes.Late("a1", why, false, ZERO, 1, 3);
        PhaseTimes phase = new PhaseTimes("maps", false, machines, 1, 1, ZERO, ZERO, ZERO, ZERO, shares, List.of(last));
        return PhasesReport.lines(new TreeMap<>(Map.of("a", List.of(phase))), "got the call")
                .get(2)
                .strip();
    }
}
