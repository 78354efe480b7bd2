package io.quorate.sandbox;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The names that a child can look up: those in the site's own list, and {@code localhost} and its machine's, which lead to its
 * loopback. Any other name is asked of the network, which {@linkplain RefusedConnections fails the task}.
 */
final class HostNames {
    private static final Path HOSTS = Path.of("/etc/hosts");
    private static final Path SOURCES = Path.of("/etc/nsswitch.conf");

    private HostNames() {}

    /** Writes the substitutes for the site's files into the folder, and returns bubblewrap's options for them. */
    static List<String> mounts(Path folder) throws IOException {
        List<String> words = new ArrayList<>();
        if (Files.isRegularFile(HOSTS)) {
            String machine = Files.readString(Path.of("/proc/sys/kernel/hostname"), ISO_8859_1)
                    .strip();
            // The C library would try a route to each further address of these, in order to sort them.
            String own = "(?i)(?<=\\s)(localhost|localhost\\.localdomain|ip6-localhost|" + Pattern.quote(machine)
                    + ")(?!\\S)";
            words.addAll(mount(
                    folder,
                    HOSTS,
                    "127.0.0.1 localhost localhost.localdomain\n::1 localhost ip6-localhost\n127.0.0.1 " + machine
                            + "\n" + Files.readString(HOSTS, ISO_8859_1).replaceAll(own, "")));
        }
        if (Files.isReadable(SOURCES)) {
            String others = Files.readString(SOURCES, ISO_8859_1).replaceAll("(?m)^[ \\t]*hosts\\b.*", "");
            words.addAll(mount(folder, SOURCES, "hosts: files dns\n" + others));
        }
        return words;
    }

    private static List<String> mount(Path folder, Path replaced, String text) throws IOException {
        Path substitute = Files.writeString(folder.resolve(replaced.getFileName()), text, ISO_8859_1);
        return List.of("--ro-bind", substitute.toString(), replaced.toRealPath().toString());
    }
}
