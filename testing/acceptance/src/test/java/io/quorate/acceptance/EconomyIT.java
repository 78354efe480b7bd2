package io.quorate.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.acceptance.harness.Finished;
import io.quorate.acceptance.harness.Lab;
import java.util.Map;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Alone in the lab, since the links count all jobs' bytes together. */
@Order(13)
class EconomyIT {
    @Test
    void withoutFaultsFPlusOneSitesRunEachTaskOnceAndExchangeUnderOnePercent() {
        Lab lab = Lab.shared(Labs.EMBEDDED);
        String expected = lab.generate("large", "--size 256M");
        long before = lab.linkBytes();

        Finished.Status status = lab.commit("large", "--input large --job settlement --prefer b,d");

        long crossed = lab.linkBytes() - before;
        assertThat(status.activeSites()).containsExactly("b", "d");
        assertThat(status.attempts()).isEqualTo(Map.of("a", 0, "b", status.tasks(), "c", 0, "d", status.tasks()));
        assertThat(crossed).isLessThan(status.intermediateBytes() / 100);
        assertThat(status.crossSiteBytes()).isBetween(1L, crossed);
        assertThat(lab.result("large")).isEqualTo(expected);

        before = lab.linkBytes();
        status = lab.commit("small-splits", "--input large --job settlement --split-size 256K");

        assertThat(lab.linkBytes() - before).isLessThan(status.intermediateBytes() / 100);
        assertThat(lab.result("small-splits")).isEqualTo(expected);
    }
}
