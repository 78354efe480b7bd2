package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.admission.QueueLimits;
import io.quorate.protocol.core.Timing;
import io.quorate.protocol.model.Stripes;
import io.quorate.protocol.wire.Specification;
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

    /** A task takes the most memory while no peer answers, so the cost of a few shows that of all. */
    @Test
    void tenTimesTheTargetFitsAHeapOfFourGigabytes() {
        int splits = 5_000;
        Scenario scenario = new Scenario(new World.Shape(4, 1, 50, Timing.DEFAULT, 250), splits);
        List.of("b", "c", "d").forEach(site -> scenario.afflictAll(site, Machine.Defect.NEVER_FINISHES));
        scenario.engine("a").splitsPerSlot = 20;
        long before = scenario.site("a").bytesInMemory();
        scenario.submit(
                scenario.stripedJob("night".repeat(12), STRIPES, List.of(1)).sharedBy(2));
        scenario.awaitAttempts("a", splits * STRIPES);
        scenario.pass(500);
        long bytesPerTask = (scenario.site("a").bytesInMemory() - before) / splits / STRIPES;

        System.out.printf("%d bytes for an open task%n", bytesPerTask);

        long tenTimes = weightOf(10 * SPLITS);
        long bytesAllowedPerTask = (tenTimes - weightOf(9 * SPLITS)) * 1_024 / (SPLITS * STRIPES);
        assertThat(bytesPerTask).isBetween(1L, bytesAllowedPerTask);
        assertThat(tenTimes).isLessThan(new QueueLimits(1, 0, NightModel.TENFOLD.heap()).tasksOfOneJob());
    }

    private static long weightOf(int splits) {
        return QueueLimits.weightOf(new Stripes(Specification.newBuilder()
                .setMaps(splits)
                .setStripes(STRIPES)
                .addPartitions(4 * PARTITIONS / STRIPES)
                .build()));
    }
}
