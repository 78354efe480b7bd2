package io.quorate.protocol.register;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.protocol.evidence.Validity;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.RegisterMessage;
import io.quorate.protocol.wire.RegisterMessage.Fetched;
import io.quorate.protocol.wire.RegisterMessage.Standing;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the register promises while disks are sound. Times are the simulated network's. */
class RegisterTest {
    private static final long DELAY = Network.ONE_WAY_MILLIS;
    private static final int LARGE_BYTES = 200_000;

    private final Network network = Network.caughtUp(4, 1);
    private final Node a = network.node("a");
    private final Node b = network.node("b");
    private final Node c = network.node("c");
    private final Node d = network.node("d");
    private final String name = network.nameProposedBy("a");
    private long bytesAmongCorrect;

    RegisterTest() {
        network.tap = packet -> {
            if (!network.referee.liars.contains(packet.from().site)
                    && !network.referee.liars.contains(packet.to().site)
                    && !packet.message().hasPoll()) {
                bytesAmongCorrect += packet.message().getSerializedSize();
            }
        };
    }

    @Test
    void aLoneSiteDecidesAtOnce() {
        Node alone = Network.caughtUp(1, 0).node("a");
        alone.offer("job/one", "v");
        assertThat(alone.told).containsExactly("job/one");
    }

    @ParameterizedTest
    @CsvSource({"4, 1", "7, 2"})
    void racingOffersEndWithOneWinnerAfterThreeDelays(int sites, int faults) {
        Network racing = Network.caughtUp(sites, faults);
        racing.nodes.forEach(node -> node.offer("job/race", node.site));
        assertThat(racing.millisToDecide("job/race")).isEqualTo(3 * DELAY);
        assertThat(racing.nodes.stream().map(node -> node.label("job/race")).distinct())
                .hasSize(1);
    }

    @Test
    void anOfferAtOneSiteTakesOneMoreDelay() {
        c.offer(name, "v");
        assertThat(network.millisToDecide(name)).isEqualTo(4 * DELAY);
    }

    @Test
    void aSilentProposerCostsOneDelay() {
        a.crash();
        network.nodes.forEach(node -> node.offer(name, node.site));
        assertThat(network.millisToDecide(name)).isEqualTo(4 * DELAY);
    }

    @Test
    void aProposerThatFallsSilentHalfwayCostsNoTimeout() {
        network.hold(packet -> packet.from().equals(a) && !packet.to().equals(b));
        network.nodes.forEach(node -> node.offer(name, node.site));
        network.run(100);
        a.crash();
        assertThat(network.millisToDecide(name)).isLessThanOrEqualTo(6 * DELAY);
    }

    @Test
    void aMuteProposerCostsOneTimeout() {
        a.crash();
        network.silence = (node, peer) -> false;
        network.nodes.forEach(node -> node.offer(name, node.site));
        assertThat(network.millisToDecide(name)).isBetween(1_000L, 1_000 + 6 * DELAY);
    }

    @Test
    void aBareQuorumOfSlowSitesDecidesInItsFirstRound() {
        long slowMillis = 3_000;
        d.crash();
        network.delays = packet -> List.of(slowMillis);
        network.nodes.forEach(node -> node.offer(name, node.site));
        assertThat(network.millisToDecide(name)).isEqualTo(3 * slowMillis);
    }

    @Test
    void aLargeValueCrossesEachOfTheProposersLinksOnce() {
        network.nodes.forEach(node -> node.offer(name, node.site.repeat(LARGE_BYTES)));
        network.run(10_000);
        assertThat(d.label(name)).contains("a".repeat(LARGE_BYTES));
        assertThat(bytesAmongCorrect).isBetween(3L * LARGE_BYTES, 3L * LARGE_BYTES + 16_000);
    }

    @Test
    void aLargeOfferAtOneSiteIsDecidedThoughTheProposerIsDark() {
        a.crash();
        d.offer(name, "v".repeat(LARGE_BYTES));
        assertThat(network.millisToDecide(name)).isLessThanOrEqualTo(7 * DELAY);
    }

    @Test
    void aValueIsSupportedOnlyOnceItCanBeJudged() {
        Stream.of(b, c, d).forEach(node -> node.judge = proposal -> new Validity.Waiting("no code"));
        a.offer(name, "v");
        network.run(20_000);
        assertThat(network.referee.isDecidable(name)).isFalse();

        Stream.of(b, c).forEach(node -> node.judge = node::judgeByLabel);
        network.millisToDecide(name);
        assertThat(d.label(name)).contains("v");
    }

    @Test
    void aLockedValueIsDecidedThoughItsEvidenceHasLapsed() {
        network.hold(packet -> packet.message().getStanding().hasPrecommit());
        a.offer(name, "v");
        network.run(200);
        network.takeHeld();
        network.hold(packet -> false);
        for (Node node : network.nodes) {
            node.judge = proposal -> new Validity.Invalid("its dataset was removed");
            node.start();
        }
        network.millisToDecide(name);
        assertThat(b.label(name)).contains("v");
    }

    @Test
    void tenStalledMinutesCostNextToNothingAndTheRepairIsNoticedAtOnce() {
        c.crash();
        d.crash();
        a.offer(name, "v");
        network.run(600_000);
        assertThat(bytesAmongCorrect).isLessThan(40_000);

        c.start();
        assertThat(network.millisToDecide(name)).isLessThan(1_000);
    }

    @Test
    void roundsThatCannotSucceedSlowDown() {
        Stream.of(c, d).forEach(node -> node.judge = proposal -> new Validity.Waiting("no code"));
        a.offer(name, "v");
        network.run(600_000);
        long firstTenMinutes = bytesAmongCorrect;
        network.run(600_000);

        assertThat(firstTenMinutes).isLessThan(256_000);
        assertThat(bytesAmongCorrect - firstTenMinutes).isLessThan(128_000);
    }

    @Test
    void aSiteThatWasCutOffLearnsThousandsOfDecisionsThoughOnePeerLies() {
        network.delays = packet -> packet.from().equals(d) || packet.to().equals(d) ? List.of() : List.of(DELAY);
        network.silence = (node, peer) -> peer.equals("d");
        for (int job = 0; job < 2_500; job++) {
            String each = Names.JOB + job;
            Stream.of(a, b, c).forEach(node -> node.offer(each, "v"));
            network.run(5);
        }
        network.run(5_000);
        assertThat(d.told).isEmpty();

        // Site a lists every name and hands over nothing.
        network.delays =
                packet -> packet.from().equals(a) && packet.message().hasFetched() ? List.of() : List.of(DELAY);
        network.run(5_000);
        assertThat(d.told).hasSize(2_500);
    }

    @Test
    void aSiteThatDecidesAloneStrandsNobody() {
        network.hold(packet ->
                packet.message().getStanding().hasPrecommit() && !packet.to().equals(a));
        a.offer(name, "v");
        assertThat(network.millisToDecide(name)).isLessThan(600);
    }

    @Test
    void aLiarOpensNoInstanceMovesNoRoundAndCausesNoTraffic() {
        network.referee.liars.add("d");
        d.crash();
        SortedMap<String, ByteString> before = new TreeMap<>(b.journal);
        Set<String> remembered = new HashSet<>();
        for (int junk = 0; junk < 2_000; junk++) {
            lieToAll("job/junk" + junk, junk, "x");
        }
        network.run(1_000);
        b.judge = proposal -> {
            remembered.add(proposal.getName());
            return new Validity.Waiting("no code");
        };
        network.run(60_000);
        assertThat(bytesAmongCorrect).isZero();
        assertThat(b.journal.keySet())
                .filteredOn(key -> !before.containsKey(key))
                .containsExactly("register/mark/d");
        assertThat(remembered).hasSizeBetween(1, 128);

        lieToAll(name, 1_000_000, "bad");
        Stream.of(a, b, c).forEach(node -> node.offer(name, "v"));
        assertThat(network.millisToDecide(name)).isEqualTo(3 * DELAY);
    }

    @Test
    void aLiarCannotFillMemoryWithValuesThatCannotBeJudged() {
        network.referee.liars.add("d");
        d.crash();
        for (int junk = 0; junk < 30; junk++) {
            lieToAll("job/junk" + junk, 0, "x".repeat(1_000_000));
        }
        network.run(100);
        Set<String> remembered = new HashSet<>();
        b.judge = proposal -> {
            remembered.add(proposal.getName());
            return new Validity.Waiting("no code");
        };
        network.run(1_000);
        assertThat(remembered).hasSize(16);
    }

    @Test
    void aDecisionWithTooFewSignaturesIsNotBelieved() {
        ByteString value = Node.proposal(name, "v").toByteString();
        Decision.Builder forged = Decision.newBuilder().setProposal(value);
        Stream.of("c", "d", "d")
                .forEach(site -> forged.addPrecommits(
                        Vote.sign(network.signer(site), 0, Vote.Step.PRECOMMIT, name, 0, Digests.sha256(value), 1)
                                .signed()));
        network.send(
                d,
                "a",
                RegisterMessage.newBuilder()
                        .setFetched(Fetched.newBuilder().addDecisions(forged))
                        .build());
        network.run(1_000);
        assertThat(a.register().decision(name)).isEmpty();
    }

    /** Sends a prevote of d's, with a value whose evidence never comes. */
    private void lieToAll(String subject, int round, String label) {
        ByteString value = Node.proposal(subject, label).toByteString();
        Vote vote = Vote.sign(network.signer("d"), 0, Vote.Step.PREVOTE, subject, round, Digests.sha256(value), 1);
        RegisterMessage message = RegisterMessage.newBuilder()
                .setStanding(Standing.newBuilder()
                        .setName(subject)
                        .setPrevote(vote.signed())
                        .setValue(value))
                .build();
        for (Node node : List.of(a, b, c)) {
            node.judge = proposal ->
                    proposal.getName().contains("junk") ? new Validity.Waiting("no code") : node.judgeByLabel(proposal);
            network.send(d, node.site, message);
        }
    }
}
