package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Hasher;
import io.quorate.protocol.simulation.Machine.Defect;
import io.quorate.protocol.tally.Confirmation;
import io.quorate.protocol.tally.Pledge;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.TaskResult;
import io.quorate.protocol.wire.VoteBatch;
import io.quorate.protocol.wire.VotingMessage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * One fault spoils every task on machine a1. Site b lies: it says nothing until a1 has computed hundreds of tasks, and then
 * spreads its guesses at the fault over them. The other sites are slow.
 */
class SpreadGuessesScenarioTest {
    private static final int MAPS = 600;
    private static final int MOST_GUESSES = 64;

    private Scenario scenario;
    private FakeJob job;
    private List<Attempt> errors;

    @ParameterizedTest
    @ValueSource(ints = {1, 6})
    void aLiarThatFindsTheFaultOnlyWithALateVoteGainsNothing(int stripes) {
        spoilManyTasks(stripes);

        voteOnEachError(guess -> guess >= MOST_GUESSES);

        assertCommits();
    }

    @Test
    void norCanItTellWhetherThatVoteWasRight() {
        assertThat(messagesAfterVotes(guess -> guess >= MOST_GUESSES)).isEqualTo(messagesAfterVotes(guess -> false));
    }

    /** Pins the reason for which the next test fails. */
    @Test
    void aFirstGuessThatHitsLooksLikeACorrectPeersVote() {
        spoilManyTasks(1);

        assertThatThrownBy(() -> voteOnEachError(guess -> guess == 0))
                .hasMessageContaining(
                        "holds a wrong result of task " + errors.get(0).getTask());
    }

    /** No vote of f+1 can pass this, as docs/internals/protocol.md proves. */
    @Test
    @ExpectedToFail(
            value = "a right guess looks like a correct peer's result, and only a second run of every task could tell",
            withExceptions = AssertionError.class)
    void aLiarThatFindsTheFaultWithItsFirstVoteGainsNothing() {
        spoilManyTasks(1);

        assertThatCode(() -> {
                    voteOnEachError(guess -> guess == 0);
                    assertCommits();
                })
                .doesNotThrowAnyException();
    }

    /** The liar learns from each answer whether it has hit, and never confirms a miss. */
    @ParameterizedTest
    @ValueSource(ints = {1, 6})
    void fewOfItsPledgesAreAnsweredThoughTheyAllComeAtOnce(int stripes) {
        spoilManyTasks(stripes);
        Set<Confirmation> answers = new HashSet<>();
        scenario.world.network().drops = (from, message) -> {
            if (from.site().equals("a")) {
                answers.addAll(Confirmation.unpack(message.getVoting().getConfirmations()));
            }
            return false;
        };

        for (int guess = 0; guess < 3; guess++) {
            ByteString share = new Hasher("guess").add(guess).finish();
            send(VotingMessage.newBuilder()
                    .setPledges(Pledge.pack(errors.stream()
                            .map(error -> new Pledge(error.getTask(), share))
                            .toList())));
        }
        scenario.pass(3_000);

        assertThat(answers.size()).isBetween(1, MOST_GUESSES);
        assertCommits();
    }

    @ParameterizedTest
    @ValueSource(ints = {MAPS, 10_000})
    void resultsThatComeAllAtOnceAreComparedWithoutASecondRun(int maps) {
        scenario = new Scenario(World.Shape.of(1, 2), maps);
        for (int map = 0; map < maps; map++) {
            scenario.engine("a").kept.put(map, 0L);
            scenario.engine("b").kept.put(map, 0L);
        }

        assertThat(scenario.run(scenario.job("night"))).isLessThan(6_000);
        assertThat(scenario.tasksRunAt("a")).hasSize(Scenario.TASKS - Scenario.MAPS);
        assertThat(scenario.tasksRunAt("b")).hasSize(Scenario.TASKS - Scenario.MAPS);
        assertThat(scenario.tasksRunAt("c")).isEmpty();
    }

    private void spoilManyTasks(int stripes) {
        scenario = new Scenario(World.Shape.of(1, 3), MAPS / stripes);
        scenario.site("b").turnByzantine().withheld.add(Liar.Withheld.VOTES);
        List.of("c", "d").forEach(site -> scenario.engine(site).pacePercent = 100_000);
        scenario.engine("a").machines().get(0).afflict(Defect.REPEATS_ERROR);
        job = scenario.submit(scenario.stripedJob("night", stripes, List.of(1)).sharedBy(2));
        scenario.awaitAttempts("a", MAPS);
        errors = List.copyOf(scenario.engine("a").reportedErrors());
        assertThat(errors).hasSizeGreaterThan(2 * MOST_GUESSES);
    }

    private void assertCommits() {
        List.of("c", "d").forEach(site -> scenario.engine(site).pacePercent = 100);
        scenario.awaitCommit(job);
    }

    private List<String> messagesAfterVotes(IntPredicate hits) {
        spoilManyTasks(1);
        List<String> messages = new ArrayList<>();
        scenario.world.network().drops = (from, message) -> {
            if (from.site().equals("a")) {
                messages.add(scenario.nowMillis() + " " + HexFormat.of().formatHex(message.toByteArray()));
            }
            return false;
        };
        voteOnEachError(hits);
        scenario.pass(60_000);
        return messages;
    }

    private void voteOnEachError(IntPredicate hits) {
        ByteString key = Digests.jobKey(job.id(), job.specificationDigest());
        for (int guess = 0; guess < errors.size(); guess++) {
            int task = errors.get(guess).getTask();
            TaskResult error = errors.get(guess).getResult();
            TaskResult result = hits.test(guess)
                    ? error
                    : error.toBuilder().setOutputBytes(1).build();
            VoteBatch vote = VoteBatch.newBuilder()
                    .setJobKey(key)
                    .addTasks(task)
                    .setSeals(Digests.seal("b", key, task, result))
                    .build();
            send(VotingMessage.newBuilder().addBatches(scenario.world.keys().sign("b", vote)));
            scenario.pass(10);
        }
    }

    private void send(VotingMessage.Builder message) {
        scenario.world
                .network()
                .send(
                        scenario.site("b"),
                        "a",
                        PeerMessage.newBuilder()
                                .setVoting(message.setJobId(job.id()))
                                .build());
    }
}
