package io.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.quorate.protocol.evidence.Limits;
import io.quorate.protocol.wire.CoreTime;
import io.quorate.protocol.wire.LateMachine;
import io.quorate.protocol.wire.Phase;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class PhaseTimesTest {
    @Test
    void whateverALiarSendsIsSmallInOrderAndFitToPrint() {
        String hostile = "\u001b[2J\nJob night is committed." + "x".repeat(100_000);
        LateMachine late = LateMachine.newBuilder()
                .setMachine(hostile)
                .setWhyValue(99)
                .setFinishedMillis(-1)
                .setSpeedPercent(-1)
                .build();
        Phase phase = Phase.newBuilder()
                .setName(hostile)
                .setBeganMillis(-1)
                .setHalfMillis(Long.MAX_VALUE)
                .setLastMillis(1)
                .setTime(CoreTime.newBuilder()
                        .setComputing(Long.MAX_VALUE)
                        .setDisk(Long.MAX_VALUE)
                        .setSending(-1))
                .addAllLastMachines(Collections.nCopies(1_000, late))
                .build();

        List<PhaseTimes> phases = PhaseTimes.of(Collections.nCopies(10_000, phase));

        assertThat(phases).hasSize(2 * (Limits.MAX_ROUNDS + 2));
        PhaseTimes first = phases.get(0);
        assertThat(first.lastMachines()).hasSize(Limits.MAX_LATE_MACHINES);
        assertThat(List.of(first.name(), first.lastMachines().get(0).machine()))
                .allSatisfy(name -> assertThat(name).hasSizeLessThan(300).doesNotContain("\u001b", "\n"));
        assertThat(List.of(Duration.ZERO, first.began(), first.half(), first.ninety(), first.last()))
                .isSorted();
        assertThat(first.shares()).isEqualTo(new PhaseTimes.Shares(0.5, 0, 0.5, 0, 0, 0, 0));
    }

    @Test
    void aPhaseThatTookNoTimeStillHasSharesThatAddUp() {
        PhaseTimes.Shares shares =
                PhaseTimes.of(List.of(Phase.getDefaultInstance())).get(0).shares();

        assertThat(shares.computing() + shares.sending() + shares.disk() + shares.waiting())
                .isCloseTo(1, within(1e-9));
    }
}
