package io.quorate.engine.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.engine.work.Machine;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A rehearsal holds a core that Spark counts as free, so it must give that up when asked. */
@Timeout(120)
class RehearsalTest {
    private static final Machine MACHINE = new Machine("0", "a1", "host", 1);

    @TempDir
    Path scratch;

    @Test
    void givesWayAfterItsCurrentTaskAndGoesOnAfterwards() {
        Rehearsal rehearsal = new Rehearsal(scratch.resolve("own"));
        // It asks before each task.
        AtomicInteger asked = new AtomicInteger();

        assertThat(rehearsal.run(0, false, MACHINE, () -> asked.incrementAndGet() > 1))
                .isTrue();
        assertThat(asked).hasValue(2);
        assertThat(rehearsal.run(1, true, MACHINE, () -> false)).isTrue();
        assertThat(scratch).isEmptyDirectory();
    }

    @Test
    void endsAtTheFirstJobThatGoesWrongAndLeavesNothingBehind() throws Exception {
        Rehearsal rehearsal = new Rehearsal(scratch.resolve("own"));
        rehearsal.run(0, false, MACHINE, () -> true);
        Files.delete(scratch.resolve("own/store/built-in/lines"));

        assertThat(rehearsal.run(1, false, MACHINE, () -> false)).isFalse();
        assertThat(scratch).isEmptyDirectory();
    }
}
