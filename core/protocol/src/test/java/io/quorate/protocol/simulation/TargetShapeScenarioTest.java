package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.core.Timing;
import io.quorate.protocol.wire.VoteBatch;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the target's number of tasks costs a coordinator that runs every stripe. All figures are counts, and repeat exactly. */
class TargetShapeScenarioTest {
    private static final int SPLITS = 90_154;
    private static final int STRIPES = 6;
    private static final int PARTITIONS = 4_000;

    private long votes;

    @Test
    void theCoordinatorsCountsStayWithinTheirBounds() {
        Scenario scenario = new Scenario(new World.Shape(4, 1, 50, Timing.DEFAULT, 250), SPLITS);
        Node site = scenario.site("a");
        scenario.world.nodes().forEach(node -> node.engine().splitsPerSlot = 20);
        scenario.world.oracle().onSigning = (node, message) ->
                votes += node == site && message instanceof VoteBatch batch ? batch.getTasksCount() : 0;
        FakeJob job = scenario.submit(scenario.stripedJob("night", STRIPES, List.of(PARTITIONS / STRIPES + 1, 1))
                .sharedBy(2));

        scenario.awaitAttempts("a", SPLITS * STRIPES + PARTITIONS / 2);
        long heapBytes = site.bytesInMemory();
        long journalBytes = site.bytesInJournal();
        scenario.awaitCommit(job);
        long sentBytes = scenario.world.oracle().traffic().bytesOf(job.id());
        System.out.printf(
                "%,d curve operations, %,d votes, %,d bytes sent, %,d in the heap, %,d in the journal, %,d ms in the core%n",
                site.curveOperations(), votes, sentBytes, heapBytes, journalBytes, site.coreNanos / 1_000_000);

        assertThat(scenario.attempts("c")).isEmpty();
        assertThat(site.curveOperations()).isBetween(1L, 4_000L);
        assertThat(votes).isBetween(1L, 2_000L);
        assertThat(sentBytes).isLessThan(2_000_000);
        assertThat(heapBytes).isLessThan(110_000_000);
        assertThat(journalBytes).isLessThan(1_000_000);
    }
}
