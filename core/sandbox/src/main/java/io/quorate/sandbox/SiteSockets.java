package io.quorate.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The Unix sockets of the machine's services. Many obey the site's user, as systemd's, Docker's and a JVM's do, so a task
 * reaches only those that are known to answer lookups or to take a log. An overlay cuts a socket off, so those are put back
 * as a sandbox starts, and the others that no overlay hides are covered. A call to one of the others, or to an abstract
 * socket, fails the task.
 */
final class SiteSockets {
    /** A line of {@code /proc/net/unix}. */
    private static final Pattern FILE = Pattern.compile("(?md)^(?:\\S+ ){6} *\\d+ (/.*)$");

    /** Those of nscd, nslcd, SSSD, Winbind, and of systemd's users, resolver and journal. */
    private static final Pattern HARMLESS = Pattern.compile("(/var)?/run/(nscd|nslcd)/socket|/var/lib/sss/pipes/nss"
            + "|(/var)?/run/(samba/)?winbindd/pipe"
            + "|/run/systemd/(userdb/[^/]+|resolve/io\\.systemd\\.Resolve|journal/(socket|stdout|dev-log))");

    private final Set<Path> files;

    SiteSockets() throws IOException {
        files = files();
    }

    /** @param path without links */
    static boolean isHarmless(String path) {
        return HARMLESS.matcher(path).matches();
    }

    List<Path> reachable() {
        return files.stream().filter(file -> isHarmless(file.toString())).toList();
    }

    /** Returns options of bubblewrap's. */
    List<String> mounts(Overlays overlays) {
        List<String> options = new ArrayList<>();
        for (Path socket : files) {
            String path = socket.toString();
            if (isHarmless(path)) {
                options.addAll(List.of("--ro-bind-try", path, path));
            } else if ((Overlays.isShown(socket) || Overlays.isTemporary(path)) && !overlays.replaces(socket)) {
                options.addAll(List.of("--ro-bind-try", "/dev/null", path));
            }
        }
        return options;
    }

    private static Set<Path> files() throws IOException {
        Set<Path> sockets = new HashSet<>();
        Matcher line = FILE.matcher(new String(Files.readAllBytes(Path.of("/proc/net/unix")), UTF_8));
        while (line.find()) {
            try {
                Path file = Path.of(line.group(1)).toRealPath();
                if (Files.readAttributes(file, BasicFileAttributes.class).isOther()
                        && Overlays.mayEnter(file.getParent())) {
                    sockets.add(file);
                }
            } catch (IOException | InvalidPathException goneOrHidden) {
                // No task could call it on the machine either.
            }
        }
        return sockets;
    }
}
