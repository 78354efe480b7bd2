package io.quorate.engine;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.engine.scripted.Neighbours;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.Specification;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A machine on which no child JVM starts, so that it can run no streaming or Hadoop task. */
class UnprobedChildTest {
    private static Rig rig;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        Path program = Files.createDirectories(folder.resolve("bin")).resolve("bwrap");
        Files.writeString(program, "#!/bin/sh\ncase \"$*\" in *bin/java*) exit 1;; esac\n");
        Files.setPosixFilePermissions(program, PosixFilePermissions.fromString("rwx------"));
        rig = new Rig(folder, List.of("-Xmx512m"), "cores=1");
        rig.environment.put("PATH", program.getParent() + ":" + System.getenv("PATH"));
        rig.start();
    }

    @AfterAll
    static void stop() throws Exception {
        rig.close();
    }

    @Test
    @ExpectedToFail(value = "a probe runs in the executor's own JVM", withExceptions = AssertionError.class)
    void isReportedOnceItsTasksHaveFailed() throws Exception {
        TestJob job = new TestJob(
                rig,
                "apart",
                1,
                List.of("a"),
                Specification.newBuilder().setClassName(Neighbours.SetsDefaults.class.getName()));
        // Time for the two probes in a row that must fail.
        for (int tries = 0; tries < 3; tries++) {
            Attempt attempt = job.run(0, true);
            checkState(
                    attempt.hasTrouble() || attempt.getResult().getFailure() != FailureKind.FAILURE_KIND_NONE,
                    "a child JVM has started");
            Thread.sleep(2_000);
        }

        assertThat(rig.events.stream().flatMap(event -> event.getMachineProblems().getByNameMap().values().stream()))
                .anyMatch(problem -> problem.contains("child JVM"));
    }
}
