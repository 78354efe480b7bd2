package io.quorate.coordinator.peers;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.quorate.protocol.wire.PeerMessage;
import java.util.Locale;

/** Counts messages and their bytes, before framing and TLS, by peer, kind and fate. */
record PeerTraffic(MeterRegistry metrics) {
    void sent(String peer, PeerMessage message) {
        count("quorate.peer.sent", peer, message);
    }

    void received(String peer, PeerMessage message) {
        count("quorate.peer.received", peer, message);
    }

    void dropped(String peer, PeerMessage message) {
        count("quorate.peer.dropped", peer, message);
    }

    void refused(String peer) {
        metrics.counter("quorate.peer.refused.messages", "peer", peer).increment();
    }

    void dialled(String peer) {
        metrics.counter("quorate.peer.dials", "peer", peer).increment();
    }

    private void count(String name, String peer, PeerMessage message) {
        Tags tags = Tags.of("peer", peer, "kind", message.getKindCase().name().toLowerCase(Locale.ROOT));
        metrics.counter(name + ".messages", tags).increment();
        metrics.counter(name + ".bytes", tags).increment(message.getSerializedSize());
    }
}
