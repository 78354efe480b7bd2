package io.quorate.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.acceptance.harness.Finished;
import io.quorate.acceptance.harness.Lab;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

@Order(45)
class UnlikeSitesIT {
    /** A chain of pairs, so that every site is compared with another. */
    @Test
    void sitesWithDifferentCoresHeapsEnginesAndStoresHaveNoDisputes() {
        Lab lab = Lab.fresh(
                "--cores 2 --site a:cores=1,heap=768M --site b:workers=2 --site c:store=hdfs --site d:cores=3,heap=2G");
        String expected = lab.generate("night", "--size 32M --night quarter-end");
        for (String pair : new String[] {"a,b", "b,c", "c,d"}) {
            String id = pair.replace(",", "");
            Finished.Status status = lab.commit(id, "--input night --job settlement --prefer " + pair);
            assertThat(status.disputes()).isZero();
            assertThat(status.attempts().get(pair.substring(0, 1))).isPositive();
            assertThat(status.attempts().get(pair.substring(2))).isPositive();
            assertThat(lab.result(id)).isEqualTo(expected);
        }
    }
}
