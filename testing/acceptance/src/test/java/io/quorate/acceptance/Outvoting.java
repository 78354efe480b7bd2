package io.quorate.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.acceptance.harness.Finished;
import io.quorate.acceptance.harness.Lab;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A flipped bit is mended by the cheapest step that works. */
abstract class Outvoting {
    /** These tests count attempts, so on a crowded host a standby must not add its own. */
    static final String PATIENT = " --set timing.allowance=3m --set timing.silence=1m";

    abstract Lab lab();

    @AfterEach
    void restore() {
        Drill.restore(lab());
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "last"})
    void aCorruptMapCostsOneTieBreakAndOneRerun(String task) {
        lab().run("lab corrupt a --at map --round 0 --task %s", task).expect(0);
        Drill drill = new Drill(lab()).start();

        expectOneTieBreak(drill.expectRightResult());
        assertThat(lab().run("explain %s", drill.id()).expect(0).out())
                .contains("is disputed", "standby site c", "Site a voted otherwise", "is run again");
    }

    @Test
    void aDisputeSettledAfterTheReducersFinishedRerunsOnlyThoseWhoseInputChanged() {
        lab().run("lab corrupt a --at map").expect(0);
        lab().run("lab pause c").expect(0);
        Drill drill = new Drill(lab()).start();
        Lab.awaitUntil("site a has run every task", () -> {
            Finished.Status status = lab().status(drill.id());
            return status.attempts().get("a") >= status.tasks();
        });
        lab().run("lab resume c").expect(0);

        expectOneTieBreak(drill.expectRightResult());
    }

    /** One changed record reaches one partition of the first round, and through it the last reducer. */
    private static void expectOneTieBreak(Finished.Status status) {
        assertThat(status.disputes()).isEqualTo(1);
        assertThat(status.activeSites()).containsExactly("a", "b");
        assertThat(status.attempts())
                .containsEntry("b", status.tasks())
                .containsEntry("c", 1)
                .containsEntry("d", 0);
        assertThat(status.attempts().get("a")).isBetween(status.tasks() + 1, status.tasks() + 3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"shuffle --round 0", "shuffle --round 1", "reduce --round 1", "reduce --round 2", "output"})
    void aFlipAfterTheMapsIsMendedWithoutAStandby(String stage) {
        lab().run("lab corrupt a --at " + stage).expect(0);
        Drill drill = new Drill(lab()).start();

        Finished.Status status = drill.expectRightResult();
        assertThat(drill.struckMachines()).hasSize(1);
        assertThat(status.activeSites()).containsExactly("a", "b");
        assertThat(status.attempts()).containsEntry("c", 0).containsEntry("d", 0);
    }

    /** A reduce reads a large partition in slices, so the task that spills is a map whose output exceeds its memory. */
    @Test
    void aFlipInASpillIsMendedWithoutAStandby() throws IOException {
        Path folder = Files.createDirectories(lab().file("spilling"));
        Random random = new Random(1);
        try (Writer lines = Files.newBufferedWriter(folder.resolve("lines"))) {
            for (int line = 0; line < 2_000_000; line++) {
                lines.write(Long.toHexString(random.nextLong()).repeat(9) + "\n");
            }
        }
        lab().run("lab deliver %s spilling", folder).expect(0);
        lab().run("dataset adopt spilling spilling").expect(0);
        expectMendedSpill("spilling", "--split-size 512M", "");
    }

    /** Compressed files cannot be sampled, so sorted ones leave a reduce with one slice that exceeds its memory. */
    @Test
    void soIsOneInAReducesSpill() throws IOException {
        Path folder = Files.createDirectories(lab().file("merging"));
        for (int file = 0; file < 20; file++) {
            try (Writer lines = new OutputStreamWriter(
                    new GZIPOutputStream(Files.newOutputStream(folder.resolve(file + ".gz"))), UTF_8)) {
                for (int line = 0; line < 100_000; line++) {
                    lines.write(("k" + (10_000_000 + file * 100_000 + line)).repeat(16) + "\n");
                }
            }
        }
        lab().run("lab deliver %s merging", folder).expect(0);
        lab().run("dataset adopt merging merging").expect(0);
        expectMendedSpill("merging", "--split-size 1M", " --round 1");
    }

    private void expectMendedSpill(String dataset, String splits, String round) {
        String sort = "--input " + dataset + " --job sort " + splits + " --partitions 1 --prefer a,b";
        String faultFree = lab().commit("unspoiled-" + dataset, sort).resultDigest();
        lab().run("lab corrupt a --at spill" + round).expect(0);

        Finished.Status status = lab().commit("spoiled-" + dataset, sort);
        assertThat(lab().describe().toString()).contains("corrupt-spill", "spoiled-" + dataset);
        assertThat(status.resultDigest()).isEqualTo(faultFree);
        assertThat(status.attempts()).containsEntry("c", 0).containsEntry("d", 0);
    }

    @Test
    void aThirdReplicaRunsFromTheStartOnlyWhenAskedFor() {
        Finished.Status status = new Drill(lab()).start("--replicas 3").expectRightResult();
        assertThat(status.activeSites()).containsExactly("a", "b", "c");
        assertThat(status.attempts()).containsEntry("d", 0);
    }

    @Test
    void aDeadlineStartsAStandbyOnlyWhenTimeIsShort() {
        assertThat(new Drill(lab()).start("--deadline 2h").expectRightResult().attempts())
                .containsEntry("c", 0);

        Drill hurried = new Drill(lab()).start("--deadline 10ms");
        assertThat(hurried.expectRightResult().activeSites()).containsExactly("a", "b", "c");
        assertThat(lab().run("status %s --json", hurried.id())
                        .json()
                        .get("warnings")
                        .toString())
                .contains("cannot be met");
    }
}
