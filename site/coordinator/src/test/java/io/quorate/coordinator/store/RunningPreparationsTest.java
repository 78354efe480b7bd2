package io.quorate.coordinator.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.wire.EngineEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RunningPreparationsTest {
    private final List<Long> stopped = new ArrayList<>();
    private final RunningPreparations running = new RunningPreparations(stopped::add);

    @Test
    void onlySoManyGoOnWithoutTheirCallers() {
        RunningPreparations.Command first = leave(0, 0);
        for (long id = 1; id <= RunningPreparations.MOST_UNATTENDED; id++) {
            var unused = leave(id, 0);
        }
        assertThat(stopped).containsExactly((long) RunningPreparations.MOST_UNATTENDED);

        first.answered().complete(EngineEvent.getDefaultInstance());
        var unused = leave(100, 0);
        assertThat(stopped).doesNotContain(100L);
    }

    @Test
    void aCallerOfAnotherPriorityLetsNothingGoOn() {
        var unused = leave(1, 1);
        assertThat(stopped).containsExactly(1L);
    }

    @Test
    void aCallOnAnotherRootStopsNothing() {
        var unused = leave(1, 0);
        assertThat(running.stopUnattended("root-2")).isDone();
        assertThat(stopped).isEmpty();
    }

    private RunningPreparations.Command leave(long id, int priority) {
        RunningPreparations.Command command = running.begin(id, "root-" + id, priority, CompletableFuture::new);
        running.letGoOn("root-" + id, 0);
        running.callerLeft(command);
        return command;
    }
}
