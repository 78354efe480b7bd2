package io.quorate.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.engine.model.ProbeResult;
import io.quorate.engine.model.ProbeResult.Finding;
import io.quorate.engine.task.KeyProbe;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site with a sandbox, whose only executor has the coordinator's user. */
class KeyProbeTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"keys.file", "private.file"})
    void eitherFileAloneBarsAnExecutor(String readable) throws IOException {
        Path properties = Files.write(
                folder.resolve("engine.properties"),
                List.of(
                        "work=work",
                        "store=store",
                        "store.key=00",
                        "store.federation=00",
                        "store.site=a",
                        "sandboxed=true",
                        "keys.file=" + folder.resolve("keys.file"),
                        "private.file=" + folder.resolve("private.file")));
        KeyProbe probe = EngineProperties.read(properties).keyProbe();
        ProbeResult passed = new ProbeResult(Finding.PASSED, "");
        assertThat(probe.before(() -> passed)).isEqualTo(passed);

        Files.createFile(folder.resolve(readable));

        assertThat(probe.before(() -> passed).finding()).isEqualTo(Finding.BARRED);
    }

    /** The test has only one user, so removing the file stands in for giving the worker another. */
    @Test
    void anExecutorGetsNoTaskForAsLongAsItCanReadTheCoordinatorsFiles() throws Exception {
        Path privateFile = Files.createFile(folder.resolve("private"));
        try (StandaloneCluster cluster = new StandaloneCluster(folder.resolve("spark"))) {
            cluster.start(2);
            try (Rig rig = cluster.startEngine(folder, "private.file=" + privateFile, "sandboxed=true")) {
                cluster.startWorker("a1");
                assertThat(rig.awaitProblems("a1").get("a1")).contains("can read the site's private keys");
                TestJob job = new TestJob(rig, "waits", 2, TestJob.ordinaryFiles(2));
                job.arm(0, "HOLD");

                job.ask(job.all(), false);
                Thread.sleep(3_000);

                assertThat(job.fault(0, "HELD")).doesNotExist();
                Files.delete(privateFile);
                job.awaitHeld(0);
                Files.delete(job.fault(0, "HOLD"));
                job.await(job.all());
                job.assertRightAndNeverFailed();
            }
        }
    }
}
