package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.quorate.protocol.admission.QueueLimits;
import io.quorate.protocol.core.Timing;
import io.quorate.protocol.simulation.Machine.Defect;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Work is measured in the bytes that it allocates, which do not depend on the machine's load. */
class DiagnosisCostScenarioTest {
    private static final int MAPS = 2_000;
    private static final int SECONDS = 10;

    /** A job that waits in the queue makes every site ask in each step, here 200 times a second, whether the other is stalled. */
    @Test
    void aSiteSearchesTheDisputedTasksOnceASecondHoweverOftenItSteps() {
        Scenario scenario = new Scenario(new World.Shape(4, 1, 8, Timing.DEFAULT, 5), MAPS, new QueueLimits(1, 2));
        scenario.afflictAll("a", Defect.FLIPS_BITS);
        Stream.of("c", "d").forEach(site -> scenario.afflictAll(site, Defect.NEVER_FINISHES));
        FakeJob disputed = scenario.submit(scenario.job("night").taking(10));
        scenario.pass(20_000);
        assertThat(scenario.view("b", disputed).getDisputes()).isEqualTo(MAPS);
        long alone = bytesAllocatedBy(() -> scenario.pass(SECONDS * 1_000));
        scenario.submit(scenario.job("queued"));
        scenario.pass(2_000);

        long besideTheQueue = bytesAllocatedBy(() -> scenario.pass(SECONDS * 1_000));

        long oneSearch = bytesAllocatedBy(() -> scenario.view("b", disputed));
        assertThat(besideTheQueue - alone).isLessThan(10 * 4 * SECONDS * oneSearch);
    }

    enum Stall {
        CHANGED_INPUT,
        UNREADABLE_INPUT,
        FULL_DISKS,
        WRONG_RESULTS,
        ENDLESS_TASKS
    }

    /** A heartbeat or a view has a claim for each stripe, and each claim depends on all stripes. */
    @ParameterizedTest
    @EnumSource
    void theCostOfAStalledJobGrowsNoFasterThanItsStripes(Stall stall) {
        assertThat(costOfAStall(stall, 32)).isLessThan(2 * 8 * costOfAStall(stall, 4));
    }

    private static long costOfAStall(Stall stall, int stripes) {
        int maps = 100;
        Scenario scenario = new Scenario(World.Shape.of(1, 8), maps);
        for (String site : scenario.world.federation().sites()) {
            switch (stall) {
                case CHANGED_INPUT ->
                    IntStream.range(0, maps)
                            .forEach(file -> scenario.site(site).store().input().change(scenario.dataset, file, 0));
                case UNREADABLE_INPUT -> scenario.afflictAll(site, Defect.CANNOT_READ_INPUT);
                case FULL_DISKS -> scenario.afflictAll(site, Defect.FULL_DISK);
                case WRONG_RESULTS -> scenario.afflictAll(site, Defect.FLIPS_BITS);
                case ENDLESS_TASKS -> scenario.afflictAll(site, Defect.NEVER_FINISHES);
            }
        }
        FakeJob job = scenario.submit(
                scenario.stripedJob("night", stripes, List.of(1)).taking(10));
        scenario.pass(30_000);
        assertThat(scenario.hasEnded(job)).isFalse();
        return bytesAllocatedBy(() -> scenario.pass(SECONDS * 1_000));
    }

    private static long bytesAllocatedBy(Runnable work) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        work.run();
        return threads.getCurrentThreadAllocatedBytes() - before;
    }
}
