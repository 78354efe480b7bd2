package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.site.Event;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.JobBinding;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.RegisterMessage;
import io.quorate.protocol.wire.Request;
import io.quorate.protocol.wire.Signed;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RemovedInputScenarioTest {
    private final Scenario scenario = new Scenario();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aJobThatACutOffSiteTookFailsOnceTheOthersHaveDeletedItsInput(boolean withMoreFaults) {
        assertThat(outcomeOfALateJob(/* deletesInput= */ true, withMoreFaults).hasFailed())
                .isTrue();
    }

    @Test
    @ExpectedToFail(value = "sites that have purged a dataset fail its jobs", withExceptions = AssertionError.class)
    void itCommitsIfTheAdoptedFilesAreStillThere() {
        assertThat(outcomeOfALateJob(/* deletesInput= */ false, /* withMoreFaults= */ false)
                        .hasCommitted())
                .isTrue();
    }

    private Proposal outcomeOfALateJob(boolean deletesInput, boolean withMoreFaults) {
        FakeJob job = scenario.job("late");
        scenario.world.define(job);
        scenario.world.nodes().forEach(node -> node.upload(job.specification().getCodeDigest()));
        scenario.world.network().cut(scenario.site("a"));
        Signed request = scenario.world
                .keys()
                .sign(
                        Keys.CLIENT,
                        Request.newBuilder().setSubmitJob(job.request()).build());
        scenario.site("a")
                .offer(Proposal.newBuilder()
                        .setName(Names.JOB + job.id())
                        .setJob(JobBinding.newBuilder().setRequest(request))
                        .build());
        scenario.world.client().remove(scenario.dataset);
        scenario.pass(60_000);
        if (deletesInput) {
            List.of("b", "c", "d")
                    .forEach(site -> scenario.site(site).store().input().wipe());
        }
        if (withMoreFaults) {
            scenario.site("c").crash();
            scenario.site("c").start();
            scenario.await(scenario.site("c")::isCaughtUp);
            scenario.site("b").crash();
        }
        scenario.world.network().reconnect(scenario.site("a"));

        return scenario.outcome(job);
    }

    /** A site that keeps asking for what its peers have deleted uses up its ration there, and then waits for what it needs. */
    @Test
    void aWipedSiteDoesNotSeekTheManifestOfARemovedDataset() {
        scenario.run(scenario.job("old"));
        scenario.world.client().remove(scenario.dataset);
        scenario.await(() -> scenario.world.nodes().stream().allMatch(node -> node.store().purges == 1));
        scenario.world.nodes().forEach(node -> node.store().loseBlob(scenario.dataset.manifestDigest()));
        Set<ByteString> sought = new HashSet<>();
        scenario.world.network().drops = (from, message) -> {
            sought.add(message.getCustody().getFetch().getBlob());
            return false;
        };
        Node wiped = scenario.site("d");
        wiped.crash();
        wiped.replaceJournal(new TreeMap<>());
        wiped.store().wipe();
        wiped.engine().forgetEverything();

        wiped.start();
        // The first scrubs begin before the removals are taken in, and ask for their jobs' blobs for a minute.
        scenario.pass(120_000);
        sought.clear();
        scenario.pass(180_000);

        assertThat(wiped.isReady()).isTrue();
        assertThat(sought).doesNotContain(scenario.dataset.manifestDigest());
    }

    @Test
    void aJobThatWasBoundFirstOutlivesTheRemovalThoughASiteLacksItsInput() {
        scenario.site("d").store().input().wipe();
        FakeJob job = scenario.submit(scenario.job("early").taking(7_000));
        scenario.pass(1_000);
        scenario.world.client().remove(scenario.dataset);
        scenario.awaitCommit(job);
    }

    @Test
    void aSiteThatHearsOfTheRemovalLongBeforeItHearsOfTheJobKeepsItsInput() {
        Network network = scenario.world.network();
        Node behind = scenario.site("d");
        network.cut(behind);
        FakeJob job = scenario.submit(scenario.job("early").taking(30_000));
        scenario.pass(10_000);
        scenario.world.client().remove(scenario.dataset);
        scenario.pass(10_000);
        scenario.site("c").turnByzantine();
        network.lossByKind.put(PeerMessage.KindCase.REGISTER, 1.0);
        network.reconnect(behind);
        scenario.pass(5_000);
        Decision removal = scenario.site("c")
                .core()
                .decision(Names.REMOVAL + scenario.dataset.name())
                .orElseThrow();
        behind.fromPeer(new Event.FromPeer(
                "c",
                PeerMessage.newBuilder()
                        .setRegister(RegisterMessage.newBuilder()
                                .setFetched(RegisterMessage.Fetched.newBuilder().addDecisions(removal)))
                        .build()));
        scenario.pass(60_000);
        network.lossByKind.clear();
        scenario.pass(10_000);

        assertThat(behind.store().purges).isZero();
        scenario.awaitCommit(job);
        scenario.await(() -> behind.store().purges == 1);
    }
}
