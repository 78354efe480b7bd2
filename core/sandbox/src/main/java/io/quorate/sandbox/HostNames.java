package io.quorate.sandbox;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The names that a child without a network can look up: {@code localhost} and its machine's. Any other name is asked of the
 * network, which {@linkplain RefusedConnections fails the task}. That must not depend on a site's own files.
 */
final class HostNames {
    private static final Path HOSTS = Path.of("/etc/hosts");
    private static final Path SOURCES = Path.of("/etc/nsswitch.conf");

    private HostNames() {}

    /** Writes the substitutes for the site's files into the folder, and returns bubblewrap's options for them. */
    static List<String> mounts(Path folder) throws IOException {
        List<String> words = new ArrayList<>();
        if (Files.isRegularFile(HOSTS)) {
            String machine = Files.readString(Path.of("/proc/sys/kernel/hostname"), ISO_8859_1);
            words.addAll(mount(
                    folder,
                    HOSTS,
                    "127.0.0.1 localhost localhost.localdomain\n::1 localhost ip6-localhost\n127.0.0.1 " + machine));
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
