package io.quorate.hadoop.launch;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.apache.hadoop.io.Text;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.objectweb.asm.ClassReader;

class UserClassLoaderTest {
    @Test
    void aUsersCopyOfALibraryComesFirstButNotOfHadoop() throws Exception {
        try (UserClassLoader loader = new UserClassLoader(
                List.of(jarOf(ClassReader.class), jarOf(Text.class)), getClass().getClassLoader())) {
            assertThat(loader.loadClass(ClassReader.class.getName()).getClassLoader())
                    .isSameAs(loader);
            assertThat(loader.loadClass(Text.class.getName())).isSameAs(Text.class);
            assertThat(loader.loadClass(Test.class.getName())).isSameAs(Test.class);
        }
    }

    private static Path jarOf(Class<?> type) throws URISyntaxException {
        return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
    }

    @Test
    void aTaskThatEndsDoesNotCloseAResourceThatAnotherIsReading(@TempDir Path folder) throws IOException {
        Path jar = folder.resolve("job.jar");
        try (JarOutputStream out = new JarOutputStream(Files.newOutputStream(jar))) {
            out.putNextEntry(new JarEntry("rates"));
            out.write('2');
        }
        ClassLoader jdk = ClassLoader.getPlatformClassLoader();
        try (UserClassLoader running = new UserClassLoader(List.of(jar), jdk);
                InputStream rates = running.getResourceAsStream("rates")) {
            try (UserClassLoader ending = new UserClassLoader(List.of(jar), jdk)) {
                ending.getResourceAsStream("rates").close();
            }
            assertThat(rates).hasContent("2");
        }
    }
}
