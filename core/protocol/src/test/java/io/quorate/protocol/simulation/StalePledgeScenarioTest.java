package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.simulation.Machine.Defect;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Within f: b is wrong, d has no input, and a and c each have one machine of two that spoils a map. Site c is late. */
class StalePledgeScenarioTest {
    private final Scenario scenario = new Scenario(World.Shape.of(1, 2), 1);

    @Test
    void theJobCommits() {
        assertCommits(false, 32_709);
    }

    @ParameterizedTest
    @ValueSource(longs = {26_000, 32_709, 50_000, 70_000})
    void itAlsoCommitsIfASiteIsRestarted(long atMillis) {
        assertCommits(true, atMillis);
    }

    private void assertCommits(boolean restarts, long atMillis) {
        FakeDataset day = FakeDataset.of("day", "payments2", 1);
        scenario.world.client().adopt(day, List.of("a", "b", "c"));
        scenario.pass(10_000);
        scenario.site("b").turnByzantine();
        scenario.afflictAll("b", Defect.FLIPS_BITS);
        scenario.engine("a").machines().get(0).afflict(Defect.FLIPS_BITS, task -> task == 0, Integer.MAX_VALUE);
        scenario.engine("c").machines().get(1).afflict(Defect.FLIPS_BITS, task -> task == 0, Integer.MAX_VALUE);
        scenario.engine("c").taskMillis = (open, task) -> scenario.attempts("c").isEmpty() ? 144_000 : 3_000;
        FakeJob job = scenario.submit(
                new FakeJob("j", "j", day, List.of(1)).taking(3_000).preferring(List.of("a", "b", "c", "d")));
        scenario.pass(atMillis);
        if (restarts) {
            scenario.site("a").crash();
            scenario.site("a").start();
        }

        scenario.world.timeline().runUntil(() -> scenario.hasEnded(job), 3 * 3_600_000);

        assertThat(scenario.hasEnded(job))
                .as(() -> "%s%n%s%n%s".formatted(scenario.view("a", job).getStallReason(), runs("a"), runs("c")))
                .isTrue();
    }

    private String runs(String site) {
        return scenario.attempts(site).stream()
                .filter(attempt -> attempt.getTask() == 0)
                .limit(24)
                .map(attempt -> scenario.engine(site).reportedErrors().contains(attempt) ? "wrong" : "right")
                .collect(Collectors.joining(" ", site + ": ", ""));
    }
}
