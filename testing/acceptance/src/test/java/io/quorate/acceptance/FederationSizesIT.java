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
    void sevenSitesShareTheStripesAndOutliveTwoOfThem() {
        Lab lab = Lab.shared("--sites 7 --faults 2");
        String expected = lab.generate("striped", "--size 4M");
        String job = "--input striped --job settlement --stripes 7 --partitions 7 --sharing-sites 7 --separate-splits";

        Finished.Status status = lab.commit("shared", job);
        lab.run("lab corrupt a --at reduce --rate 1").expect(0);
        lab.run("lab lie b --how withhold").expect(0);
        Finished.Status struck = lab.commit("struck", job);
        lab.run("lab heal").expect(0);

        assertThat(status.attempts().values()).containsOnly(3 * status.tasks() / 7);
        assertThat(struck.resultDigest()).isEqualTo(status.resultDigest());
        Path result = lab.get("struck");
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
