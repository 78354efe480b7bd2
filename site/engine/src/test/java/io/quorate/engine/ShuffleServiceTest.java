package io.quorate.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.Machines;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Spark's external shuffle service in real workers, with authentication. Each test begins with four maps done on a1. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ShuffleServiceTest {
    private static StandaloneCluster cluster;
    private static Rig rig;
    private TestJob job;
    private List<Path> mapFiles;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        cluster = new StandaloneCluster(folder.resolve("spark")).withShuffleServices();
        cluster.start(2, "a1", "a2");
        rig = cluster.startEngine(folder, "spark.shuffle.service.enabled=true");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
        rig.close();
    }

    @BeforeEach
    void runTheMapsOnA1(TestInfo test) throws Exception {
        rig.awaitMachines("a1", "a2");
        job = new TestJob(rig, test.getTestMethod().orElseThrow().getName(), 4, TestJob.ordinaryFiles(4));
        job.ask(job.round(0), false, "a2");
        job.await(job.round(0));
        mapFiles = rig.files(".data");
        // A run that has left its output to another writes only an index.
        assertThat(rig.files(".index")).hasSize(4);
        // An executor tells Spark of an output just after it has told the engine. A reduce shows that both know.
        // Spark may not know of that reduce's own output yet, so it runs on the machine that stays.
        job.run(job.layout.end(1) - 1, false, "a1");
    }

    @AfterEach
    void noFileOutlivesItsJob() throws Exception {
        job.close();
        Rig.eventually(() -> rig.files(".data").isEmpty());
    }

    private static void replaceTheExecutorOfA1() {
        cluster.executorOf("a1").destroyForcibly();
        rig.awaitMachines("a2");
        rig.awaitMachines("a1", "a2");
    }

    private void finish() throws IOException {
        List<Integer> reduces = new ArrayList<>(job.round(1));
        reduces.addAll(job.round(2));
        job.run(reduces);
        job.run(job.all());
        job.assertRightAndNeverFailed();
    }

    @Test
    void aKilledExecutorLosesNoFinishedMap() throws Exception {
        replaceTheExecutorOfA1();

        finish();

        assertThat(job.computed()).containsExactlyInAnyOrderElementsOf(job.all());
    }

    @Test
    void norAPreparedMapOnceEveryJobIsClosed() throws Exception {
        Night night = new Night(rig, "prepared").deliver("b", Night.lines("b", 25_000));
        quarantine("a2");
        night.prepare();
        quarantine();
        replaceTheExecutorOfA1();
        // Spark knows nothing of this file, so it goes only when the new executor tidies the folder.
        Path stray = Files.createFile(mapFiles.get(0).resolveSibling("shuffle_0_0_0.data.half-written"));
        job.close();
        Rig.eventually(() -> !Files.exists(stray));

        assertThat(night.open(opening -> {}).finish().end(false).reused()).hasSize(8);

        // That drops the kept outputs.
        quarantine("a1");
        quarantine();
    }

    private static void quarantine(String... machines) {
        rig.send(EngineCommand.newBuilder().setQuarantine(Machines.newBuilder().addAllNames(List.of(machines))));
    }

    @Test
    void norAFinishedReduce() throws Exception {
        job.ask(job.round(1), false, "a2");
        job.await(job.round(1));
        int last = job.layout.tasks() - 1;
        job.run(last, false, "a1");
        replaceTheExecutorOfA1();

        job.run(last, true);

        job.assertRightAndNeverFailed();
        assertThat(job.computed()).filteredOn(task -> task != last).doesNotHaveDuplicates();
        assertThat(job.computed()).filteredOn(task -> task == last).hasSize(2);
    }

    @Test
    void aDamagedFileOfADeadExecutorIsComputedAgain() throws Exception {
        replaceTheExecutorOfA1();
        byte[] bytes = Files.readAllBytes(mapFiles.get(0));
        bytes[bytes.length / 8] ^= 2;
        Files.write(mapFiles.get(0), bytes);

        finish();

        assertThat(job.computed()).filteredOn(job.round(0)::contains).hasSizeGreaterThan(4);
    }

    @Test
    void aDeletedFileOfADeadExecutorIsComputedAgain() throws Exception {
        replaceTheExecutorOfA1();
        Files.delete(mapFiles.get(0));

        finish();

        assertThat(job.computed()).filteredOn(job.round(0)::contains).hasSizeGreaterThan(4);
    }

    @Test
    void aDeadMachineCostsOnlyTime() throws Exception {
        Rig.kill(cluster.workerOf("a1"));

        finish();

        assertThat(job.round(0))
                .allMatch(map -> job.latest.get(map).getMachine().equals("a2"));
        cluster.startWorker("a1");
    }

    /** Each fetch from the service must time out first, which takes over a minute in all. It comes last, since a1 may be avoided or replaced afterwards. */
    @Test
    @Order(Order.DEFAULT + 1)
    void aSilentServiceBesideALiveExecutorCostsOnlyTime() throws Exception {
        signal("STOP");
        try {
            job.ask(job.round(1), false, "a1");
            job.await(job.round(1));
            finish();
        } finally {
            signal("CONT");
        }
    }

    private static void signal(String signal) throws Exception {
        String command = "kill -" + signal + " " + cluster.workerOf("a1").pid();
        assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
    }
}
