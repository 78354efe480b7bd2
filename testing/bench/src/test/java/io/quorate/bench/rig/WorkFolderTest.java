package io.quorate.bench.rig;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.lab.plan.LabHome;
import io.quorate.lab.process.LabProcess;
import io.quorate.lab.process.Launch;
import io.quorate.lab.process.Processes;
import io.quorate.lab.process.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkFolderTest {
    private static final long PEBIBYTE = 1L << 50;

    @TempDir
    private Path parent;

    @Test
    void aDiskThatIsTooSmallIsRefusedBeforeAnythingIsWritten() {
        assertThatThrownBy(() -> WorkFolder.claim(parent, PEBIBYTE)).hasMessageContainingAll("free", "lower --size");
        assertThat(parent).isDirectoryNotContaining(Files::isDirectory);
    }

    @Test
    void aLabLeftRunningIsEndedAndOnlyItsLogsAreKept() throws Exception {
        Path evidence = parent.resolve("evidence");
        LabProcess process;
        Path home;
        try (WorkFolder folder = WorkFolder.claim(parent, 0)) {
            home = folder.path().resolve("lab-1");
            LabHome lab = new LabHome(home);
            Files.createDirectories(lab.processRecords());
            process = new Processes(home, lab.processRecords())
                    .start(new Launch(Role.LINKS, "links", List.of("sleep", "600"), Map.of(), home, lab.log("links")));
            folder.saveLogs(evidence);
        }
        assertThat(process.isAlive()).isFalse();
        assertThat(home.getParent()).doesNotExist();
        assertThat(evidence.resolve("lab-1/lab").toFile().list()).containsExactly("links.log");
    }
}
