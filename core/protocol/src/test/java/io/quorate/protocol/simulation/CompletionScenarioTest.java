package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.simulation.Liar.Withheld;
import io.quorate.protocol.wire.JobProgress;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.RegisterMessage.Standing;
import io.quorate.protocol.wire.ResultStatement;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.TaskResult;
import io.quorate.protocol.wire.VoteBatch;
import io.quorate.protocol.wire.VotingMessage;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** With at most f faulty sites every job completes, also if they attack the claims and certificates that standbys go by. */
class CompletionScenarioTest {
    private Scenario scenario = new Scenario();

    /** Site d is correct, and will never end a run. So the last holder cannot wait for its word. */
    @Test
    void aLiarCannotStopAJobByMakingASiteWithoutTheInputItsPartner() {
        FakeDataset dataset = FakeDataset.of("partial", "other", Scenario.MAPS);
        scenario.world.client().adopt(dataset, List.of("a", "b", "c"));
        scenario.pass(5_000);
        List<String> order = List.of("a", "d", "b", "c");
        Liar liar = claimNoRun("a", message -> proposing(order, message));
        liar.withheld.add(Withheld.STATEMENTS);
        liar.withheld.add(Withheld.VOTES);
        // Site a is the first to propose a binding for this ID.
        FakeJob job = new FakeJob("night", "night", dataset, List.of(4, 2)).taking(1_000);
        scenario.run(job);

        assertThat(scenario.order(job)).isEqualTo(order);
    }

    /** The first standby then needs no task of the last round, and must still say when it has run. */
    @Test
    void twoLiarsCannotStopAJobByVouchingForItsLastRoundOnly() {
        scenario = new Scenario(World.Shape.of(2, 2), Scenario.MAPS);
        for (String site : List.of("a", "b")) {
            claimNoRun(site, message -> vouchingForTheLastRound(site, message))
                    .withheld
                    .add(Withheld.REGISTER);
        }
        scenario.run(scenario.job("night"));

        assertThat(scenario.tasksRunAt("d")).isNotEmpty().doesNotContain(Scenario.FIRST_FINAL);
    }

    /** A run takes 120 s. The second standby waits for twice a run and its allowance, and then runs the job. */
    @Test
    void twoLiarsThatOwnAJobTogetherCostUnderFourRuns() {
        scenario = new Scenario(World.Shape.of(2, 2), Scenario.MAPS);
        for (String site : List.of("a", "b")) {
            claimNoRun(site, message -> message).withheld.addAll(List.of(Withheld.STATEMENTS, Withheld.REGISTER));
        }

        assertThat(scenario.run(scenario.job("night").taking(20_000))).isLessThan(480_000);
        assertThat(scenario.tasksRunAt("f")).isEmpty();
    }

    /**
     * The liar sends so much that no site keeps the proof of its votes. In each of its stripes it then hides from the last
     * standby, which waits for the first in vain, since that one sees the stripe certified. Those are three different sites.
     */
    @Test
    void aLiarCannotStopAJobWithVotesThatCannotBeHandedOn() {
        Map<Integer, String> lastStandbys = Map.of(1, "b", 2, "d", 5, "a");
        Liar liar = claimNoRun("c", message -> message);
        liar.withheld.addAll(List.of(Withheld.VOTES, Withheld.STATEMENTS, Withheld.REGISTER));
        FakeJob job =
                scenario.submit(scenario.stripedJob("night", 6, List.of(2, 1)).taking(5_000));
        scenario.pass(2_000);
        for (int error = 1; error <= 4; error++) {
            send("c", "", votes("c", job, 0, job.output(0, error), 4_000));
        }
        for (int task = 0; task < job.stripes().tasks(); task++) {
            String deceived = lastStandbys.get(job.stripes().stripeOf(task));
            if (deceived != null) {
                send("c", deceived, votes("c", job, task, job.truth(task), 1));
            }
        }
        scenario.world.oracle().onSigning = (signer, message) -> {
            if (message instanceof ResultStatement statement && lastStandbys.containsKey(statement.getStripe())) {
                send(
                        "c",
                        lastStandbys.get(statement.getStripe()),
                        about(job).setStripe(statement.getStripe()).setResultStatement(sign("c", statement)));
            }
        };
        scenario.awaitCommit(job);
    }

    private VotingMessage.Builder votes(String site, FakeJob job, int task, TaskResult result, int copies) {
        ByteString key = Digests.jobKey(job.id(), job.specificationDigest());
        VoteBatch batch = VoteBatch.newBuilder()
                .setJobKey(key)
                .addAllTasks(Collections.nCopies(copies, task))
                .setSeals(ByteString.copyFrom(Collections.nCopies(copies, Digests.seal(site, key, task, result))))
                .build();
        return about(job).addBatches(sign(site, batch));
    }

    private Liar claimNoRun(String site, UnaryOperator<PeerMessage> otherLie) {
        Liar liar = scenario.site(site).turnByzantine();
        liar.lastWord = message -> {
            PeerMessage.Builder claimed = message.toBuilder();
            if (message.hasHeartbeat()) {
                claimed.getHeartbeatBuilder().getJobsBuilderList().forEach(JobProgress.Builder::clearHasRun);
            }
            return otherLie.apply(claimed.build());
        };
        return liar;
    }

    private PeerMessage proposing(List<String> order, PeerMessage message) {
        Standing standing = message.getRegister().getStanding();
        return Mutator.proposalIn(standing.getValue())
                .filter(Proposal::hasJob)
                .map(honest -> {
                    Proposal.Builder value = honest.toBuilder();
                    value.getJobBuilder().clearOrder().addAllOrder(order);
                    return new Equivocator(scenario.world, "a").propose(value.build(), 0);
                })
                .orElse(message);
    }

    private PeerMessage vouchingForTheLastRound(String site, PeerMessage message) {
        return scenario.world
                .keys()
                .contentOf(message.getVoting().getResultStatement(), ResultStatement.class)
                .map(honest -> {
                    ByteString lastRound = ByteString.copyFrom(new byte[] {0b110000});
                    PeerMessage.Builder lie = message.toBuilder();
                    lie.getVotingBuilder()
                            .setResultStatement(sign(
                                    site,
                                    honest.toBuilder().setComputed(lastRound).build()));
                    return lie.build();
                })
                .orElse(message);
    }

    private Signed sign(String site, Message content) {
        return scenario.world.keys().sign(site, content);
    }

    private static VotingMessage.Builder about(FakeJob job) {
        return VotingMessage.newBuilder().setJobId(job.id());
    }

    private void send(String liar, String leftOut, VotingMessage.Builder message) {
        PeerMessage envelope = PeerMessage.newBuilder().setVoting(message).build();
        scenario.world.correctNodes().stream()
                .filter(node -> !node.site().equals(leftOut))
                .forEach(node -> scenario.world.network().send(scenario.site(liar), node.site(), envelope));
    }
}
