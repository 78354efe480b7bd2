package io.quorate.protocol.simulation;

import io.quorate.protocol.site.Event;
import io.quorate.protocol.wire.PeerMessage;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/** The links between nodes. Like TLS, it tells the receiver truly whose key the sender holds. */
final class Network {
    static final int ONE_WAY_MILLIS = 40;

    private static final int MOST_NODES = 16;

    /**
     * What all links do to messages. Any jitter reorders them.
     *
     * @param stragglers the share of messages that take up to {@code stragglerMillis}
     */
    record Weather(double loss, double duplication, int jitterMillis, double stragglers, int stragglerMillis) {
        static final Weather CALM = new Weather(0, 0, 0, 0, 0);
    }

    private final World world;
    private final BitSet blocked = new BitSet();
    private final BitSet cutOff = new BitSet();

    Weather weather = Weather.CALM;
    /** Loses this share of one kind of message. Heartbeats get through, so no site takes a shortcut round the silent. */
    final Map<PeerMessage.KindCase, Double> lossByKind = new EnumMap<>(PeerMessage.KindCase.class);

    /** Loses every message that it holds for, given its sender. */
    BiPredicate<Node, PeerMessage> drops = (from, message) -> false;

    Network(World world) {
        this.world = world;
    }

    void send(Node from, String site, PeerMessage sent) {
        // What a liar has made up would be dropped unread.
        PeerMessage message = from.isByzantine() && from.epoch > 0
                ? sent.toBuilder().setEpoch(from.epoch).build()
                : sent;
        for (Node to : world.nodesOf(site)) {
            Dice dice = world.dice();
            if (!isOpen(from, to)
                    || drops.test(from, message)
                    || dice.chance(weather.loss())
                    || dice.chance(lossByKind.getOrDefault(message.getKindCase(), 0.0))) {
                world.timeline().note(from.toString(), () -> "-x " + to + " " + world.describe(message));
                continue;
            }
            carry(from, to, message);
            if (dice.chance(weather.duplication())) {
                carry(from, to, message);
            }
        }
    }

    /** Drops what {@code from} sends to {@code to}. */
    void block(Node from, Node to) {
        blocked.set(from.index() * MOST_NODES + to.index());
    }

    void separate(List<Node> side) {
        for (Node inside : side) {
            for (Node outside : world.nodes()) {
                if (!side.contains(outside)) {
                    block(inside, outside);
                    block(outside, inside);
                }
            }
        }
    }

    void unblockAll() {
        blocked.clear();
    }

    /** Silently, both ways, and from clients too. */
    void cut(Node node) {
        cutOff.set(node.index());
    }

    void reconnect(Node node) {
        cutOff.clear(node.index());
    }

    boolean isCut(Node node) {
        return cutOff.get(node.index());
    }

    private boolean isOpen(Node from, Node to) {
        return !isCut(from) && !isCut(to) && !blocked.get(from.index() * MOST_NODES + to.index());
    }

    private void carry(Node from, Node to, PeerMessage message) {
        Dice dice = world.dice();
        int extraMillis = dice.chance(weather.stragglers()) ? weather.stragglerMillis() : weather.jitterMillis();
        int millis = ONE_WAY_MILLIS + (extraMillis == 0 ? 0 : dice.between(0, extraMillis));
        world.timeline().note(from.toString(), () -> "-> " + to + " +" + millis + " " + world.describe(message));
        world.timeline().after(millis, () -> to.fromPeer(new Event.FromPeer(from.site(), message)));
    }
}
