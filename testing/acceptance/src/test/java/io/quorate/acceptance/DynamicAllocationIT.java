package io.quorate.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.acceptance.harness.Finished;
import io.quorate.acceptance.harness.Lab;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Sites that give their executors back. Site a has a shuffle service. Each test begins with no executor anywhere. */
@Order(140)
class DynamicAllocationIT {
    private final Lab lab = Lab.shared(Labs.CLUSTER
            + " --set engine.spark.spark.dynamicAllocation.enabled=true"
            + " --set engine.spark.spark.dynamicAllocation.executorIdleTimeout=3s"
            + " --set a:engine.spark.spark.shuffle.service.enabled=true"
            + " --set timing.allowance=90s");

    private Drill drill;

    @BeforeEach
    void awaitIdleSites() {
        drill = new Drill(lab);
        Lab.awaitUntil(
                "no site has an executor",
                () -> lab.processes().stream()
                        .map(Lab::commandLine)
                        .noneMatch(line -> line.contains("ExecutorBackend")));
    }

    @AfterEach
    void restore() {
        Drill.restore(lab);
    }

    @Test
    void sitesWithoutExecutorsAreReadyAndOnlyTheActiveOnesRunAJob() {
        // Spark tells the engine that an executor is gone 5 s after its process has ended.
        Lab.awaitUntil("the engines know that", () -> {
            String sites = lab.run("sites").out();
            return sites.contains("a: has given back") && sites.contains("d: has given back");
        });
        assertThat(lab.run("sites").expect(0).out())
                .contains("a: has given back its executors", "d: has given back its executors")
                .doesNotContain("not ready");
        lab.run("doctor").expect(0);

        Finished.Status status = drill.start().expectRightResult();

        assertThat(status.attempts()).containsEntry("c", 0).containsEntry("d", 0);
    }

    @Test
    void aStandbyWithoutExecutorsBreaksATie() {
        lab.run("lab corrupt a --at map --round 0 --task 0").expect(0);

        Finished.Status status = drill.start().expectRightResult();

        assertThat(status.disputes()).isEqualTo(1);
        assertThat(status.attempts()).containsEntry("c", 1).containsEntry("d", 0);
    }

    @Test
    void aStandbyWithoutExecutorsTakesOver() {
        drill.startAndHold(Drill.Moment.MID_MAP);
        lab.run("lab cut b").expect(0);

        Finished.Status status = drill.release().expectRightResult();

        assertThat(status.attempts().get("c")).isGreaterThanOrEqualTo(status.tasks());
    }
}
