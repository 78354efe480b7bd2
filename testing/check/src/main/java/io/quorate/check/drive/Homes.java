package io.quorate.check.drive;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;

import io.quorate.check.record.Federation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** Homes for clients that see the federation differently. */
final class Homes {
    private static final String FEDERATION = "federation.toml";
    private static final String IDENTITY = "client/identity.toml";

    private Homes() {}

    static String federation(Path home) {
        try {
            return Files.readString(home.resolve(FEDERATION));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void writeFederation(Path home, String text) {
        try {
            Files.writeString(home.resolve(FEDERATION), text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static Path empty(Session session) {
        try {
            return Files.createTempDirectory(session.commandLine().scratch(), "home");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The session's own identity, with a port on which nobody listens for every other site. */
    static Path reachingOnly(Session session, String site) {
        String text = federation(session.commandLine().home());
        for (Map.Entry<String, String> other :
                Federation.parse(text).addresses().entrySet()) {
            if (!other.getKey().equals(site)) {
                text = text.replace('"' + other.getValue() + '"', "\"127.0.0.1:1\"");
            }
        }
        return withFile(session, text);
    }

    /** The session's own identity, with this federation's file. */
    static Path withFile(Session session, String text) {
        Path own = session.commandLine().home();
        Path home = empty(session);
        writeFederation(home, text);
        try {
            Files.createDirectories(home.resolve(IDENTITY).getParent());
            Files.copy(own.resolve(IDENTITY), home.resolve(IDENTITY), COPY_ATTRIBUTES);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return home;
    }
}
