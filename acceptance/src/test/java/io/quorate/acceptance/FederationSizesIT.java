package io.quorate.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.acceptance.harness.Finished;
import io.quorate.acceptance.harness.Lab;
import java.nio.file.Path;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Order(50)
class FederationSizesIT {
    @ParameterizedTest
    @CsvSource({"1,0", "7,2"})
    void fPlusOneSitesRunTheJob(int sites, int faults) {
        Lab lab = Lab.fresh("--sites " + sites + " --faults " + faults);
        String expected = lab.generate("night", "--size 4M");

        Finished.Status status = lab.commit("night", "--input night --job settlement");

        assertThat(status.attempts()).hasSize(sites);
        assertThat(status.attempts().values())
                .filteredOn(attempts -> attempts > 0)
                .hasSize(faults + 1);
        Path result = lab.get("night");
        assertThat(Lab.joinParts(result)).isEqualTo(expected);
        lab.run("verify %s", result).expect(0);
    }

    @Test
    void fewerThanThreeFPlusOneSitesAreRefusedWithTheReason() {
        Lab lab = Lab.unstarted("too few");
        assertThat(lab.run("lab up --sites 3 --faults 1").expect(2).err()).contains("3f+1");
        assertThat(lab.processes()).isEmpty();
    }
}
