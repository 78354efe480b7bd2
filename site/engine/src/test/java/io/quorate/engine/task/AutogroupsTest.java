package io.quorate.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.prerequisites.Prerequisites;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class AutogroupsTest {
    private static final Path OWN = Path.of("/proc/self/autogroup");

    /** Uses a second of a processor, and then waits. */
    private static final String BUSY =
            "trap 'ulimit -St unlimited; exec sleep 600' XCPU; ulimit -St 1; while :; do :; done";

    @Test
    @Timeout(300)
    void eightTasksSessionsGetAnEighthEachAndTheExecutorsKeepsItsWeight() throws Exception {
        Prerequisites.require(Files.exists(OWN), "a test of autogroups, since this kernel has none");
        String own = Files.readString(OWN);
        Process inOwnSession = new ProcessBuilder("bash", "-c", BUSY).start();
        Process task = new ProcessBuilder("setsid", "bash", "-c", BUSY).start();
        try {
            while (!inOwnSession.info().command().orElse("").endsWith("sleep")) {
                Thread.sleep(50);
            }
            do {
                Autogroups.share(8);
            } while (!Files.readString(Path.of("/proc/" + task.pid() + "/autogroup"))
                    .endsWith(" nice 9\n"));

            assertThat(Files.readString(OWN)).isEqualTo(own);
        } finally {
            task.destroyForcibly();
            inOwnSession.destroyForcibly();
        }
    }
}
