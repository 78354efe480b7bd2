package io.quorate.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.quorate.acceptance.harness.Lab;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;

@Order(30)
class ClusterAnswersIT extends RightAnswers {
    @Override
    Lab lab() {
        return Lab.shared("--workers 2");
    }

    @Test
    @Execution(CONCURRENT)
    void onThousandsOfTinyFiles() {
        assertSettlesThousandsOfTinyFiles();
    }

    /** A JVM stands still for as long as the disk under its counters takes no writes, and is then given up as silent. */
    @Test
    void noEngineOrExecutorKeepsItsCountersOnADisk() {
        for (String main : List.of("io.quorate.engine.Main", "ExecutorBackend")) {
            List<ProcessHandle> running = lab().processes().stream()
                    .filter(process -> Lab.commandLine(process).contains(main))
                    .toList();

            assertThat(running)
                    .as(main)
                    .isNotEmpty()
                    .noneMatch(process -> Lab.read(Path.of("/proc/" + process.pid() + "/maps"))
                            .contains("hsperfdata"));
        }
    }
}
