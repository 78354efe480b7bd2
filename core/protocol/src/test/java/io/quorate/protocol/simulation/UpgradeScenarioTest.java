package io.quorate.protocol.simulation;

import static io.quorate.protocol.simulation.Releases.NEW;
import static io.quorate.protocol.simulation.Releases.NEWER;
import static io.quorate.protocol.simulation.Releases.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Levels;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.site.Event;
import io.quorate.protocol.site.SiteCore;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.LevelApproval;
import io.quorate.protocol.wire.LevelChange;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.PeerView;
import io.quorate.protocol.wire.Precommit;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.RegisterMessage;
import io.quorate.protocol.wire.Signed;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Sites of different releases side by side. */
class UpgradeScenarioTest {
    private static final long MINUTE_MILLIS = 60_000;

    private final Scenario scenario = new Scenario(OLD);
    private final World world = scenario.world;

    @Test
    void sitesMoveInTurnWhileJobsAreOpenAndEachJobKeepsItsComputeVersion() {
        List<FakeJob> jobs = new ArrayList<>();
        for (String site : List.of("a", "b", "c", "d")) {
            FakeJob job = scenario.submit(scenario.job("before-" + site).taking(4_000));
            jobs.add(job);
            scenario.await(() -> world.oracle().boundJob(job.id()) != null);
            assertThat(levels()).containsOnly(9);
            move(NEW, site);
        }
        awaitLevel(10, "a", "b", "c", "d");
        assertThat(scenario.hasEnded(jobs.get(3))).isFalse();
        FakeJob after = scenario.job("after").withoutReuse();
        scenario.run(after);

        jobs.forEach(scenario::awaitCommit);
        assertThat(jobs).map(this::computeVersionOf).containsOnly(9);
        assertThat(computeVersionOf(after)).isEqualTo(10);
    }

    @Test
    void aSiteThatWasOnlyAwayToMoveIsTrustedAsBeforeOnceAllHaveMoved() {
        scenario.strikeOnce("c", 0, Machine.Defect.FLIPS_BITS);
        scenario.run(scenario.unplacedJob("wrong").preferring(List.of("c", "b")));
        FakeJob open = scenario.submit(scenario.job("open").taking(4_000));
        scenario.awaitAttempts("a", 1);
        scenario.site("a").crash();
        scenario.awaitCommit(open);
        assertThat(scenario.distrustedBy("b")).containsExactly("a", "c");

        move(NEW, "b", "c", "d");
        Releases.install(scenario.site("a"), NEW);
        scenario.site("a").start();
        awaitLevel(10, "a", "b", "c", "d");
        scenario.pass(1_000);

        assertThat(scenario.distrustedBy("b")).containsExactly("c");
    }

    @Test
    void untilAllHaveMovedAnySiteMayGoBack() {
        move(NEW, "a", "b", "c");
        scenario.run(scenario.job("mixed"));
        scenario.pass(MINUTE_MILLIS);

        assertThat(world.nodes()).allMatch(Releases::mayGoBack);
        assertThat(scenario.site("a").core().view().getPeersList())
                .map(PeerView::getNewestLevel)
                .containsExactly(10, 10, 9);
        move(OLD, "a", "b", "c");
        scenario.run(scenario.job("back"));
        assertThat(levels()).containsOnly(9);
    }

    @Test
    void aRequestOfTheNewLevelIsRefusedUntilThatIsInForce() {
        move(NEW, "a", "b", "c");
        FakeJob job = scenario.job("early").withoutReuse();
        Node a = scenario.site("a");

        assertThat(a.core().offer(world.client().binding(job).build(), a.nowMillis()))
                .isInstanceOfSatisfying(
                        SiteCore.Refused.class,
                        refusal -> assertThat(refusal.reason()).contains("needs a higher level of the wire than 9"));
        move(NEW, "d");
        awaitLevel(10, "a");
        scenario.run(job);
    }

    @Test
    void aQuorumOfOperatorsNeedsNoFourthSiteWhichThenDoesNothingUntilItIsUpgraded() {
        approveAt("a", "b");
        move(NEW, "c");
        scenario.pass(MINUTE_MILLIS);
        assertThat(levels()).containsOnly(9);

        approveAt("c");
        awaitLevel(10, "a", "b", "c", "d");
        scenario.pass(MINUTE_MILLIS);
        FakeJob job = scenario.unplacedJob("without-d").preferring(List.of("d", "a"));
        scenario.run(job);

        SiteCore behind = scenario.site("d").core();
        assertThat(behind.isCaughtUp()).isFalse();
        assertThat(behind.registerTrouble().orElseThrow()).contains("it is behind: level 10");
        assertThat(behind.decision(Names.JOB + job.id())).isEmpty();
        assertThat(scenario.attempts("d")).isEmpty();
        move(NEW, "d");
        assertThat(scenario.site("d").core().decision(Names.OUTCOME + job.id())).isPresent();
    }

    @Test
    void aLiarCanPutNoLevelInForce() {
        move(NEW, "a", "b", "d");
        Signed approval =
                world.keys().sign("d", LevelApproval.newBuilder().setLevel(10).build());
        Proposal change = Proposal.newBuilder()
                .setName(Names.LEVEL + 10)
                .setLevel(LevelChange.newBuilder().addAllApprovals(List.of(approval, approval, approval)))
                .build();
        Signed precommit = world.keys()
                .sign(
                        "d",
                        Precommit.newBuilder()
                                .setName(change.getName())
                                .setProposalSha256(Digests.sha256(change.toByteString()))
                                .build());
        Decision forged = Decision.newBuilder()
                .setProposal(change.toByteString())
                .addAllPrecommits(List.of(precommit, precommit, precommit))
                .build();
        scenario.site("d").turnByzantine().lastWord = message -> {
            PeerMessage.Builder lie = message.toBuilder();
            lie.getLevelBuilder().setInForce(10).setApproval(approval).setDecision(forged);
            return lie.build();
        };
        Proposal alone = change.toBuilder()
                .setLevel(LevelChange.newBuilder().addApprovals(approval))
                .build();
        for (Proposal value : List.of(change, alone)) {
            for (int round = 0; round < 4; round++) {
                sendAsD(new Equivocator(world, "d").propose(value, round));
                scenario.pass(5_000);
            }
        }
        scenario.run(scenario.job("beside-a-liar"));

        assertThat(levels()).containsOnly(9);
        assertThat(world.correctNodes()).allMatch(Releases::mayGoBack);
    }

    @Test
    void norHaveAJobBoundWithAComputeVersionThatIsNotInForce() {
        move(NEW, "a", "b", "c");
        scenario.site("d").turnByzantine();
        FakeJob job = scenario.job("too-new");
        world.define(job);
        world.nodes().forEach(node -> node.upload(job.specification().getCodeDigest()));
        Proposal.Builder value = world.client().binding(job);
        value.getJobBuilder().addAllOrder(world.federation().sites()).setComputeVersion(10);

        sendAsD(new Equivocator(world, "d").propose(value.build(), 0));
        scenario.pass(MINUTE_MILLIS);
        assertThat(world.oracle().boundJob(job.id())).isNull();

        value.getJobBuilder().clearComputeVersion();
        sendAsD(new Equivocator(world, "d").propose(value.build(), 0));
        scenario.awaitCommit(job);
    }

    @Test
    void aSiteThatALiarShowsOnlyAJobOfTheNewLevelStopsAsIfItHadSeenTheChange() {
        world.network().cut(scenario.site("a"));
        approveAt("b", "c", "d");
        awaitLevel(10, "b", "c", "d");
        FakeJob job = scenario.unplacedJob("new").preferring(List.of("a", "b"));
        scenario.run(job);
        Decision binding =
                scenario.site("b").core().decision(Names.JOB + job.id()).orElseThrow();

        scenario.site("a")
                .fromPeer(new Event.FromPeer(
                        "d",
                        PeerMessage.newBuilder()
                                .setRegister(RegisterMessage.newBuilder()
                                        .setFetched(RegisterMessage.Fetched.newBuilder()
                                                .addDecisions(binding)))
                                .build()));
        scenario.pass(MINUTE_MILLIS);

        assertThat(scenario.site("a").core().registerTrouble().orElseThrow()).contains("it is behind");
        assertThat(scenario.attempts("a")).isEmpty();
    }

    @Test
    void aSiteThatLosesItsJournalLearnsTheLevelAndOneReleaseFollowsAnother() {
        move(NEW, "a", "b", "c", "d");
        awaitLevel(10, "a", "b", "c", "d");
        FakeJob job = scenario.job("first").withoutReuse();
        scenario.run(job);

        Node b = scenario.site("b");
        b.crash();
        b.replaceJournal(new TreeMap<>());
        b.start();
        scenario.await(b::isReady);
        assertThat(levels()).containsOnly(10);

        move(NEWER, "a", "b", "c", "d");
        awaitLevel(11, "a", "b", "c", "d");
        FakeJob second = scenario.job("second");
        scenario.run(second);
        assertThat(computeVersionOf(second)).isEqualTo(10);
    }

    @Test
    void aSiteThatSkipsAReleaseStaysOutAndMayGoBack() {
        move(NEW, "a", "b");
        Releases.install(scenario.site("d"), NEWER);
        scenario.pass(MINUTE_MILLIS);
        scenario.run(scenario.job("without-d"));

        assertThat(scenario.site("d").isCaughtUp()).isFalse();
        assertThat(Releases.mayGoBack(scenario.site("d"))).isTrue();
        move(OLD, "d");
    }

    @Test
    void aSiteWhoseReleaseLacksAnOpenJobsComputeVersionStepsAside() {
        FakeJob job = scenario.submit(scenario.job("long").taking(30_000));
        scenario.await(() -> world.oracle().boundJob(job.id()) != null);
        move(NEW, "a", "b", "c", "d");
        awaitLevel(10, "a", "b", "c", "d");

        move(NEWER, "c");
        scenario.site("a").crash();
        scenario.awaitCommit(job);

        assertThat(scenario.attempts("c")).isEmpty();
        assertThat(scenario.attempts("d")).isNotEmpty();
    }

    private void move(Levels release, String... sites) {
        for (String site : sites) {
            Releases.install(scenario.site(site), release);
            scenario.await(scenario.site(site)::isCaughtUp);
        }
    }

    private void approveAt(String... sites) {
        for (String site : sites) {
            scenario.site(site).approvesNewestLevel = true;
            move(NEW, site);
        }
    }

    private void sendAsD(PeerMessage message) {
        List.of("a", "b", "c").forEach(peer -> world.network().send(scenario.site("d"), peer, message));
    }

    private void awaitLevel(int level, String... sites) {
        for (String site : sites) {
            scenario.await(() -> scenario.site(site).core().view().getLevel().getInForce() == level);
        }
    }

    private List<Integer> levels() {
        return world.correctNodes().stream()
                .map(node -> node.core().view().getLevel().getInForce())
                .toList();
    }

    private int computeVersionOf(FakeJob job) {
        return Levels.computeVersionOf(
                world.oracle().valueOf(Names.JOB + job.id()).orElseThrow().getJob());
    }
}
