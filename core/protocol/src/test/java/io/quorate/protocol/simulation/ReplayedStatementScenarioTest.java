package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.FailureStatement;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.ResultStatement;
import io.quorate.protocol.wire.Signed;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A liar alone has received two statements, and hands each back to its signer after a restart. */
class ReplayedStatementScenarioTest {
    private final Scenario scenario = new Scenario();
    private final World world = scenario.world;
    private final Map<String, Message> statements = new TreeMap<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSiteStillSendsTheStatementThatItWasHanded(boolean jobFails) {
        FakeDataset dataset = FakeDataset.of("three", "payments", Scenario.MAPS);
        world.client().adopt(dataset, List.of("a", "b", "d"));
        scenario.pass(5_000);
        scenario.site("d").turnByzantine().withheld.addAll(List.of(Liar.Withheld.STATEMENTS, Liar.Withheld.REGISTER));
        scenario.afflictAll("d", Machine.Defect.NEVER_FINISHES);
        world.oracle().onSigning = this::cutOffOnceItStates;
        FakeJob job = new FakeJob("night", "night", dataset, List.of(4, 2))
                .taking(3_000)
                .preferring(List.of("a", "b"));
        if (jobFails) {
            job.failingAt(Scenario.FIRST_FINAL, FailureKind.FAILURE_KIND_EXCEPTION);
        }
        scenario.submit(job);
        scenario.await(() -> statements.size() == 2);
        scenario.pass(100);
        for (String site : statements.keySet()) {
            scenario.site(site).crash();
            scenario.engine(site).forgetEverything();
            scenario.site(site).start();
        }
        world.network().unblockAll();
        // Long enough for the two to have asked each other what they missed, and too short to sign again.
        scenario.pass(8_000);
        statements.forEach((site, statement) -> handBack(site, job, statement));

        assertThat(scenario.outcome(job).hasFailed()).isEqualTo(jobFails);
    }

    private void cutOffOnceItStates(Node node, Message message) {
        if ((message instanceof ResultStatement || message instanceof FailureStatement)
                && statements.putIfAbsent(node.site(), message) == null) {
            world.correctNodes().forEach(peer -> world.network().block(node, peer));
        }
    }

    private void handBack(String site, FakeJob job, Message statement) {
        Signed signed = world.keys().sign(site, statement);
        PeerMessage.Builder message = PeerMessage.newBuilder();
        message.getVotingBuilder().setJobId(job.id());
        if (statement instanceof ResultStatement) {
            message.getVotingBuilder().setResultStatement(signed);
        } else {
            message.getVotingBuilder().setFailureStatement(signed);
        }
        world.network().send(scenario.site("d"), site, message.build());
    }
}
