package io.quorate.lab.links;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WireTest {
    private static final long MILLI = 1_000_000;

    private final Wire wire = new Wire(40 * MILLI, 200_000_000, bytes -> {});
    private final long now = System.nanoTime();

    @Test
    void bytesArriveAfterTheirTimeOnTheWireAndTheDelay() {
        assertThat(wire.enter(25_000, now).arrivalNanos() - now).isEqualTo(41 * MILLI);
        assertThat(wire.enter(50_000, now).arrivalNanos() - now).isEqualTo(43 * MILLI);
    }

    @Test
    void anIdleWireSavesNothingUpForABurst() {
        long later = now + 5_000 * MILLI;
        assertThat(wire.enter(2_500_000, later).arrivalNanos() - later).isEqualTo(140 * MILLI);
    }
}
