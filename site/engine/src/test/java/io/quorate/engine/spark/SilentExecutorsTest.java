package io.quorate.engine.spark;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SilentExecutorsTest {
    @Test
    void aReplacedExecutorIsGivenUpAfterHalfTheLimitAndEachOnlyOnce() {
        SilentExecutors silent = new SilentExecutors();
        List.of("needed", "replaced", "heard").forEach(silent::add);
        Map<Integer, List<String>> givenUpByTick = new TreeMap<>();

        for (int tick = 1; tick <= 20; tick++) {
            silent.heardFrom("heard");
            givenUpByTick.put(tick, silent.tick(8_000, Set.of("replaced", "heard")));
        }

        givenUpByTick.values().removeIf(List::isEmpty);
        assertThat(givenUpByTick).isEqualTo(Map.of(9, List.of("replaced"), 17, List.of("needed")));
        assertThat(silent.silentForOver(2_000)).containsExactlyInAnyOrder("needed", "replaced");
    }

    @Test
    void afterAPauseOfTheDriverOnlyThoseThatSparksClockHasGivenUpMustEnd() {
        SilentExecutors paused = new SilentExecutors();
        for (String executor : List.of("early", "late")) {
            paused.add(executor);
            paused.heardAt(executor, 500_000, 120_000);
        }

        paused.heardAt("early", 620_000, 120_000);
        paused.heardAt("late", 620_001, 120_000);
        paused.heardAt("late", 620_500, 120_000);

        assertThat(paused.isGivenUp("early")).isFalse();
        assertThat(paused.isGivenUp("late")).isTrue();
    }
}
