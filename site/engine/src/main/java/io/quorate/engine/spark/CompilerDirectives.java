package io.quorate.engine.spark;

import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an executor's optimising compiler to the code that handles records. It would compile the kernel into the engine's methods, and all of
 * it again whenever one of those takes a new turn, as at the first reduce and the first takeover. That happens just when the cores are full. See
 * journal/a-takeover-without-a-tail.md.
 */
final class CompilerDirectives {
    private static final Logger LOG = LoggerFactory.getLogger(CompilerDirectives.class);

    /** A method follows the first directive that matches it. */
    private static final String FILE = "compiler-directives.json";

    private CompilerDirectives() {}

    /** They only save time, so a JVM that refuses them goes without. It reads them from a file, which lies in the folder meanwhile. */
    static void add(Path folder) {
        Path file = folder.resolve(FILE);
        try (InputStream directives = CompilerDirectives.class.getResourceAsStream(FILE)) {
            Files.copy(directives, file);
            LOG.debug("{}", command("compilerDirectivesAdd", '"' + file.toString() + '"'));
            Files.delete(file);
        } catch (IOException | JMException | RuntimeException e) {
            LOG.info("This JVM takes no directives for its compiler: {}", e.toString());
        }
    }

    static Object command(String name, String... arguments) throws JMException {
        return ManagementFactory.getPlatformMBeanServer()
                .invoke(
                        new ObjectName("com.sun.management:type=DiagnosticCommand"),
                        name,
                        new Object[] {arguments},
                        new String[] {String[].class.getName()});
    }
}
