package io.quorate.acceptance.harness;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.Stream;

/** Packs the jobs in {@code io.quorate.acceptance.jobs} as a user would. */
public final class JobJar {
    private static final Path CLASSES = Checkout.ROOT.resolve("testing/acceptance/target/test-classes");

    public static final Path PATH = pack("jobs");

    private JobJar() {}

    /** Packs the classes of one package beneath {@code io.quorate.acceptance}. */
    public static Path pack(String name) {
        Path file = Checkout.scratch("jar").resolve(name + ".jar");
        try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(file));
                Stream<Path> classes = Files.list(CLASSES.resolve("io/quorate/acceptance/" + name))) {
            for (Path each : classes.sorted().toList()) {
                jar.putNextEntry(new JarEntry(CLASSES.relativize(each).toString()));
                Files.copy(each, jar);
            }
            return file;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
