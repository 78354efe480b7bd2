package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Hasher;
import io.quorate.protocol.simulation.Machine.Defect;
import io.quorate.protocol.tally.Confirmation;
import io.quorate.protocol.tally.Pledge;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.TaskResult;
import io.quorate.protocol.wire.VoteBatch;
import io.quorate.protocol.wire.VotingMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job of 400 maps, which are voted on in 20 ranges of 20. */
class RangesScenarioTest {
    private static final int MAPS = 400;
    private static final int WRONG_MAP = 47;
    private static final List<Integer> ITS_NEIGHBOURS =
            IntStream.range(40, 60).boxed().toList();

    private final Scenario scenario = new Scenario(World.Shape.of(1, 3), MAPS);
    private final FakeJob job = scenario.job("night").taking(200);
    private final int itsRange = job.stripes().tasks() + 2;
    private final Set<Integer> mapsPledgedSingly = new TreeSet<>();

    @BeforeEach
    void watchPledges() {
        scenario.world.oracle().onPledging = (node, pledges) ->
                pledges.stream().map(Pledge::task).filter(task -> task < MAPS).forEach(mapsPledgedSingly::add);
    }

    @Test
    void withoutAFaultNoMapIsSpokenOfAndStandbysFollowFromTheStart() {
        scenario.submit(job);
        scenario.awaitAttempts("a", MAPS / 4);
        assertThat(scenario.view("d", job).getMapsAgreed()).isBetween(60, MAPS / 4);

        scenario.awaitCommit(job);
        assertThat(mapsPledgedSingly).isEmpty();
    }

    @Test
    void oneWrongMapSplitsItsRangeAndIsTheOnlyOneThatRunsAgain() {
        scenario.strikeOnce("a", WRONG_MAP, Defect.FLIPS_BITS);
        scenario.run(job);

        assertThat(mapsPledgedSingly).containsExactlyElementsOf(ITS_NEIGHBOURS);
        assertThat(mapsRerunAt("a")).containsExactly(WRONG_MAP);
        assertThat(mapsRerunAt("b")).isEmpty();
        assertThat(scenario.tasksRunAt("c")).containsExactly(WRONG_MAP);
        assertThat(scenario.quarantined()).hasSize(1);
    }

    @Test
    void aStandbyThatGetsAnAgreedRangeWrongLearnsWhichMapFromTheOneSiteThatIsLeft() {
        scenario.strikeOnce("c", WRONG_MAP, Defect.FLIPS_BITS);
        scenario.submit(job);
        scenario.awaitAttempts("a", MAPS / 2);
        scenario.site("a").crash();
        scenario.awaitCommit(job);

        assertThat(mapsRerunAt("c")).containsExactly(WRONG_MAP);
        assertThat(mapsRerunAt("b")).isEmpty();
        assertThat(scenario.tasksRunAt("d")).isEmpty();
    }

    /** Nobody knows the results of the single maps any more, and no other standby can break a tie. */
    @Test
    void twoSitesThatGetAnAgreedRangeWrongFindTheirErrorsBetweenThem() {
        scenario.afflictAll("d", Defect.NEVER_FINISHES);
        scenario.strikeOnce("c", WRONG_MAP, Defect.FLIPS_BITS);
        scenario.submit(job);
        scenario.awaitAttempts("a", MAPS / 2);
        scenario.site("a").crash();
        scenario.site("b").crash();
        scenario.engine("b").forgetEverything();
        scenario.strikeOnce("b", WRONG_MAP + 1, Defect.FLIPS_BITS);
        scenario.site("b").start();

        scenario.awaitCommit(job);
        assertThat(mapsRerunAt("c")).contains(WRONG_MAP).isSubsetOf(ITS_NEIGHBOURS);
    }

    @Test
    void aStandbyThatKnowsOnlyRangesOffersTheOutcomeIfOnlyItHasAllStatements() {
        Liar liar = scenario.site("b").turnByzantine();
        liar.withheld.add(Liar.Withheld.STATEMENTS);
        liar.victims = List.of("a");
        scenario.submit(job);
        scenario.awaitAttempts("a", 1);
        scenario.world.network().drops = (from, message) -> from.site().equals("b") && message.hasRegister();
        scenario.awaitCommit(job);

        assertThat(scenario.tasksRunAt("c")).isEmpty();
    }

    @Test
    void aLiarHasOneGuessAtARangeAndFewAtAMachinesRangesAndTasksTogether() {
        scenario.engine("a").machines().get(0).afflict(Defect.REPEATS_ERROR);
        runAtAAlone();
        Set<Confirmation> answers = new HashSet<>();
        scenario.world.network().drops = (from, message) -> {
            answers.addAll(
                    from.site().equals("a")
                            ? Confirmation.unpack(message.getVoting().getConfirmations())
                            : List.of());
            return false;
        };
        List<Integer> ranges = IntStream.range(0, 20)
                .map(index -> job.stripes().tasks() + index)
                .boxed()
                .toList();
        List<Integer> errors = scenario.engine("a").reportedErrors().stream()
                .map(error -> error.getTask())
                .toList();
        pledgeAsB(ranges, 3);
        pledgeAsB(errors, 3);

        List<Integer> answered = answers.stream().map(Confirmation::task).toList();
        assertThat(answered).filteredOn(ranges::contains).isNotEmpty().doesNotHaveDuplicates();
        assertThat(answered).containsAnyElementsOf(errors).hasSize(32);
    }

    /** The oracle objects if the error is voted for. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neitherAVoteOnARangeNorAFourthOnATaskOfAGuessedRangeIsTested(boolean onTheTask) {
        scenario.strikeOnce("a", WRONG_MAP, Defect.FLIPS_BITS);
        runAtAAlone();
        int subject = onTheTask ? WRONG_MAP : itsRange;
        Node victim = scenario.site("a");
        TaskResult error = scenario.world
                .oracle()
                .auditOf(victim, job.id())
                .resultsOf(victim, subject)
                .findFirst()
                .orElseThrow();
        assertThat(error).isNotEqualTo(job.truth(subject));
        if (onTheTask) {
            pledgeAsB(List.of(itsRange), 1);
            IntStream.of(1, 2, 3).forEach(guess -> voteAsB(subject, job.output(subject, guess)));
        }
        voteAsB(subject, error);

        List.of("c", "d").forEach(site -> scenario.engine(site).pacePercent = 100);
        scenario.awaitCommit(job);
    }

    /** Site a has b's pledges, but for half a minute b answers none of a's, as a coordinator does that is short of processor time. */
    @Test
    void aPartnerThatIsSlowToAnswerSplitsOnlyAFewRanges() {
        int maps = 6_400;
        Scenario large = new Scenario(World.Shape.of(1, 3), maps);
        FakeJob night = large.job("night").taking(1);
        Set<Integer> pledgedSingly = new HashSet<>();
        large.world.oracle().onPledging = (node, pledges) ->
                pledges.stream().map(Pledge::task).filter(task -> task < maps).forEach(pledgedSingly::add);
        List.of("c", "d").forEach(site -> large.engine(site).pacePercent = 100_000_000);
        large.world.network().drops = (from, message) -> from.site().equals("a") && message.hasVoting();
        large.submit(night);
        large.awaitAttempts("b", maps);
        large.pass(30_000);

        large.world.network().drops = (from, message) -> false;
        large.awaitCommit(night);

        assertThat(pledgedSingly.size()).isBetween(1, 4 * 80);
    }

    /** Commit 21b7c9c4 wrote these entries, when site a had pledged nine maps and eight were agreed. */
    @Test
    void aJobWhoseJournalsHoldVotesFromBeforeThereWereRangesGoesOn() throws IOException {
        List<String> lines = Files.readAllLines(Path.of("src/test/corpus/votes-before-ranges.txt"));
        Scenario upgraded = new Scenario();
        FakeJob open = upgraded.submit(upgraded.job("night"));
        upgraded.awaitAttempts("a", 12);
        upgraded.awaitAttempts("b", 12);
        for (Node node : upgraded.world.nodes()) {
            node.crash();
            node.engine().forgetEverything();
            SortedMap<String, ByteString> journal = node.copyOfJournal();
            journal.keySet().removeIf(key -> key.startsWith("voting/"));
            lines.stream()
                    .map(Splitter.on(' ')::splitToList)
                    .filter(words -> words.get(0).equals(node.site()))
                    .forEach(words -> journal.put(
                            words.get(1),
                            ByteString.copyFrom(Base64.getDecoder().decode(words.get(2)))));
            node.replaceJournal(journal);
        }
        upgraded.world.start();
        upgraded.pass(900);

        assertThat(upgraded.view("d", open).getMapsAgreed()).isEqualTo(8);
        upgraded.awaitCommit(open);
        assertThat(upgraded.tasksRunAt("c")).isEmpty();
    }

    private void runAtAAlone() {
        scenario.site("b").turnByzantine().withheld.add(Liar.Withheld.VOTES);
        List.of("c", "d").forEach(site -> scenario.engine(site).pacePercent = 100_000);
        scenario.submit(job);
        scenario.awaitAttempts("a", MAPS);
    }

    private void pledgeAsB(List<Integer> subjects, int guesses) {
        List<Pledge> pledges = new ArrayList<>();
        for (int guess = 0; guess < guesses; guess++) {
            ByteString share = new Hasher("guess").add(guess).finish();
            subjects.forEach(subject -> pledges.add(new Pledge(subject, share)));
        }
        sendAsB(VotingMessage.newBuilder().setPledges(Pledge.pack(pledges)));
        scenario.pass(2_500);
    }

    private void voteAsB(int subject, TaskResult result) {
        ByteString key = Digests.jobKey(job.id(), job.specificationDigest());
        VoteBatch vote = VoteBatch.newBuilder()
                .setJobKey(key)
                .addTasks(subject)
                .setSeals(Digests.seal("b", key, subject, result))
                .build();
        sendAsB(VotingMessage.newBuilder().addBatches(scenario.world.keys().sign("b", vote)));
        scenario.pass(100);
    }

    private void sendAsB(VotingMessage.Builder message) {
        scenario.world
                .network()
                .send(
                        scenario.site("b"),
                        "a",
                        PeerMessage.newBuilder()
                                .setVoting(message.setJobId(job.id()))
                                .build());
    }

    private List<Integer> mapsRerunAt(String site) {
        Set<Integer> seen = new HashSet<>();
        return scenario.tasksRunAt(site).stream()
                .filter(task -> task < MAPS && !seen.add(task))
                .toList();
    }
}
