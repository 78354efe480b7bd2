package io.quorate.transport;

import io.grpc.Metadata;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Properties;

/** What must match before two programs, or a program and a file, can be trusted to mean the same. */
public final class Versions {
    /**
     * Of the messages, the rules, and the bytes that a task's digest covers. Raise it with any change after which
     * two correct sites could misread or outvote each other. Releases with the same number work together.
     */
    public static final int PROTOCOL = 8;

    /** Of the federation's file. */
    public static final int FEDERATION_FILE = 1;

    /** Every call carries {@link #PROTOCOL}. */
    static final Metadata.Key<String> HEADER = Metadata.Key.of("quorate-protocol", Metadata.ASCII_STRING_MARSHALLER);

    private Versions() {}

    /** Such as 0.1.0. */
    public static String release() {
        try (InputStream in =
                Versions.class.getResourceAsStream("/META-INF/maven/io.quorate/quorate-transport/pom.properties")) {
            Properties properties = new Properties();
            if (in != null) {
                properties.load(in);
            }
            return properties.getProperty("version", "unpackaged");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
