package io.quorate.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.acceptance.harness.Finished;
import io.quorate.acceptance.harness.Lab;
import io.quorate.acceptance.harness.Tools;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Site a hashes and parses with whatever vector instructions JDK 25 has on this processor, and the others on JDK 17. */
@Order(45)
class UnlikeJdksIT {
    @Test
    void sitesWithAndWithoutVectorInstructionsAgreeOnEveryDigest() {
        Path plain = Tools.requireJdk(17);
        Path vectors = Tools.requireJdk(25);
        Lab lab = Lab.unstarted("with two JDKs");
        lab.runOn(
                        plain,
                        "lab up --cores 2 --heap 768M --rtt 2ms --set engine.rehearsal_scenes=0 --set a:engine.rehearsal_scenes=1"
                                + Outvoting.PATIENT)
                .expect(0);
        lab.run("lab kill a").expect(0);
        lab.runOn(vectors, "lab restart a").expect(0);
        Path log = lab.home().resolve("sites/a/state/engine/engine.log");
        Lab.awaitUntil(
                "site a has chosen its vector code",
                () -> Stream.of("line ends", "parsing", "SHA-256")
                        .allMatch(purpose -> Lab.read(log).contains("Vector instructions for " + purpose)));

        String expected = lab.generate("night", "--size 64M --night dirty");
        Finished.Status status = lab.commit("both", "--input night --job settlement --stripes 1 --prefer a,b");

        assertThat(status.activeSites()).containsExactlyInAnyOrder("a", "b");
        assertThat(status.disputes()).isZero();
        assertThat(lab.result("both")).isEqualTo(expected);
    }
}
