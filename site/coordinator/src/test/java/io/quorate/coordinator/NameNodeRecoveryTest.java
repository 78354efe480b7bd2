package io.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code LostDisksIT} shows that a real NameNode starts from what the recovery leaves. */
class NameNodeRecoveryTest {
    private static final String WHOLE = "abc";
    private static final String MD5_OF_WHOLE = "900150983cd24fb0d6963f7d28e17f72";

    @TempDir
    Path folder;

    @BeforeEach
    void format() throws IOException {
        Files.writeString(Files.createDirectory(folder.resolve("current")).resolve("VERSION"), "layoutVersion=-67");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ab", "axc"})
    void onlyATornImageIsSetAside(String left) throws IOException {
        Path older = image(10, WHOLE);
        Path torn = image(20, left);

        recover();
        recover();

        assertThat(older).hasContent(WHOLE);
        assertThat(torn).doesNotExist();
        assertThat(torn.resolveSibling("torn-" + torn.getFileName())).hasContent(left);
    }

    /** A NameNode that started empty would have its DataNodes delete every block. */
    @Test
    void noLaterImageIsReplacedByAnEmptyOne() throws IOException {
        Path torn = image(20, "ab");

        assertThatThrownBy(this::recover).hasMessageContaining("no intact image");

        assertThat(torn).hasContent("ab");
        assertThat(torn.getParent().toFile().list()).hasSize(3);
    }

    /** The guide runs the recovery before every start, which a replaced disk must not prevent. */
    @Test
    void anEmptyFolderIsLeftToTheNameNodeButAWrongOneIsRefused(@TempDir Path newDisk) throws IOException {
        folder = newDisk;
        Files.createDirectory(folder.resolve("lost+found"));
        recover();
        assertThat(folder.toFile().list()).containsExactly("lost+found");

        Files.createDirectory(folder.resolve("name"));
        assertThatThrownBy(this::recover).hasMessageContaining("no current/VERSION");
    }

    private Path image(long transaction, String content) throws IOException {
        String name = "fsimage_%019d".formatted(transaction);
        Files.writeString(folder.resolve("current/" + name + ".md5"), MD5_OF_WHOLE + " *" + name + "\n");
        return Files.writeString(folder.resolve("current/" + name), content);
    }

    private void recover() throws IOException {
        new NameNodeRecovery(folder, new PrintStream(OutputStream.nullOutputStream())).run();
    }
}
