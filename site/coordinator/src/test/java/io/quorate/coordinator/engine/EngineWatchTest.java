package io.quorate.coordinator.engine;

import static io.quorate.coordinator.engine.EngineWatch.Verdict.LOST;
import static io.quorate.coordinator.engine.EngineWatch.Verdict.UNRESPONSIVE;
import static io.quorate.coordinator.engine.EngineWatch.Verdict.WELL;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EngineWatchTest {
    private final EngineWatch watch = new EngineWatch(0);

    @Test
    void aStoppedEngineIsNoticedInSecondsAndReplacedMuchLater() {
        assertThat(watch.judge(0, 70)).isEqualTo(WELL);
        assertThat(watch.judge(2_000, 70)).isEqualTo(UNRESPONSIVE);
        assertThat(watch.judge(29_000, 70)).isEqualTo(UNRESPONSIVE);
        assertThat(watch.judge(30_000, 70)).isEqualTo(LOST);
    }

    @Test
    void aBusyEngineGetsTimeButNotForEver() {
        assertThat(watch.judge(10_000, 10)).isEqualTo(WELL);
        assertThat(watch.judge(100_000, 20)).isEqualTo(UNRESPONSIVE);
        assertThat(watch.judge(120_000, 30)).isEqualTo(LOST);
    }

    @Test
    void anIdleEngineThatAnswersIsWell() {
        watch.judge(0, 70);
        watch.heard(600_000);

        assertThat(watch.judge(600_500, 70)).isEqualTo(WELL);
    }
}
