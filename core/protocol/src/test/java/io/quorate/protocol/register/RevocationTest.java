package io.quorate.protocol.register;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.evidence.Validity;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.wire.Committed;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.RegisterInstance;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client is revoked while its request is being decided. Sites tidy only while they are deciding nothing. */
class RevocationTest {
    private static final String REVOKED = "revoked";
    private static final long HOUR_MILLIS = 3_600_000;

    private final Network network = Network.caughtUp(4, 1);
    private final String name = network.nameProposedBy("a");

    @BeforeEach
    void start() {
        network.nodes.forEach(Node::start);
        network.run(1_000);
    }

    @ParameterizedTest
    @CsvSource({"1, true", "2, true", "1, false", "2, false"})
    void aRequestThatTooFewSitesHadTakenHoldsNothingUp(int sites, boolean restart) {
        List<Node> takers = network.nodes.subList(0, sites);
        network.nodes.subList(sites, 4).forEach(Node::crash);
        takers.forEach(node -> node.offer(name, REVOKED));
        network.run(5_000);
        assertThat(takers).allMatch(node -> node.register().isDeciding());

        revoke(restart);

        assertThat(network.nodes).allMatch(node -> node.label(name).isEmpty());
        assertThat(network.nodes).noneMatch(node -> node.register().isDeciding());
        network.nodes.forEach(node -> node.offer(name, "another client's"));
        network.run(300_000);
        assertThat(network.nodes)
                .allSatisfy(node -> assertThat(node.label(name)).contains("another client's"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aNameThatStaysOpenFallsQuiet(int sites) {
        leaveOpenAt(sites);
        long[] bytes = {0};
        network.tap = packet ->
                bytes[0] += packet.message().hasStanding() ? packet.message().getSerializedSize() : 0;
        network.run(HOUR_MILLIS);
        assertThat(bytes[0]).isBetween(1L, 120_000L);

        bytes[0] = 0;
        network.run(HOUR_MILLIS);
        assertThat(bytes[0]).isLessThan(30_000);
    }

    @Test
    @ExpectedToFail(
            value = "no vote says that a name has no polka anywhere, so its value is kept",
            withExceptions = AssertionError.class)
    void aRequestThatNoSiteCanDecideIsLetGo() {
        leaveOpenAt(2);
        network.run(600_000);

        assertThat(network.nodes)
                .allMatch(node -> node.register().undecidedValues().isEmpty());
    }

    /** A job offers its result only once, and a cancellation then takes that offer's place at every site. */
    @Test
    void aResultThatTheRequestDisplacedIsProposedAgain() {
        Proposal result = Proposal.newBuilder()
                .setName(name)
                .setCommitted(Committed.getDefaultInstance())
                .build();
        network.hold(packet -> true);
        network.nodes.forEach(node -> node.step(register -> register.offer(result, network.nowMillis)));
        network.nodes.forEach(node -> node.offer(name, REVOKED));
        revoke(false);
        network.takeHeld();
        network.node("a").crash();
        network.hold(packet -> false);

        network.millisToDecide(name);
        assertThat(network.node("b").register().value(name)).contains(result);
    }

    private void leaveOpenAt(int sites) {
        network.nodes.subList(sites, 4).forEach(Node::crash);
        network.nodes.subList(0, sites).forEach(node -> node.offer(name, REVOKED));
        network.run(5_000);
        revokeAndRestart();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRequestThatMayHaveBeenDecidedIsDecided(boolean restart) {
        network.node("d").crash();
        network.node("a").offer(name, REVOKED);
        for (int millis = 0; millis < 5_000 && !hasLocked(); millis++) {
            network.run(1);
        }
        assertThat(hasLocked()).isTrue();
        assertThat(network.nodes).allMatch(node -> node.label(name).isEmpty());

        revoke(restart);

        assertThat(network.nodes)
                .allSatisfy(node -> assertThat(node.label(name)).contains(REVOKED));
    }

    @Test
    void aRequestWhosePolkaOnlyAnAbsentSiteHasIsRememberedUntilItIsDecided() {
        network.node("d").crash();
        network.hold(
                packet -> !packet.from().site.equals("a") && !packet.to().site.equals("a"));
        network.node("a").offer(name, REVOKED);
        assertThat(network.runUntil(this::hasLocked, 5_000)).isTrue();
        network.takeHeld();
        network.hold(packet -> false);
        List<Node> others =
                network.nodes.stream().filter(node -> !hasLocked(node)).toList();
        assertThat(others).hasSize(3);

        // Twice, since the first start is the one that finds the request invalid.
        revokeAndRestart(others);
        revokeAndRestart(others);
        assertThat(others).noneMatch(node -> node.register().isDeciding());
        assertThat(List.of(network.node("b"), network.node("c")))
                .allSatisfy(node ->
                        assertThat(node.register().undecidedValues()).containsExactly(Node.proposal(name, REVOKED)));

        revokeAndRestart();
        assertThat(network.nodes)
                .allSatisfy(node -> assertThat(node.label(name)).contains(REVOKED));
    }

    private boolean hasLocked() {
        return network.nodes.stream().anyMatch(this::hasLocked);
    }

    private boolean hasLocked(Node node) {
        return new Recovered(node.journal)
                .read(InstanceJournal.KEYS + name + InstanceJournal.STATE, RegisterInstance.parser())
                .filter(state -> state.getLockCount() > 0)
                .isPresent();
    }

    private void revoke(boolean restart) {
        if (restart) {
            revokeAndRestart();
            return;
        }
        Federation former = network.federation;
        network.federation = new Federation(
                former.id(), former.faults(), former.siteKeys(), ImmutableSortedMap.of(REVOKED, ByteString.EMPTY));
        network.nodes.forEach(this::refuseTheRequest);
        network.nodes.stream().filter(node -> !node.isUp()).forEach(Node::start);
        network.run(120_000);
    }

    private void refuseTheRequest(Node node) {
        node.judge = value -> value.equals(Node.proposal(name, REVOKED))
                ? new Validity.Invalid("its client is revoked")
                : node.judgeByLabel(value);
    }

    private void revokeAndRestart() {
        revokeAndRestart(network.nodes);
    }

    private void revokeAndRestart(List<Node> starting) {
        network.nodes.forEach(Node::crash);
        network.run(1_000);
        for (Node node : starting) {
            refuseTheRequest(node);
            node.start();
        }
        network.run(120_000);
    }
}
