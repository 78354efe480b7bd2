package io.quorate.protocol.register;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.SignatureScheme;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.protocol.model.Signer;
import io.quorate.protocol.wire.RegisterMessage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Nodes, links and a clock, all driven by one seed. By default nothing goes wrong. */
final class Network {
    static final long ONE_WAY_MILLIS = 40;
    private static final long TICK_MILLIS = 50;

    record Packet(Node from, Node to, RegisterMessage message, int epoch) {
        Packet(Node from, Node to, RegisterMessage message) {
            this(from, to, message, from.epoch());
        }
    }

    private record Flight(long arrivalMillis, long order, Packet packet) {}

    /** Unforgeable enough for nodes that never try, and a hundred times as fast as Ed25519. */
    private static final class KeyedHash implements SignatureScheme {
        @Override
        public ByteString sign(ByteString key, ByteString message) {
            return message.concat(key);
        }

        @Override
        public boolean verify(ByteString key, ByteString message, ByteString signature) {
            return sign(key, message).equals(signature);
        }
    }

    Federation federation;
    SignatureVerifier verifier;
    final Random random;
    final List<Node> nodes = new ArrayList<>();
    Referee referee;
    long nowMillis;
    double crashBeforeSync;
    BiPredicate<Node, String> silence = (node, peer) -> !node(peer).isUp();
    /** The delay of each copy of a packet that arrives: none for a loss, two for a repeat. */
    Function<Packet, List<Long>> delays = packet -> List.of(ONE_WAY_MILLIS);

    Consumer<Packet> tap = packet -> {};

    private final PriorityQueue<Flight> flights =
            new PriorityQueue<>(Comparator.comparingLong(Flight::arrivalMillis).thenComparingLong(Flight::order));
    private final List<Packet> held = new ArrayList<>();
    private Predicate<Packet> holding = packet -> false;
    private long sent;
    private long tickMillis;

    Network(int sites, int faults, long seed) {
        SortedMap<String, ByteString> keys = new TreeMap<>();
        IntStream.range(0, sites)
                .mapToObj(index -> Character.toString('a' + index))
                .forEach(site -> keys.put(site, keyOf(site)));
        federation = new Federation(
                ByteString.copyFromUtf8("test"), faults, ImmutableSortedMap.copyOf(keys), ImmutableSortedMap.of());
        verifier = new SignatureVerifier(() -> federation, new KeyedHash(), false);
        random = new Random(seed);
        referee = new Referee(verifier);
        federation.sites().forEach(site -> nodes.add(new Node(this, site)));
        nodes.forEach(Node::start);
    }

    static Network caughtUp(int sites, int faults) {
        Network network = new Network(sites, faults, 0);
        network.run(1_000);
        assertThat(network.nodes).allMatch(Node::isCaughtUp);
        return network;
    }

    /** As long as a real one. */
    static ByteString keyOf(String site) {
        return ByteString.copyFromUtf8(Strings.padEnd(site, Digests.BYTES, '\0'));
    }

    SignatureVerifier verifierOf(Federation epoch) {
        return new SignatureVerifier(epoch, verifier.scheme());
    }

    Node node(String site) {
        return nodes.get(federation.sites().indexOf(site));
    }

    Signer signer(String site) {
        return verifier.signer(site, federation.siteKeys().getOrDefault(site, keyOf(site)));
    }

    /** A job's name whose rounds are proposed by that site, then by the next, and so on. */
    String nameProposedBy(String site) {
        return IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> Names.JOB + index)
                .filter(name -> federation
                        .sites()
                        .get(Consensus.firstProposer(federation, name))
                        .equals(site))
                .findFirst()
                .orElseThrow();
    }

    void send(Node from, String to, RegisterMessage message) {
        from.referee().see(from.site, message);
        for (Node node : nodes) {
            if (node.site.equals(to)) {
                Packet packet = new Packet(from, node, message);
                tap.accept(packet);
                launch(packet);
            }
        }
    }

    /** Keeps back the packets that match from now on, and lets go those kept so far that do not. */
    void hold(Predicate<Packet> which) {
        holding = which;
        List<Packet> kept = List.copyOf(held);
        held.clear();
        kept.forEach(this::launch);
    }

    /** Takes the packets that are kept back out of the network, to be delivered by hand. */
    List<Packet> takeHeld() {
        List<Packet> kept = List.copyOf(held);
        held.clear();
        return kept;
    }

    /** A site drops what comes from another epoch. */
    void deliver(Packet packet) {
        if (packet.epoch() == packet.to().epoch()) {
            packet.to().step(register -> register.onMessage(packet.from().site, packet.message(), nowMillis));
        }
    }

    void run(long millis) {
        runUntil(() -> false, millis);
    }

    /** Whether the condition came true in time. */
    boolean runUntil(Supplier<Boolean> condition, long millis) {
        long endMillis = nowMillis + millis;
        while (!condition.get()) {
            boolean isPacketNext = !flights.isEmpty() && flights.peek().arrivalMillis() < tickMillis;
            long nextMillis = isPacketNext ? flights.peek().arrivalMillis() : tickMillis;
            if (nextMillis > endMillis) {
                nowMillis = endMillis;
                return false;
            }
            nowMillis = nextMillis;
            if (isPacketNext) {
                deliver(flights.remove().packet());
            } else {
                tickMillis += TICK_MILLIS;
                nodes.forEach(node -> node.step(register -> register.tick(nowMillis)));
            }
        }
        return true;
    }

    /** How long it takes until every running node has decided the name. */
    long millisToDecide(String name) {
        long startMillis = nowMillis;
        assertThat(runUntil(
                        () -> nodes.stream()
                                .filter(Node::isUp)
                                .allMatch(node -> node.register().decision(name).isPresent()),
                        600_000))
                .as("%s is decided", name)
                .isTrue();
        return nowMillis - startMillis;
    }

    private void launch(Packet packet) {
        if (holding.test(packet)) {
            held.add(packet);
        } else {
            delays.apply(packet).forEach(delay -> flights.add(new Flight(nowMillis + delay, sent++, packet)));
        }
    }
}
