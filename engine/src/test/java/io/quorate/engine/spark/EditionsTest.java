package io.quorate.engine.spark;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.engine.work.Edition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class EditionsTest {
    private static final Edition EDITION = new Edition(1, ByteString.copyFromUtf8("lineage"), List.of());

    private final List<Long> asked = new ArrayList<>();

    @Test
    void sparesTheDriverWhileHoldersAnswer() throws Exception {
        assertThat(new Editions(this::ask, Duration.ofDays(1)).get(7, () -> EDITION))
                .isEqualTo(EDITION);
        assertThat(asked).isEmpty();
    }

    @Test
    void asksTheDriverOnceWhenAHolderIsPaused() throws Exception {
        Editions editions = new Editions(this::ask, Duration.ofMillis(1));
        CompletableFuture<Edition> paused = new CompletableFuture<>();

        assertThat(List.of(editions.get(7, paused::get), editions.get(7, paused::get)))
                .containsOnly(EDITION);
        assertThat(asked).containsExactly(7L);
        paused.complete(EDITION);
    }

    private Edition ask(Editions.Wanted wanted) {
        asked.add(wanted.broadcast());
        return EDITION;
    }
}
