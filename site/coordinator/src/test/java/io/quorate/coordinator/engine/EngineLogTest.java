package io.quorate.coordinator.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EngineLogTest {
    @Test
    void aFullLogIsRotatedUnderAWriterThatKeepsItOpen(@TempDir Path folder) throws IOException {
        EngineLog log = new EngineLog(folder.resolve("engine.log"), 8);
        try (OutputStream engine =
                Files.newOutputStream(log.file(), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            for (String line : List.of("first\n", "second\n", "third\n")) {
                engine.write(line.getBytes(UTF_8));
                log.rotateIfFull();
            }
        }
        assertThat(folder.resolve("engine.log.1")).hasContent("first\nsecond\n");
        assertThat(log.file()).hasContent("third\n");
    }
}
