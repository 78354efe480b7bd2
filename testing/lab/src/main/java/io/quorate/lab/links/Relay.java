package io.quorate.lab.links;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** All the links of one lab: TCP relays that delay, limit, count and cut. */
final class Relay implements AutoCloseable {
    // Stands for clients that are not behind the providers' narrow links.
    private static final long CLIENT_BITS_PER_SECOND = 10_000_000_000L;

    private static final int ACCEPT_BACKLOG = 1_024;

    private final Map<Direction, Wire> wires = new LinkedHashMap<>();
    private final Map<Direction, Gate> gates = new LinkedHashMap<>();
    private final List<ServerSocket> listeners = new ArrayList<>();
    private final ExecutorService threads = Executors.newCachedThreadPool();

    Relay(List<String> sites, long roundTripNanos, long bitsPerSecond, ByteCounts counts) {
        for (Direction direction : Direction.allAmong(sites)) {
            long rate = direction.isBetweenSites() ? bitsPerSecond : CLIENT_BITS_PER_SECOND;
            wires.put(direction, new Wire(roundTripNanos / 2, rate, bytes -> counts.add(direction, bytes)));
            gates.put(direction, new Gate());
        }
    }

    /** Carries whatever connects to the entrance to the destination. Returns the entrance as bound. */
    InetSocketAddress open(Direction direction, InetSocketAddress entrance, InetSocketAddress destination)
            throws IOException {
        ServerSocket listener = new ServerSocket();
        listeners.add(listener);
        listener.bind(entrance, ACCEPT_BACKLOG);
        threads.execute(() -> acceptAll(listener, direction, destination));
        return (InetSocketAddress) listener.getLocalSocketAddress();
    }

    void cut(Collection<Direction> directions) {
        directions.forEach(direction -> gates.get(direction).setCut(true));
    }

    void heal() {
        gates.values().forEach(gate -> gate.setCut(false));
    }

    List<Direction> cuts() {
        return gates.keySet().stream().filter(each -> gates.get(each).isCut()).toList();
    }

    @Override
    public void close() throws IOException {
        for (ServerSocket listener : listeners) {
            listener.close();
        }
        threads.shutdownNow();
    }

    private void acceptAll(ServerSocket listener, Direction direction, InetSocketAddress destination) {
        // A site only sends on the connections that it opens, and what comes back is acknowledgements.
        // They follow the sender's gate, or a cut of one direction would soon stall the other as well.
        Gate backwardGate = gates.get(direction.isBetweenSites() ? direction : direction.reversed());
        while (!listener.isClosed()) {
            try {
                Socket caller = listener.accept();
                Lane forward = new Lane(wires.get(direction), gates.get(direction));
                Lane backward = new Lane(wires.get(direction.reversed()), backwardGate);
                threads.execute(new Connection(caller, destination, forward, backward, threads));
            } catch (IOException e) {
                if (!listener.isClosed()) {
                    System.err.println("could not accept a connection " + direction + ": " + e);
                }
            }
        }
    }
}
