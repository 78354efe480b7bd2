package io.quorate.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A site with a sandbox, whose only executor has the coordinator's user. */
class KeyProbeTest {
    @TempDir
    Path folder;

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
