package io.quorate.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.acceptance.harness.Finished;
import io.quorate.acceptance.harness.JobJar;
import io.quorate.acceptance.harness.Lab;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** With up to f sites dark every job completes; with more, or if the job is at fault, it stalls or fails with a reason. */
abstract class DarkSites {
    private static final List<String> WAYS_TO_GO_DARK = List.of("cut", "kill", "pause");

    abstract Lab lab();

    @AfterEach
    void restore() {
        Drill.restore(lab());
    }

    /** Every moment once, with the ways in turn. {@code -Dquorate.thorough=true} takes every pair. */
    static List<Arguments> outages() {
        List<Arguments> outages = new ArrayList<>();
        int turn = 0;
        for (Drill.Moment moment : Drill.Moment.values()) {
            int chosen = turn++ % WAYS_TO_GO_DARK.size();
            for (int way = 0; way < WAYS_TO_GO_DARK.size(); way++) {
                if (Boolean.getBoolean("quorate.thorough") || way == chosen) {
                    outages.add(Arguments.of(WAYS_TO_GO_DARK.get(way), moment));
                }
            }
        }
        return outages;
    }

    @ParameterizedTest
    @MethodSource("outages")
    void aStandbyTakesOverFromASiteThatGoesDark(String way, Drill.Moment moment) {
        Drill drill = new Drill(lab()).startAndHold(moment);
        lab().run("lab %s b", way).expect(0);

        Finished.Status status = drill.release().expectRightResult();
        assertThat(status.activeSites()).contains("c");
        assertThat(status.crossSiteBytes()).isLessThan(256_000 + 1_000L * status.tasks());
        if (moment == Drill.Moment.MID_SHUFFLE) {
            assertThat(lab().run("explain %s", drill.id()).expect(0).out())
                    .contains("is committed")
                    .containsPattern("Site c takes over from its own input: .*\\bb\\b");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"cut", "kill", "pause"})
    void aSiteThatIsDarkAtSubmitIsReplacedAndLeftOutOfTheNextJobs(String way) {
        Drill drill = new Drill(lab());
        lab().run("lab %s a", way).expect(0);

        assertThat(drill.start().expectRightResult().activeSites()).contains("c");
        for (int next = 0; next < 2; next++) {
            assertThat(lab().commit(drill.id() + "-next-" + next, "--input letters --job wordcount")
                            .activeSites())
                    .doesNotContain("a");
        }
    }

    @Test
    void withTwoSitesDarkAJobStallsNamesThemAndFinishesAfterRepair() {
        Drill drill = new Drill(lab()).startAndHold(Drill.Moment.MID_SHUFFLE);
        lab().run("lab cut c").expect(0);
        lab().run("lab pause d").expect(0);

        assertThat(drill.release().awaitStall()).containsPattern("\\bc\\b.*\\bd\\b");
        lab().run("wait %s --timeout 2s", drill.id()).expect(4);
        lab().run("lab heal").expect(0);
        drill.expectRightResult();
    }

    @Test
    void aNondeterministicJobIsReportedAndNobodyIsBlamed() {
        lab().put("dice", Map.of("one", "1\n2\n", "two", "3\n"));
        lab().run("submit dice --input dice --jar %s --class io.quorate.acceptance.jobs.Dicing --detach", JobJar.PATH)
                .expect(0);

        assertThat(Drill.awaitStall(lab(), "dice")).contains("nondeterministic");
        assertThat(lab().run("sites").expect(0).out()).doesNotContain("job dice");
        lab().run("cancel dice").expect(0);
    }

    @Test
    void aTaskThatKillsItsJvmEverywhereFailsItsOwnJobOnly() {
        lab().put("halt", Map.of("one", "1\n"));
        Drill bystander = new Drill(lab()).startAndHold(Drill.Moment.BETWEEN_ROUNDS);
        List<ProcessHandle> executors = lab().processes().stream()
                .filter(process -> Lab.commandLine(process).matches("(?s).*(engine\\.Main|ExecutorBackend).*"))
                .toList();
        lab().run(
                        "submit halt --input halt --jar %s --class io.quorate.acceptance.jobs.Halting --prefer a,b --detach",
                        JobJar.PATH)
                .expect(0);
        Lab.awaitUntil("the job is tried", () -> lab().status("halt").attempts().get("a") > 0);
        bystander.release();

        assertThat(lab().run("wait halt --json --timeout 4m").expect(1).status().state())
                .isEqualTo("failed");
        // A process that nobody has reaped still counts as alive, but has no command.
        assertThat(executors)
                .as("the job has killed an executor")
                .anyMatch(process -> process.info().command().isEmpty());
        bystander.expectRightResult();
    }
}
