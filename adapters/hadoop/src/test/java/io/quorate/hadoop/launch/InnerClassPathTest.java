package io.quorate.hadoop.launch;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarFile;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InnerClassPathTest {
    @Test
    void whatAJarHoldsKeepsItsName(@TempDir Path folder) throws IOException {
        Path jar = folder.resolve("app.jar");
        try (ZipOutputStream out = new ZipOutputStream(Files.newOutputStream(jar))) {
            for (String name : List.of("classes/a", "lib/rates-2.jar", "lib/classes.jar", "lib/rules/b", "lib/../c")) {
                out.putNextEntry(new ZipEntry(name));
            }
        }
        try (JarFile open = new JarFile(jar.toFile())) {
            List<Path> inner = InnerClassPath.unpack(open, folder);
            assertThat(inner)
                    .map(each -> InnerClassPath.origin(each, folder))
                    .containsExactly("classes/", "lib/classes.jar", "lib/rates-2.jar", "lib/rules/");
        }
    }
}
