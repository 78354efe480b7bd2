package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ScratchBesideAWrongSiteScenarioTest {
    private final Scenario scenario = new Scenario();

    @Test
    @ExpectedToFail(
            value = "the stripes that a site takes over while jobs take turns do not fit its disks",
            withExceptions = AssertionError.class)
    void stripedJobsThatEachFitBesideAWrongSiteCommitTogether() {
        for (Node node : scenario.world.nodes()) {
            node.engine().scratchOutputs = OptionalInt.of(80);
            node.engine().sharesFairly = true;
        }
        scenario.afflictAll("d", Machine.Defect.FLIPS_BITS);
        List<FakeJob> jobs = IntStream.range(0, 3)
                .mapToObj(index -> scenario.stripedJob("night-" + index, 6, List.of(2, 1)))
                .toList();
        jobs.forEach(scenario::submit);

        scenario.world.timeline().runUntil(() -> jobs.stream().allMatch(scenario::hasEnded), 3_600_000);

        assertThat(jobs).allMatch(scenario::hasEnded);
    }
}
