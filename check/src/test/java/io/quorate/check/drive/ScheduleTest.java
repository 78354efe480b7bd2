package io.quorate.check.drive;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.check.drive.Schedule.Episode;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScheduleTest {
    @Test
    void followsFromTheSeed() {
        assertThat(episodes(1)).isEqualTo(episodes(1)).isNotEqualTo(episodes(2));
    }

    @Test
    void neverHasTwoSitesLieOrLoseData() {
        for (Episode episode : episodes(3)) {
            assertThat(episode.steps())
                    .filteredOn(step -> step.command().matches("(lie|wipe|rollback|damage|fill) .*"))
                    .allMatch(step ->
                            step.command().matches("\\w+ " + episode.sites().get(0) + "( .*)?"));
        }
    }

    private static List<Episode> episodes(long seed) {
        return Stream.generate(new Schedule(new Random(seed), List.of("a", "b", "c", "d"), 2)::next)
                .limit(500)
                .toList();
    }
}
