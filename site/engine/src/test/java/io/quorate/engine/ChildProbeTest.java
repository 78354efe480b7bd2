package io.quorate.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.engine.scripted.Neighbours;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.Specification;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A machine on which no child JVM starts, so that it can run no streaming or Hadoop task. */
class ChildProbeTest {
    private static Rig rig;
    private static Path program;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        program = Files.createDirectories(folder.resolve("bin")).resolve("bwrap");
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
    void isReportedFromItsFirstFailedTaskUntilItIsMended() throws Exception {
        TestJob job = new TestJob(
                rig,
                "apart",
                1,
                List.of("a"),
                Specification.newBuilder().setClassName(Neighbours.SetsDefaults.class.getName()));
        assertThat(job.run(0, true).hasTrouble()).isTrue();

        EngineEvent report = rig.await(event -> event.getMachineProblems().getByNameCount() > 0);
        assertThat(report.getMachineProblems().getByNameMap().values())
                .singleElement()
                .asString()
                .contains("child JVM");

        Rig.requireSandbox();
        rig.forgetEvents();
        Files.delete(program);
        rig.awaitProblems();
    }
}
