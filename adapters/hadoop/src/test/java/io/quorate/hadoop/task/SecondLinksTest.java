package io.quorate.hadoop.task;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** As for {@code -files tables/rates.csv#eur.csv}, in a job whose code names the typed path. */
class SecondLinksTest {
    private Path working;
    private File typed;

    @BeforeEach
    void startATask(@TempDir Path folder) throws IOException {
        Description.Shown shown = new Description.Shown(Description.WORKING_FOLDER, "tables/rates.csv");
        List<Description.CachedFile> cached = List.of(new Description.CachedFile(shown, "eur.csv", true));
        Description job =
                new Description(new TreeMap<>(), "quorate", List.of(), List.of(), cached, List.of(), List.of());
        Places places = new Places(Map.of(Description.WORKING_FOLDER, "/home"));
        Path download = Files.writeString(folder.resolve("download"), "7");
        Container container = new Container(folder.resolve("container"));
        container.localise(job, places, name -> download);
        working = container.working();
        typed = working.resolve("tables/rates.csv").toFile();
        new SecondLinks(container, container.byTypedPath(job, places), IllegalStateException::new).offer();
    }

    @AfterEach
    void stopListening() throws IOException {
        new SecondLinks(new Container(working.resolve("none")), Map.of("none", working), IllegalStateException::new)
                .offer();
    }

    @Test
    void aTaskThatDoesNotLookThereMeetsTheFileOnceHoweverItLists() throws IOException {
        assertThat(working.resolve("eur.csv")).hasContent("7");
        assertThat(working.toFile().list()).containsExactlyInAnyOrder("eur.csv", "tmp");
        assertThat(listedByAProgram()).containsExactly("eur.csv", "tmp");
    }

    @ParameterizedTest
    @ValueSource(strings = {"exists", "canRead", "length", "stream", "nio", "readable", "real", "folder"})
    void oneThatLooksFindsIt(String how) throws IOException {
        switch (how) {
            case "exists" -> assertThat(typed.exists()).isTrue();
            case "canRead" -> assertThat(typed.canRead()).isTrue();
            case "length" -> assertThat(typed.length()).isOne();
            case "stream" -> {
                try (InputStream in = new FileInputStream(typed)) {
                    assertThat(in).hasContent("7");
                }
            }
            case "nio" -> assertThat(Files.readString(typed.toPath())).isEqualTo("7");
            case "readable" -> assertThat(Files.isReadable(typed.toPath())).isTrue();
            case "real" -> assertThat(typed.toPath().toRealPath()).hasContent("7");
            default -> assertThat(typed.getParentFile().isDirectory()).isTrue();
        }
    }

    @Test
    void andThenDoesNotListItsFolder() {
        assertThat(typed).exists();
        assertThatThrownBy(() -> working.toFile().list()).hasMessageContaining("twice");
        assertThatThrownBy(() -> assertThat(working).isNotEmptyDirectory()).hasMessageContaining("twice");
    }

    @Test
    @ExpectedToFail(value = "only the JDK's calls are seen", withExceptions = AssertionError.class)
    void norDoesNativeCode() throws IOException {
        assertThat(typed).exists();
        assertThat(listedByAProgram()).containsExactly("eur.csv", "tmp");
    }

    private List<String> listedByAProgram() throws IOException {
        Process list = new ProcessBuilder("ls", working.toString()).start();
        return new String(list.getInputStream().readAllBytes(), UTF_8).lines().toList();
    }
}
