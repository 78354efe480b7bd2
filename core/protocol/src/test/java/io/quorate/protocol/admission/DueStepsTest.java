package io.quorate.protocol.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.site.SiteCore;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DueStepsTest {
    private final DueSteps steps = new DueSteps();

    @BeforeEach
    void allHaveJustStepped() {
        assertThat(steps.takeAll(32, 0)).isTrue();
    }

    @Test
    void betweenTicksOnlyAJobWithAnEventSteps() {
        steps.changed("night");

        assertThat(steps.takeAll(32, 1)).isFalse();
        assertThat(steps.takeChanged()).containsExactly("night");
        assertThat(steps.takeChanged()).isEmpty();
    }

    @Test
    void allStepAtATickAndAfterNewsThatMayConcernAny() {
        assertThat(steps.takeAll(32, SiteCore.TICK_MILLIS / 2)).isTrue();

        steps.changed("ended");
        steps.anyMayHaveChanged();

        assertThat(steps.takeAll(31, SiteCore.TICK_MILLIS / 2)).isTrue();
        assertThat(steps.takeChanged()).isEmpty();
    }

    @Test
    void aJobAloneTakesEveryStep() {
        assertThat(steps.takeAll(1, 0)).isTrue();
    }
}
