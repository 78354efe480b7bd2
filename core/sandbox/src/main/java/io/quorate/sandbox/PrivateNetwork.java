package io.quorate.sandbox;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.quorate.sandbox.keeper.Encounter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * A child's network: loopback, on which the ports of the machine's own services have no route. A call to one of those is
 * thus counted like one to another host, by {@link RefusedConnections}.
 *
 * @param services the ports on which the machine listens
 */
record PrivateNetwork(List<Integer> services) {
    /** By each table of sockets, the state of one that waits for callers. */
    private static final List<String> LISTENING = List.of("tcp 0A", "tcp6 0A", "udp 07", "udp6 07");

    /** From here on Linux hands ports out at random. */
    private static final int FIRST_RANDOM_PORT = 32_768;

    static PrivateNetwork besideThisHost() throws IOException {
        Set<Integer> ports = new TreeSet<>();
        for (String kind : LISTENING) {
            String[] tableAndState = kind.split(" ", -1);
            Path table = Path.of("/proc/net", tableAndState[0]);
            for (String line : Files.exists(table) ? Files.readAllLines(table) : List.<String>of()) {
                // As in "0: 0100007F:1538 00000000:0000 0A ...".
                List<String> words =
                        Splitter.on(CharMatcher.anyOf(" :")).omitEmptyStrings().splitToList(line);
                if (words.get(5).equals(tableAndState[1])) {
                    ports.add(Integer.parseInt(words.get(2), 16));
                }
            }
        }
        return new PrivateNetwork(List.copyOf(ports));
    }

    /** Whether the child has called a port on which the machine has begun to listen since. */
    boolean missesAServiceThatHasStarted(List<Encounter> met) throws IOException {
        return besideThisHost().services().stream()
                .filter(port -> !services.contains(port))
                .anyMatch(port -> met.contains(new Encounter(Encounter.Kind.PORT, port.toString())));
    }

    /** The keeper binds these in the child's network, so that no socket of the child's gets one by chance. */
    List<Integer> servicesAtRandomPorts() {
        return services.stream().filter(port -> port >= FIRST_RANDOM_PORT).toList();
    }

    /** For the outer layer. With no address but the usual ones, the C library gives some lookups up without a packet. */
    String script() {
        return batch("-4", "127.0.0.2/8")
                + (Files.exists(Path.of("/proc/net/if_inet6")) ? batch("-6", "fd00::2/128") : "");
    }

    private String batch(String family, String address) {
        List<String> commands = new ArrayList<>(List.of("link set lo up", "address add " + address + " dev lo"));
        commands.addAll(List.of("rule add pref 2 lookup local", "rule del pref 0"));
        // Linux takes neither end of the range in a rule.
        services.stream()
                .filter(port -> port > 0 && port < 65_535)
                .forEach(port -> commands.add("rule add pref 1 dport " + port + " unreachable"));
        return ShellQuoting.line(
                "printf '%s\\n'", commands, " | PATH=$PATH:/usr/sbin:/sbin ip " + family + " -batch -");
    }
}
