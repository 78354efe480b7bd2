package io.quorate.protocol.register;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.evidence.Validity;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.RegisterMessage;
import io.quorate.protocol.wire.RegisterMessage.OpenInstance;
import io.quorate.protocol.wire.RegisterMessage.OpenInstances;
import io.quorate.protocol.wire.Signed;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A site that lost its disk doubts every name that a correct peer has open, and none that a liar made up. */
class RecoveryFenceTest {
    private static final int NAMES_PER_PAGE = 250;

    private final Network network = Network.caughtUp(4, 1);
    private final Node a = network.node("a");
    private final Node b = network.node("b");
    private final Node c = network.node("c");
    private final Node d = network.node("d");

    enum FalseProof {
        NONE,
        ITS_OWN_VOTE_TWICE,
        VOTES_ON_ANOTHER_NAME,
        A_VALUE_WITHOUT_EVIDENCE,
        A_VALUE_OF_ANOTHER_NAME,
        A_VALUE_THAT_NEEDS_A_DECISION_NOBODY_HAS
    }

    @ParameterizedTest
    @EnumSource
    void inventedNamesAreNotDoubtedAndOutlastACrash(FalseProof proof) {
        a.judge = value -> value.getJob().getOrderList().contains("later")
                ? new Validity.Needs("dataset/never")
                : a.judgeByLabel(value);
        List<String> names = List.of("dataset/next", "job/next", "outcome/next", "output-removal/next", "removal/next");
        wipeAWhileDReports(names.stream().map(name -> invent(name, proof)).toList());

        assertThat(a.register().doubtedNames()).isEmpty();
        b.crash();
        for (String name : names) {
            c.offer(name, "v");
            network.millisToDecide(name);
        }
    }

    @Test
    void thousandsOfInventedNamesLeaveNothingInTheJournal() {
        wipeAWhileDReports(IntStream.range(10_000, 26_000)
                .mapToObj(id -> invent(Names.JOB + id, FalseProof.NONE))
                .toList());

        assertThat(a.journal.keySet()).noneMatch(key -> key.contains(Names.JOB));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNameThatOneCorrectPeerOpenedOnAValueIsDoubted(boolean codeIsMissing) {
        if (codeIsMissing) {
            a.judge = value -> new Validity.Waiting("no code");
        }
        network.hold(packet -> packet.message().hasStanding());
        d.offer("job/real", "v");
        restartDAndWipeA();

        assertThat(a.register().describeDoubt("job/real").orElseThrow())
                .contains("abstains on job/real", "word from b, c, d");
        a.start();
        assertThat(a.register().doubtedNames()).containsExactly("job/real");
    }

    @Test
    void everyPageOfLargeValuesIsRead() {
        network.hold(packet -> packet.message().hasStanding());
        List<Integer> pageBytes = new ArrayList<>();
        network.tap =
                packet -> pageBytes.add(packet.message().getOpenInstances().getSerializedSize());
        IntStream.range(0, 8).forEach(id -> d.offer(Names.JOB + id, "v".repeat(700_000)));
        a.wipe();
        network.run(5_000);

        assertThat(a.register().doubtedNames()).hasSize(8);
        assertThat(pageBytes).allMatch(bytes -> bytes < 2 << 20);
    }

    @Test
    void aValueIsJudgedAgainOnceTheDecisionThatItNeedsHasArrived() {
        a.wipe();
        network.hold(packet -> packet.message().getSurvey().hasAnnouncement());
        network.run(2_000);
        // Between the two passes a job is bound, and d alone opens its outcome. Site a reads d's page first.
        network.hold(packet -> packet.to().equals(a) || packet.from().equals(a));
        d.offer("job/real", "v");
        network.run(5_000);
        network.takeHeld();
        network.hold(
                packet -> packet.message().hasStanding() || packet.message().hasFetched());
        d.offer("outcome/real", "v");
        network.run(2_000);
        assertThat(a.label("job/real")).isEmpty();
        network.hold(packet -> packet.message().hasStanding());
        network.run(5_000);

        assertThat(a.register().doubtedNames()).containsExactly("outcome/real");
    }

    @Test
    void aNameThatTwoPeersReportIsDoubtedThoughItsClientIsRevoked() {
        network.hold(packet -> packet.message().hasStanding());
        List.of(c, d).forEach(node -> node.offer("job/real", "v"));
        a.judge = value -> new Validity.Invalid("revoked");
        a.wipe();
        network.run(3_000);

        assertThat(a.register().doubtedNames()).containsExactly("job/real");
    }

    /**
     * With f = 2, a lost disk and a liar are within the limit. Site a precommits on the prevotes of a, b, c, d and the
     * liar g. The client is revoked before b, c or d has seen f+1 votes, so none of them has a proof, and d is slow.
     */
    @Test
    void aRevokedClientsNameIsDoubtedThoughAPeerThatHasItOpenIsSlow() {
        Network seven = Network.caughtUp(7, 2);
        Node loser = seven.node("a");
        String name = seven.nameProposedBy("a");
        seven.referee.forgetful.add("a");
        seven.hold(packet -> !packet.to().equals(loser)
                && !(packet.from().equals(loser)
                        && "bcdg".contains(packet.to().site)
                        && !packet.message().getStanding().hasPrecommit()));
        loser.offer(name, "v");
        seven.run(200);
        assertThat(seven.takeHeld())
                .anyMatch(packet -> packet.from().equals(loser)
                        && packet.message().getStanding().getPolkaCount() > 0);
        seven.nodes.forEach(node -> node.judge = value -> new Validity.Invalid("revoked", true));
        // The liar pretends that it has never heard of the name.
        Node liar = seven.node("g");
        liar.claimsToBeCaughtUp = true;
        liar.restartWith(Register.firstJournal(seven.federation, "g"));
        Predicate<Network.Packet> late = packet -> packet.message().hasStanding()
                || (packet.to().equals(liar) && packet.message().hasOpenInstances());
        seven.hold(late.or(packet -> packet.from().site.equals("d")));
        loser.wipe();
        seven.run(5_000);
        assertThat(loser.register().doubtedNames()).containsExactly(name);
        assertThat(loser.isCaughtUp()).isFalse();

        seven.hold(late);
        seven.run(5_000);
        assertThat(loser.register().doubtedNames()).containsExactly(name);
    }

    /** Site a precommits on the prevotes of a, b and the liar d. Site b has seen no vote but its own, and d denies the name. */
    @Test
    void aRevokedClientsValueAtOneCorrectPeerIsReasonForADoubt() {
        String name = network.nameProposedBy("b");
        network.referee.forgetful.addAll(List.of("a", "d"));
        network.hold(packet -> !packet.to().equals(a)
                && !(packet.from().equals(b) && packet.to().equals(d)));
        b.offer(name, "v");
        network.run(200);
        assertThat(network.takeHeld())
                .anyMatch(packet -> packet.from().equals(a)
                        && packet.message().getStanding().getPolkaCount() > 0);
        network.nodes.forEach(node -> node.judge = value -> new Validity.Invalid("revoked", true));
        network.delays = packet -> packet.message().hasStanding() ? List.of() : List.of(Network.ONE_WAY_MILLIS);
        wipeAWhileDReports(List.of());

        assertThat(a.register().doubtedNames()).containsExactly(name);
    }

    /** Site d has seen a's vote beside its own, and nobody else has seen either. Then the client is revoked. */
    @Test
    void aDoubtThatVotesProveEndsWhileAllPeersAreUpThoughNoClientAsksAgain() {
        String name = network.nameProposedBy("a");
        network.referee.forgetful.add("a");
        network.hold(packet -> packet.message().hasStanding()
                && !(packet.from().equals(a) && packet.to().equals(d)));
        a.offer(name, "v");
        network.run(200);
        network.nodes.forEach(node -> node.judge = value -> new Validity.Invalid("revoked"));
        network.takeHeld();
        network.hold(packet -> packet.message().hasStanding());
        restartDAndWipeA();
        assertThat(a.register().doubtedNames()).containsExactly(name);

        network.hold(packet -> false);
        network.run(60_000);
        assertThat(a.register().doubtedNames()).isEmpty();
    }

    /** The restart shows that d's proof is in its journal. */
    private void restartDAndWipeA() {
        d.start();
        network.run(1_000);
        a.wipe();
        network.run(3_000);
    }

    private OpenInstance invent(String name, FalseProof proof) {
        OpenInstance.Builder instance = OpenInstance.newBuilder();
        RegisterMessage.Standing.Builder standing =
                instance.getStandingBuilder().setName(name);
        switch (proof) {
            case NONE -> {}
            case ITS_OWN_VOTE_TWICE ->
                instance.addRoundProof(vote("d", name, 0)).addRoundProof(vote("d", name, 1));
            case VOTES_ON_ANOTHER_NAME ->
                instance.addRoundProof(vote("d", name, 0)).addRoundProof(vote("c", "job/old", 0));
            case A_VALUE_WITHOUT_EVIDENCE ->
                standing.setValue(Node.proposal(name, "bad").toByteString());
            case A_VALUE_OF_ANOTHER_NAME ->
                standing.setValue(Node.proposal("job/old", "v").toByteString());
            case A_VALUE_THAT_NEEDS_A_DECISION_NOBODY_HAS ->
                standing.setValue(Node.proposal(name, "later").toByteString());
        }
        return instance.build();
    }

    private Signed vote(String site, String name, int round) {
        return Vote.sign(network.signer(site), 0, Vote.Step.PREVOTE, name, round, Vote.NIL, 0)
                .signed();
    }

    /** Site d answers each of a's surveys with these instances, which are in order of name. */
    private void wipeAWhileDReports(List<OpenInstance> invented) {
        network.hold(packet -> packet.to().equals(d) && packet.message().hasSurvey());
        a.wipe();
        for (int step = 0; step < 600 && !a.isCaughtUp(); step++) {
            network.run(50);
            for (Network.Packet packet : network.takeHeld()) {
                RegisterMessage.Survey survey = packet.message().getSurvey();
                List<OpenInstance> page = invented.stream()
                        .filter(instance -> instance.getStanding().getName().compareTo(survey.getAfter()) > 0)
                        .limit(NAMES_PER_PAGE)
                        .toList();
                OpenInstances.Builder answer = OpenInstances.newBuilder()
                        .setNonce(survey.getNonce())
                        .setMemory(RegisterMessage.Memory.CAUGHT_UP)
                        .addAllInstances(page)
                        .setMore(page.size() == NAMES_PER_PAGE);
                network.deliver(new Network.Packet(
                        d,
                        a,
                        RegisterMessage.newBuilder().setOpenInstances(answer).build()));
            }
        }
        assertThat(a.isCaughtUp()).isTrue();
    }
}
