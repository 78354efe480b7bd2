package io.quorate.lab.site;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Map;

/**
 * The secret that one site's Spark master, workers and engine share.
 *
 * @param siteSettings further keys of the site's file, which may turn authentication off
 */
public record SparkSecret(Path file, Map<String, String> siteSettings) {
    private static final int BYTES = 32;

    public void createIfMissing() throws IOException {
        if (!Files.exists(file)) {
            byte[] secret = new byte[BYTES];
            new SecureRandom().nextBytes(secret);
            // A temporary file is readable by its owner only.
            Path draft = Files.createTempFile(Files.createDirectories(file.getParent()), "secret", ".draft");
            Files.move(Files.writeString(draft, HexFormat.of().formatHex(secret)), file);
        }
    }

    String javaOption() {
        return "-Dspark.authenticate=" + siteSettings.getOrDefault("engine.spark.spark.authenticate", "true");
    }

    /** On a command line, every user of the host could read it. */
    public Map<String, String> environment() {
        try {
            return Map.of("_SPARK_AUTH_SECRET", Files.readString(file));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
