package io.quorate.coordinator.peers;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.quorate.protocol.wire.PeerMessage;
import java.util.Locale;

/** Counts messages and their bytes, before framing and TLS, by peer, kind and fate. */
record PeerTraffic(MeterRegistry metrics) {
    void sent(String peer, PeerMessage.KindCase kind, int bytes) {
        count("quorate.peer.sent", peer, kind, bytes);
    }

    void received(String peer, PeerMessage.KindCase kind, int bytes) {
        count("quorate.peer.received", peer, kind, bytes);
    }

    void dropped(String peer, PeerMessage.KindCase kind, int bytes) {
        count("quorate.peer.dropped", peer, kind, bytes);
    }

    void refused(String peer) {
        counter("quorate.peer.refused.messages", "Malformed or oversized", Tags.of("peer", peer))
                .increment();
    }

    void dialled(String peer) {
        counter("quorate.peer.dials", "Attempts to connect", Tags.of("peer", peer))
                .increment();
    }

    private void count(String name, String peer, PeerMessage.KindCase kind, int bytes) {
        Tags tags = Tags.of("peer", peer, "kind", kind.name().toLowerCase(Locale.ROOT));
        counter(name + ".messages", "Messages, by peer and kind", tags).increment();
        counter(name + ".bytes", "Their size, before framing and TLS", tags).increment(bytes);
    }

    private Counter counter(String name, String help, Tags tags) {
        return Counter.builder(name).description(help).tags(tags).register(metrics);
    }
}
