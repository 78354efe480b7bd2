package io.quorate.sandbox;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Tells whether a task has tried to reach the network, which its sandbox refuses at every site alike. The task may hide
 * that error, but Linux counts it for the child's network namespace. Not thread-safe.
 */
final class RefusedConnections implements Closeable {
    static final String REASON = "The task tried to reach the network or a service of the site's, or"
            + " looked up a host's name. Tasks have no network, and what one computes after that error does not count."
            + " Ship what it needs with the job.";

    private static final Splitter WORDS = Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();

    /** They stay open, and so can be read even if the child ends right after its task. */
    private final List<RandomAccessFile> files = new ArrayList<>();

    private final boolean foundAtStart;
    private Map<String, String> before = Map.of();
    private Map<String, String> counters = Map.of();

    /** @param folder {@code /proc/PID/net} of a child that has started, and has run no code of the job's yet */
    RefusedConnections(Path folder) throws IOException {
        try {
            // A kernel without IPv6 has no such file. A child that has ended has neither, so this one comes first.
            if (Files.exists(folder.resolve("snmp6"))) {
                files.add(new RandomAccessFile(folder.resolve("snmp6").toFile(), "r"));
            }
            files.add(new RandomAccessFile(folder.resolve("snmp").toFile(), "r"));
            foundAtStart = foundSinceLastAsked();
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    /** Whether the host's own software uses the network, as it does to look a user up by NIS. No task is to blame then. */
    boolean foundAtStart() {
        return foundAtStart;
    }

    /**
     * Other hosts and the site's own ports have no route. Another closed port may be that of a service which is down. But a
     * task that reaches a server of its own may have tried it too early, or at another address first.
     */
    boolean foundSinceLastAsked() throws IOException {
        before = counters;
        counters = read();
        return rose("IpOutNoRoutes", "Ip6OutNoRoutes")
                || (rose("TcpAttemptFails") && !rose("TcpPassiveOpens"))
                || (rose("UdpNoPorts", "Udp6NoPorts") && !rose("UdpInDatagrams", "Udp6InDatagrams"));
    }

    /** Whether the same span of time has seen a call to a closed port. */
    boolean foundClosedPort() {
        return rose("TcpAttemptFails", "UdpNoPorts", "Udp6NoPorts");
    }

    private boolean rose(String... names) {
        return Stream.of(names)
                .anyMatch(name -> !counters.getOrDefault(name, "0").equals(before.getOrDefault(name, "0")));
    }

    private Map<String, String> read() throws IOException {
        Map<String, String> read = new HashMap<>();
        for (RandomAccessFile file : files) {
            List<String> above = List.of();
            for (String line : textOf(file).lines().toList()) {
                List<String> words = WORDS.splitToList(line);
                if (words.size() == 2) {
                    // As in "Ip6OutNoRoutes 1".
                    read.put(words.get(0), words.get(1));
                } else if (words.size() > 2
                        && words.size() == above.size()
                        && words.get(0).equals(above.get(0))) {
                    // A line of values below a line of names. Both start with the protocol, as in "Tcp:".
                    for (int index = 1; index < words.size(); index++) {
                        read.put(words.get(0).replace(":", "") + above.get(index), words.get(index));
                    }
                }
                above = words;
            }
        }
        return read;
    }

    private static String textOf(RandomAccessFile file) throws IOException {
        StringBuilder text = new StringBuilder();
        byte[] buffer = new byte[8192];
        file.seek(0);
        for (int count = file.read(buffer); count >= 0; count = file.read(buffer)) {
            text.append(new String(buffer, 0, count, ISO_8859_1));
        }
        return text.toString();
    }

    @Override
    public void close() {
        for (RandomAccessFile file : files) {
            try {
                file.close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
