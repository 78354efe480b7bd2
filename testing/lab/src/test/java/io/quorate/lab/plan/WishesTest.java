package io.quorate.lab.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.lab.plan.SitePlan.StoreKind;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class WishesTest {
    private static final Host SMALL = new Host(2, 24L << 30, List.of(0, 1));

    @Test
    void fewerThanThreeFPlusOneSitesAreRefusedWithTheReason() {
        assertThatThrownBy(() -> plan("--sites 6 --faults 2")).hasMessageContaining("at least 7 sites (3f+1)");
        assertThat(plan("--sites 1 --faults 0").siteNames()).containsExactly("a");
    }

    @Test
    void aSitesOwnOptionsBeatTheCommonOnes() {
        LabPlan plan = plan("--cores 3 --site b:workers=2,cores=4,heap=1G,store=hdfs"
                + " --set timing.scrub=5s --set b:timing.scrub=9s");
        assertThat(plan.site("a")).isEqualTo(new SitePlan("a", 0, 3, 0, StoreKind.FILE, Map.of("timing.scrub", "5s")));
        assertThat(plan.site("b"))
                .isEqualTo(new SitePlan("b", 2, 4, 1 << 30, StoreKind.HDFS, Map.of("timing.scrub", "9s")));
    }

    @Test
    void aRestartKeepsWhatItIsNotToldToChange() {
        LabPlan first = plan("--sites 7 --faults 2 --workers 1 --tap --bandwidth 1gbit");
        LabPlan second = plan("--rtt 0ms", Optional.of(first));
        assertThat(second)
                .usingRecursiveComparison()
                .ignoringFields("roundTripMillis")
                .isEqualTo(first);
        assertThat(second.roundTripMillis()).isZero();
    }

    @Test
    void aRestartThatWouldLoseDataIsRefused() {
        Optional<LabPlan> last = Optional.of(plan("--workers 2 --store hdfs"));
        assertThatThrownBy(() -> plan("--store file", last)).hasMessageContaining("lose its data");
        assertThatThrownBy(() -> plan("--workers 1", last)).hasMessageContaining("lose its data");
        assertThatThrownBy(() -> plan("--sites 5", last)).hasMessageContaining("cannot change");
    }

    @Test
    void sevenClustersFitASmallHost() {
        LabPlan plan = plan("--sites 7 --faults 2 --workers 2");
        long heaps = plan.sites().stream()
                .mapToLong(site -> site.machines().size() * SMALL.taskHeapBytes(plan, site))
                .sum();
        assertThat(heaps).isLessThanOrEqualTo(SMALL.memoryBytes() / 2);
    }

    @Test
    void pinnedSitesShareNoCpu() {
        LabPlan plan = plan("--sites 2 --faults 0 --pin");
        assertThat(SMALL.cpusOf(plan, plan.site("a"))).containsExactly(0);
        assertThat(SMALL.cpusOf(plan, plan.site("b"))).containsExactly(1);
        assertThatThrownBy(() -> plan("--pin")).hasMessageContaining("needs 4 cores");
    }

    private static LabPlan plan(String options) {
        return plan(options, Optional.empty());
    }

    private static LabPlan plan(String options, Optional<LabPlan> last) {
        return CommandLine.populateCommand(new Wishes(), options.split(" ", -1)).toPlan(last, SMALL, new Addresses(1));
    }
}
