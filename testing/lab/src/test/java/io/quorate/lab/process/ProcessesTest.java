package io.quorate.lab.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(60)
class ProcessesTest {
    private Path home;
    private Processes processes;

    @BeforeEach
    void create(@TempDir Path folder) throws IOException {
        home = folder.toRealPath();
        processes = new Processes(home, home.resolve("records"));
    }

    @AfterEach
    void killAll() throws Exception {
        processes.killAll();
    }

    @Test
    void aPausedEngineWhoseCoordinatorDiedIsStillFoundAndKilled() throws Exception {
        start("sleep 600 & wait");
        while (processes.list().size() < 2) {
            Thread.sleep(10);
        }
        processes.kill(process -> process.role() == Role.COORDINATOR);
        processes.pause(process -> true);
        while (!processes.list().get(0).paused()) {
            Thread.sleep(10);
        }
        List<LabProcess> left = processes.list();
        assertThat(left).extracting(LabProcess::role).containsExactly(Role.ENGINE);

        processes.killAll();
        assertThat(left).noneMatch(LabProcess::isAlive);
    }

    @Test
    void anEngineInASessionOfItsOwnEndsWithTheLab() throws Exception {
        ProcessHandle engine = startEngineInASessionOfItsOwn();
        try {
            processes.killAll();
            assertThat(ProcessTable.find(engine.pid())).isEmpty();
        } finally {
            engine.destroyForcibly();
        }
    }

    @Test
    @ExpectedToFail(value = "a lab knows its processes by their sessions", withExceptions = AssertionError.class)
    void itCanBeKilledOrPausedByItselfToo() throws Exception {
        ProcessHandle engine = startEngineInASessionOfItsOwn();

        assertThat(processes.list()).extracting(LabProcess::pid).contains(engine.pid());
    }

    private ProcessHandle startEngineInASessionOfItsOwn() throws Exception {
        start("setsid sh -c 'echo $$ > draft; mv draft engine; exec sleep 600' & wait");
        while (!Files.exists(home.resolve("engine"))) {
            Thread.sleep(10);
        }
        return ProcessHandle.of(
                        Long.parseLong(Files.readString(home.resolve("engine")).strip()))
                .orElseThrow();
    }

    @Test
    void aStrangerThatGotARecordedPidIsLeftAlone() throws Exception {
        LabProcess stranger = start("exec sleep 600");
        String name = stranger.pid() + "-" + stranger.startTicks() + ".json";
        String earlier = Files.readString(home.resolve("records").resolve(name))
                .replace("\"startTicks\": " + stranger.startTicks(), "\"startTicks\": 1");
        Path staleRecords = Files.createDirectory(home.resolve("stale"));
        Files.writeString(staleRecords.resolve(name), earlier);

        new Processes(home, staleRecords).killAll();
        assertThat(stranger.isAlive()).isTrue();
    }

    private LabProcess start(String script) throws IOException {
        return processes.start(
                new Launch(Role.COORDINATOR, "a", List.of("sh", "-c", script), Map.of(), home, home.resolve("log")));
    }
}
