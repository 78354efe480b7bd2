package io.quorate.acceptance.harness;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The source tree under test, already built. */
public final class Checkout {
    public static final Path ROOT = Path.of(System.getProperty("quorate.root", "../.."))
            .toAbsolutePath()
            .normalize();

    private Checkout() {}

    /** Where the module with this name is built. */
    public static Path target(String module) {
        return Stream.of(".", "core", "site", "client", "adapters", "testing")
                .map(group -> ROOT.resolve(group).resolve(module.equals("client") ? "java" : module))
                .filter(folder -> Files.exists(folder.resolve("pom.xml")))
                .findFirst()
                .orElseThrow()
                .resolve("target")
                .normalize();
    }

    /** A new folder under the module's target, where a failed test's logs can be found afterwards. */
    public static Path scratch(String prefix) {
        try {
            return Files.createTempDirectory(
                    Files.createDirectories(ROOT.resolve("testing/acceptance/target/labs")), prefix + "-");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
