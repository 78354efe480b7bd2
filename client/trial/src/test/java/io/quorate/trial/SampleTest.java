package io.quorate.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SampleTest {
    @Test
    void aLinkIsReadOrRefusedButNeverLeftOut(@TempDir Path input, @TempDir Path mount) throws IOException {
        Files.writeString(input.resolve("a.csv"), "100\n");
        Path target = Files.writeString(mount.resolve("target"), "600\n");
        Files.createSymbolicLink(input.resolve("b.csv"), target);
        assertThat(Sample.filesUnder(input)).containsOnlyKeys("a.csv", "b.csv");

        Files.delete(target);
        assertThatThrownBy(() -> Sample.filesUnder(input))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("b.csv");
    }
}
