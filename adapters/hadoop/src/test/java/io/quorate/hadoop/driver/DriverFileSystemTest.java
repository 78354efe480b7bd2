package io.quorate.hadoop.driver;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.hadoop.conf.Configuration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DriverFileSystemTest {
    /** A withheld receipt follows the folder itself, and not a copy. */
    @Test
    void aRenameIntoAFolderThatDoesNotExistYetMovesTheSameFolder(@TempDir Path folder) throws IOException {
        Path output = Files.createDirectory(folder.resolve("output"));
        Files.writeString(output.resolve("part-r-00000"), "x");
        Object inode = Files.getAttribute(output, "fileKey");
        Path target = folder.resolve("archive/january/output");
        try (DriverFileSystem files = new DriverFileSystem()) {
            files.initialize(URI.create("file:///"), new Configuration(false));
            assertThat(files.rename(
                            new org.apache.hadoop.fs.Path(output.toString()),
                            new org.apache.hadoop.fs.Path(target.toString())))
                    .isTrue();
        }
        assertThat(target.resolve("part-r-00000")).hasContent("x");
        assertThat(Files.getAttribute(target, "fileKey")).isEqualTo(inode);
    }
}
