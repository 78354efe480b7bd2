package io.quorate.acceptance.harness;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The source tree under test, already built. */
public final class Checkout {
    public static final Path ROOT =
            Path.of(System.getProperty("quorate.root", "..")).toAbsolutePath().normalize();

    private Checkout() {}

    /** A new folder under the module's target, where a failed test's logs can be found afterwards. */
    public static Path scratch(String prefix) {
        try {
            return Files.createTempDirectory(
                    Files.createDirectories(ROOT.resolve("acceptance/target/labs")), prefix + "-");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
