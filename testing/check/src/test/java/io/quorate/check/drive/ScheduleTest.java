package io.quorate.check.drive;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.check.drive.Schedule.Episode;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScheduleTest {
    @Test
    void followsFromTheSeed() {
        assertThat(episodes(1)).isEqualTo(episodes(1)).isNotEqualTo(episodes(2));
    }

    @Test
    void canTellEveryLieWithinTwentyFourEpisodes() {
        assertThat(episodes(4, true).stream()
                        .limit(24)
                        .flatMap(episode -> episode.steps().stream())
                        .filter(step -> step.command().startsWith("lie"))
                        .map(step -> step.command().replaceFirst(".* --how (\\S+).*", "$1")))
                .contains("equivocate", "withhold", "trickle", "stall", "forge")
                .contains("flood", "false-store", "echo", "wrong-bytes");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neverHasTwoSitesLieOrLoseData(boolean manyLies) {
        for (Episode episode : episodes(3, manyLies)) {
            assertThat(episode.steps())
                    .filteredOn(step -> step.command().matches("(lie|wipe|rollback|damage|fill) .*"))
                    .allMatch(step ->
                            step.command().matches("\\w+ " + episode.sites().get(0) + "( .*)?"));
        }
    }

    private static List<Episode> episodes(long seed) {
        return episodes(seed, false);
    }

    private static List<Episode> episodes(long seed, boolean manyLies) {
        return Stream.generate(new Schedule(new Random(seed), List.of("a", "b", "c", "d"), 2, manyLies)::next)
                .limit(500)
                .toList();
    }
}
