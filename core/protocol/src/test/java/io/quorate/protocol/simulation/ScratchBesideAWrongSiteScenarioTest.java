package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ScratchBesideAWrongSiteScenarioTest {
    @Test
    @ExpectedToFail(
            value = "the stripes that a site takes over while jobs take turns do not fit its disks",
            withExceptions = AssertionError.class)
    void stripedJobsThatEachFitBesideAWrongSiteCommitTogether() {
        // A site's own stripes and one more take 72. Whether any one size will do depends on the order of events.
        assertAllEnd(1, 78);
        assertAllEnd(3, 74);
        assertAllEnd(3, 80);
    }

    private static void assertAllEnd(int count, int scratchOutputs) {
        Scenario scenario = new Scenario();
        for (Node node : scenario.world.nodes()) {
            node.engine().scratchOutputs = OptionalInt.of(scratchOutputs);
            node.engine().sharesFairly = true;
        }
        scenario.afflictAll("d", Machine.Defect.FLIPS_BITS);
        List<FakeJob> jobs = IntStream.range(0, count)
                .mapToObj(index -> scenario.stripedJob("night-" + index, 6, List.of(2, 1)))
                .toList();
        jobs.forEach(scenario::submit);

        scenario.world.timeline().runUntil(() -> jobs.stream().allMatch(scenario::hasEnded), 3_600_000);

        assertThat(jobs).allMatch(scenario::hasEnded);
    }
}
