package io.quorate.coordinator.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class InboxTest {
    private long nowNanos;
    private final Inbox inbox = new Inbox(() -> nowNanos);
    private final List<String> served = new ArrayList<>();

    @Test
    void aMessageDoesNotWaitBehindAnotherPeersFlood() {
        add("flooder", 5_000, 10);
        run(100);
        add("honest", 1, 10);
        run(2);

        assertThat(served).contains("honest");
    }

    @Test
    void costlyMessagesBuyNoMoreTimeThanCheapOnes() {
        add("costly", 100, 1_000);
        add("cheap", 1_000, 10);
        run(505);

        assertThat(Collections.frequency(served, "costly")).isEqualTo(5);
    }

    @Test
    void aPeerCannotSaveUpTimeByKeepingQuiet() {
        add("lurker", 1, 10);
        add("honest", 2_000, 10);
        run(1_000);
        served.clear();
        add("lurker", 1_000, 10);
        run(100);

        assertThat(Collections.frequency(served, "honest")).isBetween(48, 52);
    }

    @Test
    void aFullLaneHoldsBackItsOwnSourceOnlyEvenWithEmptyMessages() {
        CompletableFuture<Void> room = inbox.add("flooder", 0, () -> {});
        for (int added = 0; room.isDone() && added < Inbox.LANE_BYTES / 100; added++) {
            room = inbox.add("flooder", 0, () -> {});
        }

        assertThat(room).isNotDone();
        assertThat(inbox.add("honest", 1_000, () -> {})).isDone();
        run(inbox.size());
        assertThat(room).isDone();
    }

    private void add(String source, int count, long costNanos) {
        for (int i = 0; i < count; i++) {
            var unused = inbox.add(source, 10, () -> {
                nowNanos += costNanos;
                served.add(source);
            });
        }
    }

    private void run(int count) {
        for (int i = 0; i < count; i++) {
            assertThat(inbox.runNext()).isTrue();
        }
    }
}
