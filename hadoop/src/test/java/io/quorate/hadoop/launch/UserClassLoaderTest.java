package io.quorate.hadoop.launch;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.List;
import org.apache.hadoop.io.Text;
import org.junit.jupiter.api.Test;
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
}
