package io.quorate.coordinator.engine;

import java.io.IOException;
import java.nio.file.StandardOpenOption;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import java.nio.file.Files;
import java.io.OutputStream;
import org.junit.jupiter.api.io.TempDir;
import java.util.List;
import static org.assertj.core.api.Assertions.assertThat;
import static java.nio.charset.StandardCharsets.UTF_8;
class EngineLogTest {
    @Test
    void aFullLogIsRotatedUnderAWriterThatKeepsItOpen(@TempDir Path folder) throws IOException {
        EngineLog log = new EngineLog(folder.resolve("engine.log"), 8);
        try (OutputStream engine = Files.newOutputStream(log.file(), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            for (String line : List.of("first\n", "second\n", "third\n")) {
                engine.write(line.getBytes(UTF_8));
                log.rotateIfFull();
            }
        }
        assertThat(folder.resolve("engine.log.1")).hasContent("first\nsecond\n");
        assertThat(log.file()).hasContent("third\n");
    }
}
