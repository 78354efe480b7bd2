package io.quorate.protocol.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SteadyClockTest {
    @Test
    void timeSpentFrozenIsNotCounted() {
        SteadyClock clock = new SteadyClock(0);

        clock.advanceTo(300);
        assertThat(clock.millis()).isEqualTo(300);
        clock.advanceTo(60_300);
        assertThat(clock.millis()).isEqualTo(1_300);
    }
}
