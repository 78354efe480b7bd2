package io.quorate.engine.spark;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.management.JMException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompilerDirectivesTest {
    @AfterEach
    void clear() throws JMException {
        CompilerDirectives.command("compilerDirectivesClear");
    }

    @Test
    void theJvmTakesThemFromAnyFolderAndNoFileStays(@TempDir Path root) throws IOException, JMException {
        Path folder = Files.createDirectory(root.resolve("scratch disk=1"));

        CompilerDirectives.add(folder);

        assertThat(CompilerDirectives.command("compilerDirectivesPrint"))
                .asString()
                .contains("org/apache/spark/", "-io/quorate/exchange/Gather.takeReply");
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void anExecutorWhoseDiskTakesNoFileGoesWithout(@TempDir Path root) throws JMException {
        CompilerDirectives.add(root.resolve("absent"));

        assertThat(CompilerDirectives.command("compilerDirectivesPrint"))
                .asString()
                .doesNotContain("org/apache/spark/");
    }
}
