package io.quorate.protocol.register;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Archive;
import io.quorate.protocol.core.Outbox;
import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.RetiredKeys;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.protocol.wire.Decision;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Site a replaces its key while d is down, so that every quorum has a's signature in it. */
class KeyChangeTest {
    private final Network network = Network.caughtUp(4, 1);
    private final Node a = network.node("a");
    private final Node b = network.node("b");
    private final Node c = network.node("c");
    private final Node d = network.node("d");

    @BeforeEach
    void bindAName() {
        network.nodes.forEach(this::restart);
        network.run(1_000);
        d.crash();
        a.offer("dataset/old", "v");
        network.run(5_000);
    }

    @Test
    void sitesThatMissedOrLostADecisionLearnItAcrossTheChange() {
        replaceKey(b.decisions());
        c.journal.clear();
        network.nodes.forEach(this::restart);
        network.run(5_000);

        assertThat(network.nodes)
                .allMatch(Node::isCaughtUp)
                .allMatch(node -> node.label("dataset/old").isPresent());
        b.crash();
        a.offer("dataset/new", "w");
        network.run(10_000);
        assertThat(d.label("dataset/new")).contains("w");
    }

    @Test
    void aSiteWillNotStartOnAFileThatLeavesOutADecision() {
        replaceKey(List.of());
        assertThat(examine(b).toString()).contains("does not list the decision on dataset/old");
    }

    @Test
    void aSiteThatTookTheNewFileCanGoBackToTheFormer() {
        SignatureVerifier former = network.verifier;
        replaceKey(b.decisions());
        restart(b);
        b.crash();
        network.verifier = former;
        assertThat(examine(b)).isInstanceOf(KeyChange.Fit.class);
    }

    @Test
    void aSiteWillNotStartWhileAJobHasNotEnded() {
        a.offer("job/night", "v");
        network.run(5_000);
        replaceKey(b.decisions());
        assertThat(examine(b).toString()).contains("job night has not ended");
    }

    @Test
    void aSiteWillNotStartWithALockThatNobodyCouldCheck() {
        network.hold(packet -> packet.message().getStanding().hasPrecommit());
        a.offer(network.nameProposedBy("a"), "v");
        network.run(500);
        replaceKey(b.decisions());
        assertThat(List.of(a, b, c)).anyMatch(node -> examine(node).toString().contains("is still being decided"));
    }

    @Test
    void aNameThatWasOpenWithoutALockIsDecidedAfterTheChange() {
        c.crash();
        String name = network.nameProposedBy("a");
        a.offer(name, "v");
        network.run(5_000);
        replaceKey(b.decisions());
        List.of(a, b, c).forEach(this::restart);
        network.run(60_000);
        assertThat(c.label(name)).contains("v");
    }

    private void replaceKey(List<Decision> listed) {
        network.nodes.forEach(Node::crash);
        network.run(1_000);
        Federation before = network.federation;
        SortedMap<String, ByteString> keys = new TreeMap<>(before.siteKeys());
        ByteString former = keys.put("a", Network.keyOf("A"));
        RetiredKeys retired = new RetiredKeys(
                ImmutableListMultimap.of("a", former),
                listed.stream()
                        .map(decision -> Digests.sha256(decision.getProposal()))
                        .collect(ImmutableSet.toImmutableSet()));
        network.federation = new Federation(
                before.id(),
                1,
                ImmutableSortedMap.copyOfSorted(keys),
                before.clientKeys(),
                before.clientRoles(),
                retired);
        network.verifier = new SignatureVerifier(network.federation, network.verifier.scheme());
        network.referee = new Referee(network.verifier);
    }

    private KeyChange.Finding examine(Node node) {
        Recovered journal = new Recovered(node.journal);
        return KeyChange.examine(
                network.verifier, network.signer(node.site), journal, new Archive(journal, new Outbox()));
    }

    private void restart(Node node) {
        assertThat(examine(node)).isInstanceOfSatisfying(KeyChange.Fit.class, fit -> node.save(fit.changes()));
        node.start();
    }
}
