package io.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ForgottenEngineTest {
    @ParameterizedTest
    @CsvSource({"true,false,true", "false,false,false", "true,true,false"})
    void anEngineOutlivesNeitherItsJournalNorARebuild(
            boolean hasJournal, boolean isRebuilding, boolean survives, @TempDir Path state) throws Exception {
        if (hasJournal) {
            Files.createFile(StateFolder.journalIn(state));
        }
        Path source = Files.writeString(
                state.resolve("Idle.java"),
                "class Idle { public static void main(String[] a) throws Exception {"
                        + " System.out.println(); System.in.read(); } }");
        Process engine = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Dquorate.engine.folder=" + StateFolder.engineIn(state),
                        source.toString())
                .start();
        try {
            assertThat(engine.getInputStream().read()).isNotNegative();

            StateCheck.stopEngineWithForgottenJobs(state, isRebuilding);

            assertThat(engine.toHandle().isAlive()).isEqualTo(survives);
        } finally {
            engine.destroyForcibly();
        }
    }
}
