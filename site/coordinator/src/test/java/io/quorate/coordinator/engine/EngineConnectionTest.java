package io.quorate.coordinator.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class EngineConnectionTest {
    /** The supervisor would wait for ever, and never replace the engine. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aNamedPipeInPlaceOfTheControlFileIsNoEngine(@TempDir Path scratch) throws Exception {
        Path control = scratch.resolve("control");
        assertThat(new ProcessBuilder("mkfifo", control.toString()).start().waitFor())
                .isZero();

        assertThat(EngineConnection.open(control, 1, event -> CompletableFuture.completedFuture(null)))
                .isEmpty();
    }
}
