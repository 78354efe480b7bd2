package io.quorate.protocol.register;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.wire.RegisterMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** With seven sites, one that has lost its disk catches up without one peer, which then does not know of its new era. */
class SevenSitesTest {
    private final Network network = Network.caughtUp(7, 2);
    private final String name = network.nameProposedBy("f");
    private final List<Network.Packet> late = new ArrayList<>();

    /** Sites f and g lie. The referee fails the test as soon as they could complete decisions for two values. */
    @Test
    void aPeerThatMissedANewEraDoesNotPrecommitOnTheVoidVote() {
        network.referee.liars.addAll(List.of("f", "g"));
        network.referee.forgetful.addAll(List.of("a", "c"));
        network.hold(packet -> packet.message().hasStanding());
        proposeTo("a");
        wipeWithoutHearing("a", "c");
        proposeTo("b");
        proposeTo("c");
        deliver("ab", "c");
        wipeWithoutHearing("c", "b");
        proposeTo("d");
        proposeTo("e");
        deliver("bde", "bd");

        network.takeHeld();
        network.hold(packet -> "bd".contains(packet.from().site));
        List.of("a", "c", "e", "f", "g").forEach(site -> network.node(site).offer(name, "w"));
        network.run(60_000);
        assertThat(network.node("a").label(name)).contains("w");
        network.hold(packet -> false);
        network.millisToDecide(name);
        assertThat(network.nodes)
                .allSatisfy(node -> assertThat(node.label(name)).contains("w"));
    }

    /** Both liars show this site alone a prevote for v. */
    private void proposeTo(String site) {
        ByteString value = Node.proposal(name, "v").toByteString();
        for (String liar : List.of("f", "g")) {
            RegisterMessage.Builder message = RegisterMessage.newBuilder();
            message.getStandingBuilder()
                    .setName(name)
                    .setValue(value)
                    .setPrevote(Vote.sign(network.signer(liar), 0, Vote.Step.PREVOTE, name, 0, Digests.sha256(value), 0)
                            .signed());
            network.deliver(new Network.Packet(network.node(liar), network.node(site), message.build()));
        }
    }

    private void wipeWithoutHearing(String site, String peer) {
        late.addAll(network.takeHeld());
        network.hold(packet -> packet.message().hasStanding()
                || (packet.from().site.equals(site) && packet.to().site.equals(peer)));
        network.node(site).wipe();
        assertThat(network.runUntil(network.node(site)::isCaughtUp, 5_000)).isTrue();
        network.takeHeld();
        network.hold(packet -> packet.message().hasStanding());
    }

    private void deliver(String senders, String receivers) {
        late.addAll(network.takeHeld());
        late.stream()
                .filter(packet -> senders.contains(packet.from().site) && receivers.contains(packet.to().site))
                .forEach(network::deliver);
    }
}
