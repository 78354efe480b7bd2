package io.quorate.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.engine.model.MachineInfo;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A warm-up holds a core that Spark counts as free, so it must give that up when asked. */
@Timeout(120)
class JitWarmUpTest {
    private static final MachineInfo MACHINE = new MachineInfo("0", "a1", "host", 1);

    @TempDir
    Path scratch;

    @Test
    void givesWayAfterItsCurrentTaskAndGoesOnAfterwards() {
        JitWarmUp warmUp = new JitWarmUp(scratch.resolve("own"));
        // It asks before each task.
        AtomicInteger asked = new AtomicInteger();

        assertThat(warmUp.run(0, false, MACHINE, () -> asked.incrementAndGet() > 1))
                .isTrue();
        assertThat(asked).hasValue(2);
        assertThat(warmUp.run(1, true, MACHINE, () -> false)).isTrue();
        assertThat(scratch).isEmptyDirectory();
    }

    @Test
    void readsSetAsideRecordsBackAsATakeoverWould() throws Exception {
        Path reads = scratch.resolve("reads.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileRead").withoutThreshold().withoutStackTrace();
            recording.start();
            assertThat(new JitWarmUp(scratch.resolve("own")).run(0, false, MACHINE, () -> false))
                    .isTrue();
            recording.dump(reads);
        }

        // It is hashed and scanned. A takeover without records would read it a third time.
        Path input = scratch.resolve("own/store/built-in/lines");
        assertThat(RecordingFile.readAllEvents(reads).stream()
                        .filter(read -> !String.valueOf(read.getString("path")).matches(".*\\.(jar|class)"))
                        .mapToLong(read -> read.getLong("bytesRead"))
                        .sum())
                .isBetween(2 * Files.size(input), 3 * Files.size(input) - 1);
    }

    @Test
    void aJobThatFollowsAPreparationGoesWell() {
        JitWarmUp warmUp = new JitWarmUp(scratch.resolve("own"));
        assertThat(warmUp.run(0, false, MACHINE, () -> true)).isTrue();

        assertThat(warmUp.run(3, true, MACHINE, () -> false)).isTrue();
        assertThat(scratch).isEmptyDirectory();
    }

    @Test
    void endsAtTheFirstJobThatGoesWrongAndLeavesNothingBehind() throws Exception {
        JitWarmUp warmUp = new JitWarmUp(scratch.resolve("own"));
        warmUp.run(0, false, MACHINE, () -> true);
        Files.delete(scratch.resolve("own/store/built-in/lines"));

        assertThat(warmUp.run(1, false, MACHINE, () -> false)).isFalse();
        assertThat(scratch).isEmptyDirectory();
    }
}
