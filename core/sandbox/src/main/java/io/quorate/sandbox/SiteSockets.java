package io.quorate.sandbox;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.sandbox.StandIn.SocketFile;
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
 * The Unix sockets of the machine's services, which an overlay would cut off unseen. Those that are there as a sandbox starts
 * are put back, since a JVM may need one to look its user up. But by a socket in a temporary folder one attaches to a JVM. In
 * its place a child finds a decoy, as it does for an abstract socket and for a later one.
 */
record SiteSockets(Set<SocketFile> files, Set<StandIn> abstractOnes) {
    /** A line of {@code /proc/net/unix} up to the name, with the socket's type. */
    private static final String TYPE = "(?md)^(?:\\S+ ){4}(\\d{4}) \\S+ +\\d+ ";

    private static final Pattern FILE = Pattern.compile(TYPE + "(/.*)$");

    /** With the zeros that pad the name. */
    private static final Pattern ABSTRACT = Pattern.compile(TYPE + "@(.*?)(@*)$");

    static SiteSockets ofThisHost() throws IOException {
        byte[] table = Files.readAllBytes(Path.of("/proc/net/unix"));
        return new SiteSockets(filesIn(new String(table, UTF_8)), abstractOnesIn(new String(table, ISO_8859_1)));
    }

    boolean putsBack(SocketFile socket) {
        return files.contains(socket) && !socket.isTemporary();
    }

    /** Returns options of bubblewrap's. */
    List<String> mounts() {
        List<String> options = new ArrayList<>();
        for (SocketFile socket : files) {
            String file = socket.file().toString();
            options.addAll(List.of("--ro-bind-try", putsBack(socket) ? file : "/dev/null", file));
        }
        return options;
    }

    private static Set<SocketFile> filesIn(String table) {
        Set<SocketFile> sockets = new HashSet<>();
        Matcher line = FILE.matcher(table);
        while (line.find()) {
            try {
                Path file = Path.of(line.group(2)).toRealPath();
                BasicFileAttributes found = Files.readAttributes(file, BasicFileAttributes.class);
                if (found.isOther()) {
                    sockets.add(new SocketFile(Integer.parseInt(line.group(1)), file, found.fileKey()));
                }
            } catch (IOException | InvalidPathException goneOrHidden) {
                // No task could call it on the machine either.
            }
        }
        sockets.removeIf(socket -> !(socket.isTemporary() || Overlays.isShown(socket.file()))
                || !Overlays.mayEnter(socket.file().getParent()));
        return sockets;
    }

    /** These belong to the machine's network. Linux prints a zero byte as an at sign, so a name may have two readings. */
    private static Set<StandIn> abstractOnesIn(String table) {
        Set<StandIn> sockets = new HashSet<>();
        Matcher line = ABSTRACT.matcher(table);
        while (line.find()) {
            for (String name : List.of(line.group(2), line.group(2).replace('@', '\0'))) {
                sockets.add(new StandIn.AbstractSocket(
                        Integer.parseInt(line.group(1)),
                        '\0' + name + line.group(3).replace('@', '\0')));
            }
        }
        return sockets;
    }
}
