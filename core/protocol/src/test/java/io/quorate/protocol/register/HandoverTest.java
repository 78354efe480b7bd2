package io.quorate.protocol.register;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSet;
import com.google.protobuf.ByteString;
import io.quorate.protocol.evidence.Decisions;
import io.quorate.protocol.evidence.EpochEnd;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.EpochPlan;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.RegisterMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The interleavings that random faults seldom find. */
class HandoverTest {
    private static final String JOB = Names.JOB + "old";

    private static final String CONFIRMATION = Names.ofAttempt(1, 1);

    private final Network network = Network.caughtUp(4, 1);
    private final Node a = network.node("a");
    private final Node b = network.node("b");
    private final Node c = network.node("c");
    private final Node d = network.node("d");

    @BeforeEach
    void giveEachAStore() {
        network.nodes.forEach(node -> node.isAllSaved = true);
    }

    @Test
    void anAttemptWithoutAQuorumIsPutOffAndALaterOneEndsTheEpoch() {
        d.crash();
        a.isAllSaved = false;
        approve("+e");
        network.millisToDecide(Names.ofAttempt(1, 2));
        assertThat(a.register().value(Names.ofAttempt(1, 2)).filter(Proposal::hasPutOff))
                .isPresent();

        a.isAllSaved = true;
        assertThat(awaitEnd(a).decided()).hasSize(3);
    }

    @Test
    void aChangeThatCannotEndGivesWayToAnotherWithoutTheHelpOfASiteThatIsGone() {
        network.nodes.forEach(node -> node.isAllSaved = false);
        approve("+e");
        network.millisToDecide(CONFIRMATION);

        d.crash();
        approve("-d+f");
        network.run(60_000);
        network.nodes.forEach(node -> node.isAllSaved = true);

        assertThat(awaitEnd(a).follow(network.verifier).orElseThrow().sites()).containsExactly("a", "b", "c", "f");
    }

    @Test
    void fewerThanAQuorumCallNothingOffAndNeitherDoSitesThatHaveJustStarted() {
        network.nodes.forEach(node -> node.isAllSaved = false);
        approve("+e");
        network.millisToDecide(CONFIRMATION);

        network.nodes.forEach(Node::start);
        withdraw(a, b);
        network.run(60_000);
        assertThat(network.nodes).allMatch(node -> boundAt(node).isPresent());

        withdraw(c);
        network.run(5_000);
        assertThat(network.nodes).allMatch(node -> boundAt(node).isEmpty());
    }

    @Test
    void sitesThatHaveSignedAStatementBindNamesAgainOnceTheChangeIsCalledOff() {
        network.hold(packet -> packet.message().hasClosing());
        approve("+e");
        network.millisToDecide(CONFIRMATION);
        network.run(1_000);
        assertThat(a.register().site().freeze().isFrozen()).isTrue();

        withdraw(a, b, c);
        network.run(2_000);
        assertThat(a.register().site().freeze().isFrozen()).isFalse();
        bind(JOB);
        a.wipe();
        network.referee.forgetful.add("a");
        assertThat(network.runUntil(a::isCaughtUp, 5_000)).isTrue();
        assertThat(a.register().site().freeze().isFrozen()).isFalse();
    }

    /** It may have confirmed the plan, so a bank must not take its word that there is none. */
    @Test
    void aSiteThatMayHaveForgottenAnAnnouncementDoesNotDenyIt() {
        assertThat(a.register().planStanding().isKnown()).isTrue();
        network.referee.forgetful.add("a");
        network.hold(packet -> packet.message().hasStanding());
        approve("-d+e");
        network.run(1_000);

        a.wipe();
        network.run(30_000);

        assertThat(boundAt(a)).isEmpty();
        assertThat(a.register().planStanding().isKnown()).isFalse();
    }

    /** Its statement may be with a liar. Its peers do not even know that the plan is confirmed. */
    @Test
    void aSiteThatMayHaveSignedBeforeItLostItsDiskSupportsNoValue() {
        network.referee.liars.add("d");
        network.referee.forgetful.add("a");
        network.hold(packet -> packet.to() != a
                && packet.to().register().isDecided(Names.ofAttempt(1, 0))
                && (packet.message().getStanding().hasPrecommit()
                        || packet.message().hasFetched()));
        List<RegisterMessage> sent = new ArrayList<>();
        network.tap = packet -> {
            if (packet.from() == a) {
                sent.add(packet.message());
            }
        };
        approve("-d+e");
        assertThat(network.runUntil(() -> sent.stream().anyMatch(RegisterMessage::hasClosing), 5_000))
                .isTrue();

        network.takeHeld();
        network.hold(packet -> packet.message().getStanding().hasPrecommit()
                || (packet.to() == d
                        && !packet.message().hasSurvey()
                        && !packet.message().hasPoll()));
        a.crash();
        network.run(Network.ONE_WAY_MILLIS);
        d.claimsToBeCaughtUp = true;
        d.wipe();
        a.wipe();
        assertThat(network.runUntil(a.register()::mayVote, 5_000)).isTrue();
        assertThat(a.register().isDecided(CONFIRMATION)).isFalse();
        String name = network.nameProposedBy("a");
        sent.clear();
        a.offer(name, "new");

        assertThat(sent.stream()
                        .flatMap(message ->
                                Vote.open(
                                        network.verifier,
                                        Vote.Step.PREVOTE,
                                        message.getStanding().getPrevote())
                                        .stream())
                        .filter(vote -> vote.name().equals(name)))
                .isNotEmpty()
                .allMatch(Vote::isNil);
    }

    @Test
    void aSiteVotesInTheNextEpochOnlyOnceItHasEveryDecisionOfTheLast() {
        b.crash();
        bind(JOB);
        approve("+e");
        Federation next = awaitEnd(a).follow(network.verifier).orElseThrow();
        a.crash();
        c.crash();
        network.referee.liars.add("d");
        Node e = new Node(network, "e");
        network.nodes.add(e);
        network.silence = (node, peer) -> false;
        d.journal = Register.firstJournal(next, "d");
        enter(next, b, d, e);
        network.run(60_000);

        assertThat(List.of(b, e)).noneMatch(node -> node.register().mayVote());
        assertThat(b.register().catchUpStatus()).contains("it lacks 3 decision(s) of earlier epochs");
        enter(next, a);
        assertThat(network.runUntil(() -> b.isCaughtUp() && e.isCaughtUp(), 5_000))
                .isTrue();
        assertThat(e.label(JOB)).contains("first");
    }

    /** It may have voted in the next epoch, of which the sites that were left behind know nothing. */
    @Test
    void aSiteThatCaughtUpInAnEndedEpochCatchesUpAgainInTheNext() {
        approve("-d+e");
        Federation next = awaitEnd(a).follow(network.verifier).orElseThrow();
        network.referee.forgetful.add("a");
        a.wipe();
        assertThat(network.runUntil(a.register()::mayVote, 5_000)).isTrue();
        network.run(60_000);
        assertThat(a.isCaughtUp()).isFalse();

        enter(next, a, b);

        assertThat(a.register().isJournalLost()).isTrue();
        assertThat(b.register().isJournalLost()).isFalse();
    }

    @Test
    void theKeysOfAnEndedEpochProveOnlyWhatItBound() {
        bind(JOB);
        approve("+e");
        EpochEnd end = awaitEnd(a);
        SignatureVerifier now = network.verifierOf(end.follow(network.verifier).orElseThrow());

        assertThat(Decisions.open(now, a.register().decision(JOB).orElseThrow()))
                .isPresent();
        for (String name : List.of(JOB, Names.JOB + "new")) {
            Decision forged = signedByAllFounders(Node.proposal(name, "forged"));
            assertThat(Decisions.open(network.verifier, forged)).isPresent();
            assertThat(Decisions.open(now, forged)).isEmpty();
        }
    }

    @Test
    void anEndWithAnotherListOrOfAnotherEpochLeadsNowhere() {
        bind(JOB);
        approve("+e");
        EpochEnd end = awaitEnd(a);
        ImmutableSet<ByteString> longer = ImmutableSet.<ByteString>builder()
                .addAll(end.decided())
                .add(Digests.sha256(ByteString.EMPTY))
                .build();

        assertThat(new EpochEnd(end.handover(), longer).follow(network.verifier))
                .isEmpty();
        assertThat(new EpochEnd(a.register().decision(JOB).orElseThrow(), end.decided()).follow(network.verifier))
                .isEmpty();
        assertThat(end.follow(network.verifierOf(end.follow(network.verifier).orElseThrow())))
                .isEmpty();
    }

    private Decision signedByAllFounders(Proposal value) {
        ByteString bytes = value.toByteString();
        Decision.Builder decision = Decision.newBuilder().setProposal(bytes);
        network.federation
                .sites()
                .forEach(site -> decision.addPrecommits(Vote.sign(
                                network.signer(site),
                                0,
                                Vote.Step.PRECOMMIT,
                                value.getName(),
                                0,
                                Digests.sha256(bytes),
                                1)
                        .signed()));
        return decision.build();
    }

    private void bind(String name) {
        a.offer(name, "first");
        network.millisToDecide(name);
    }

    private void approve(String change) {
        EpochPlan plan = Plans.parse(change, 1, Network::keyOf).get(0);
        network.nodes.forEach(node -> node.step(register -> register.setWantedPlan(Optional.of(plan))));
    }

    private void withdraw(Node... nodes) {
        for (Node node : nodes) {
            node.step(register -> register.setWantedPlan(Optional.empty()));
        }
    }

    private static Optional<EpochPlan> boundAt(Node node) {
        return node.register().planStanding().bound();
    }

    private EpochEnd awaitEnd(Node node) {
        assertThat(network.runUntil(() -> node.register().epochEnd().isPresent(), 60_000))
                .isTrue();
        network.run(1_000);
        return node.register().epochEnd().orElseThrow();
    }

    private void enter(Federation epoch, Node... nodes) {
        for (Node node : nodes) {
            node.moveTo(epoch, new Referee(network.verifierOf(epoch)));
            node.start();
        }
    }
}
