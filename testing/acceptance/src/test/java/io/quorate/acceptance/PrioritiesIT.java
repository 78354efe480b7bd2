package io.quorate.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.acceptance.hadoop.CopyLines;
import io.quorate.acceptance.harness.Command;
import io.quorate.acceptance.harness.Finished;
import io.quorate.acceptance.harness.JobJar;
import io.quorate.acceptance.harness.Lab;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** A greedy job's tasks never end, and fill every core. So whatever ends beside it has had those tasks stopped. */
@Order(14)
class PrioritiesIT {
    private static final int CORES = 4 * 2;

    /** A time that no other process sleeps for. */
    private static final String SLEEP = "sleep 3000." + ProcessHandle.current().pid();

    private static Lab lab;

    @BeforeAll
    static void putOneFileForEachTask() {
        lab = Lab.shared(Labs.EMBEDDED);
        lab.put(
                "ad-hoc",
                IntStream.range(0, 4).boxed().collect(Collectors.toMap(file -> "f" + file, file -> file + "\n")));
    }

    @AfterEach
    void restore() {
        List.of("greedy-1", "greedy-2", "greedy-3", "greedy-4").forEach(id -> lab.run("cancel " + id));
        Drill.restore(lab);
        Lab.awaitUntil("no greedy task runs", () -> greedyTasks() == 0);
    }

    @Test
    void theNightIsPreparedHashedAndSettledBesideTwoGreedyJobsThoughASiteIsLost() {
        String expected = lab.generate("urgent", "--size 8M --seed 40");
        String root = lab.run("dataset show urgent --json")
                .expect(0)
                .json()
                .get("root")
                .getAsString();
        startGreedy("greedy-1");
        startGreedy("greedy-2");

        lab.run("prepare %s --job settlement --partitions 12 --priority high --timeout 4m", root)
                .expect(0);
        awaitFullCores();
        lab.run(
                        "dataset derive urgent-again --from urgent --put %s --priority high --timeout 4m",
                        lab.write("late", Map.of("empty", "")))
                .expect(0);
        awaitFullCores();
        lab.run("lab cut b").expect(0);
        Finished.Status night = lab.commit("urgent", "--input urgent --job settlement --priority high");

        assertThat(lab.result("urgent")).isEqualTo(expected);
        assertThat(night.disputes()).isZero();
        // The priority is no part of the job's identity.
        assertThat(lab.commit("urgent", "--input urgent --job settlement --priority low")
                        .resultDigest())
                .isEqualTo(night.resultDigest());
        lab.run("lab heal").expect(0);
        awaitFullCores();
        assertThat(lab.status("greedy-1").attempts().values()).containsOnly(0);
    }

    @Test
    void aLowJobSaysWhatItWaitsForAndFinishesAfterwards() {
        startGreedy("greedy-3");
        String job = "--input ad-hoc --job sort --priority low";
        lab.run("submit patient --detach " + job).expect(0);
        Lab.awaitUntil(
                "the job says what it waits for",
                () -> lab.run("status patient").out().contains("waits for job greedy-3, which has a higher priority"));

        lab.run("cancel greedy-3").expect(0);

        lab.commit("patient", job);
        assertThat(lab.result("patient")).isEqualTo("0\n1\n2\n3\n");
    }

    /** A high job holds up all hashing of a lower priority. */
    @Test
    void aHighHadoopCommandUploadsBesideAHighJob() {
        lab.run(
                        "submit greedy-4 --input ad-hoc --replicas 4 --priority high --detach --reducer cat --mapper %s",
                        "exec " + SLEEP)
                .expect(0);
        awaitFullCores();
        Command driver = lab.start(
                "hadoop --priority high pressing %s %s %s %s",
                JobJar.pack("hadoop"),
                CopyLines.class.getName(),
                lab.write("pressing", Map.of("a", "1\n")),
                lab.file("pressed"));
        try {
            Lab.awaitUntil(
                    "its input is bound",
                    () -> lab.run("dataset show pressing.input").out().contains("pressing.input"));
        } finally {
            driver.process().destroyForcibly().onExit().join();
            lab.run("cancel pressing");
        }
    }

    @Test
    void anUnknownPriorityIsRefused() {
        assertThat(lab.run("submit hasty --input ad-hoc --job sort --priority urgent")
                        .expect(2)
                        .err())
                .contains("low, normal or high");
    }

    private static void startGreedy(String id) {
        lab.run("submit %s --input ad-hoc --replicas 4 --detach --reducer cat --mapper %s", id, "exec " + SLEEP)
                .expect(0);
        awaitFullCores();
    }

    private static void awaitFullCores() {
        Lab.awaitUntil("greedy tasks fill every core", () -> greedyTasks() >= CORES);
    }

    private static long greedyTasks() {
        return ProcessHandle.allProcesses()
                .filter(process -> Lab.commandLine(process).startsWith(SLEEP.replace(' ', '\0')))
                .count();
    }
}
