package io.quorate.sandbox;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The Unix sockets of the machine's services, which an overlay would cut off unseen. They are put back, since a JVM may need one
 * to look its user up. But by a socket in a temporary folder one attaches to a JVM, so in its place a child finds a decoy.
 * Thread-safe.
 */
final class SiteSockets implements Closeable {
    /** A line of {@code /proc/net/unix}, with the socket's type, its name, and the zeros that pad the name. */
    private static final Pattern ABSTRACT = Pattern.compile("(?md)^(?:\\S+ ){4}(\\d{4}) \\S+ +\\d+ @(.*?)(@*)$");

    private final Path decoyFile;
    private final ServerSocketChannel decoy = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    private boolean called;

    SiteSockets(Path control) throws IOException {
        decoyFile = control.resolve("decoy");
        // A socket's address has about 100 bytes at most.
        Path shortcut = Path.of("/dev/shm", "quorate-" + UUID.randomUUID());
        try {
            Files.createSymbolicLink(shortcut, control);
            decoy.bind(UnixDomainSocketAddress.of(shortcut.resolve(decoyFile.getFileName())));
            decoy.configureBlocking(false);
        } catch (IOException e) {
            decoy.close();
            throw e;
        } finally {
            Files.deleteIfExists(shortcut);
        }
    }

    /** Returns options of bubblewrap's. */
    List<String> mounts() throws IOException {
        List<String> options = new ArrayList<>();
        for (Path socket : ofThisHost()) {
            if (Overlays.TEMPORARY.stream().anyMatch(socket::startsWith)) {
                options.addAll(List.of("--ro-bind", decoyFile.toString(), socket.toString()));
            } else if (Overlays.isShown(socket)) {
                options.addAll(List.of("--ro-bind-try", socket.toString(), socket.toString()));
            }
        }
        return options;
    }

    private static Set<Path> ofThisHost() throws IOException {
        Set<Path> sockets = new TreeSet<>();
        String table = new String(Files.readAllBytes(Path.of("/proc/net/unix")), UTF_8);
        for (String line : table.lines().filter(each -> each.contains(" /")).toList()) {
            for (Path named : Mounts.pathOf(line.substring(line.indexOf(" /") + 1)).stream()
                    .toList()) {
                if (Files.exists(named) && !Files.isDirectory(named) && !Files.isRegularFile(named)) {
                    sockets.add(named.toFile().getCanonicalFile().toPath());
                }
            }
        }
        sockets.removeIf(socket -> !Overlays.mayEnter(socket.getParent()));
        return sockets;
    }

    /** These belong to the machine's network. Linux prints a zero byte as an at sign, so a name may have two readings. */
    static Set<StandIn> abstractOnes() throws IOException {
        Set<StandIn> sockets = new HashSet<>();
        Matcher line = ABSTRACT.matcher(Files.readString(Path.of("/proc/net/unix"), ISO_8859_1));
        while (line.find()) {
            for (String name : List.of(line.group(2), line.group(2).replace('@', '\0'))) {
                sockets.add(new StandIn.AbstractSocket(
                        Integer.parseInt(line.group(1)),
                        '\0' + name + line.group(3).replace('@', '\0')));
            }
        }
        return sockets;
    }

    /** Hangs up on one caller, if there is any. Linux keeps a call queued even if its caller has gone. */
    synchronized boolean wasCalled() {
        try (SocketChannel call = decoy.accept()) {
            called |= call != null;
            return called;
        } catch (IOException closed) {
            return true;
        }
    }

    @Override
    public void close() {
        try {
            decoy.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
