package io.quorate.protocol.simulation;

import static io.quorate.protocol.simulation.Scenario.ALL_TASKS;
import static io.quorate.protocol.simulation.Scenario.TASKS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.ResultStatement;
import io.quorate.protocol.wire.Signed;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Whichever sites certify a result, the receipt pins its counters, and a correct site among them has the totals. */
class CountersScenarioTest {
    private final Scenario scenario = new Scenario();
    private final FakeJob job = scenario.job("night").countingIn(task -> true);

    @Test
    void theyCostNoTaskWithoutFaults() {
        scenario.run(job);

        assertThat(scenario.tasksRunAt("a")).isEqualTo(ALL_TASKS);
        assertThat(scenario.tasksRunAt("c")).isEmpty();
        assertCertifiedBy("a", "b");
    }

    @Test
    void aStandbyThatTakesOverAfterTheLastVoteKnowsThem() {
        scenario.submit(job);
        scenario.awaitAttempts("a", TASKS);
        scenario.pass(20);
        scenario.site("a").crash();

        assertCertifiedBy("b", "c");
    }

    /** Without counters, the standby would skip the part that has its two statements. */
    @Test
    void aStatementOnOnePartLetsNoStandbySkipIt() {
        alterStatementsOfA(statement -> statement.setStored(ByteString.copyFrom(new byte[] {1})));
        scenario.run(job);

        assertThat(scenario.tasksRunAt("c")).isEqualTo(ALL_TASKS);
        assertCertifiedBy("b", "c");
    }

    @Test
    void aStatementWithOtherTotalsCountsForNothing() {
        alterStatementsOfA(statement -> statement.setCountersDigest(job.specificationDigest()));
        scenario.run(job);

        assertCertifiedBy("b", "c");
    }

    @Test
    void norDoesOneThatLeavesThemOut() {
        alterStatementsOfA(ResultStatement.Builder::clearCountersDigest);
        scenario.run(job);

        assertCertifiedBy("b", "c");
    }

    /** No quorum is left to bind the outcome until both have forgotten their attempts. */
    @Test
    void signersThatRestartBeforeTheCommitStillHaveThem() {
        scenario.submit(job);
        scenario.awaitAttempts("a", 1);
        List.of("c", "d").forEach(site -> scenario.site(site).crash());
        scenario.pass(30_000);
        for (String site : List.of("a", "b")) {
            scenario.site(site).crash();
            scenario.engine(site).forgetEverything();
        }
        scenario.world.nodes().forEach(Node::start);

        assertCertifiedBy("a", "b");
    }

    /** The liar's own core would offer its true statement, so it is kept out of the register. */
    private void alterStatementsOfA(Consumer<ResultStatement.Builder> lie) {
        Keys keys = scenario.world.keys();
        Liar liar = scenario.site("a").turnByzantine();
        liar.withheld.add(Liar.Withheld.REGISTER);
        liar.lastWord = honest -> {
            if (!honest.getVoting().hasResultStatement()) {
                return honest;
            }
            ResultStatement.Builder statement = keys
                    .contentOf(honest.getVoting().getResultStatement(), ResultStatement.class)
                    .orElseThrow()
                    .toBuilder();
            lie.accept(statement);
            PeerMessage.Builder altered = honest.toBuilder();
            altered.getVotingBuilder().setResultStatement(keys.sign("a", statement.build()));
            return altered.build();
        };
    }

    private void assertCertifiedBy(String... sites) {
        List<Signed> statements = scenario.outcome(job).getCommitted().getStatementsList();
        assertThat(statements).extracting(Signed::getSigner).contains(sites);
        assertThat(statements)
                .extracting(signed -> scenario.world
                        .keys()
                        .contentOf(signed, ResultStatement.class)
                        .orElseThrow()
                        .getCountersDigest())
                .containsOnly(Digests.ofCounters(job.counterTotals()));
        for (String site : sites) {
            assertThat(scenario.view(site, job).getCountersList()).isNotEmpty().isEqualTo(job.counterTotals());
        }
    }
}
