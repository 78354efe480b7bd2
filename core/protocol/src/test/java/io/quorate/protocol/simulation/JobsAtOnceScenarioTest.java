package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.core.Timing;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A site steps only the jobs that have changed. Ticks are rare here, so a job that had to wait for one would show. */
class JobsAtOnceScenarioTest {
    private final Scenario scenario = new Scenario(new World.Shape(4, 1, 2, Timing.DEFAULT, 250), 2);

    @Test
    void aJobBesideIdleOnesEndsAsSoonAsAlone() {
        long aloneMillis = millisOfTenJobs("alone");
        List<FakeJob> idle = IntStream.range(0, 2)
                .mapToObj(number -> scenario.submit(scenario.unplacedJob("long-" + number)
                        .preferring(List.of("c", "d", "a", "b"))
                        .taking(120_000)))
                .toList();
        scenario.pass(5_000);

        long besideMillis = millisOfTenJobs("beside");

        assertThat(idle).noneMatch(scenario::hasEnded);
        assertThat(besideMillis).isLessThan(aloneMillis * 11 / 10);
    }

    private long millisOfTenJobs(String name) {
        return IntStream.range(0, 10)
                .mapToLong(
                        number -> scenario.run(scenario.job(name + "-" + number).taking(10)))
                .sum();
    }

    @Test
    void dozensAtOnceAreAllRightAndStartNoStandby() {
        List<FakeJob> jobs = IntStream.range(0, 32)
                .mapToObj(
                        number -> scenario.submit(scenario.job("job-" + number).taking(10)))
                .toList();

        jobs.forEach(scenario::awaitCommit);

        assertThat(scenario.attempts("c")).isEmpty();
        assertThat(scenario.attempts("d")).isEmpty();
    }
}
