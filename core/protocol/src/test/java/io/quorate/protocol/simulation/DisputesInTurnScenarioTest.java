package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Timing;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.VoteBatch;
import io.quorate.protocol.wire.VotingMessage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Site d disputes one reduce after another, each just before its partner has run the last one again. So every partner
 * always has a task running. The liar must still cost no more than 2.5 runs and 10 s.
 */
class DisputesInTurnScenarioTest {
    private static final int TASK_MILLIS = 5_000;
    private static final int MAPS = 700;
    private static final int REDUCES = 200;
    private static final long WRONG = 13;

    /** The owners are ab, cd, ac, bd, ad and bc. */
    private static final List<Integer> STRIPES_OF_D = List.of(1, 3, 4);

    private final Scenario scenario = federation();
    private FakeJob job;
    private long turnMillis = TASK_MILLIS * 8L / 10;

    @Test
    void inARoundThatAnotherWaitsFor() {
        assertBounded(List.of(REDUCES, 1), STRIPES_OF_D, false);
    }

    @Test
    void inTheLastRound() {
        assertBounded(List.of(REDUCES), STRIPES_OF_D, false);
    }

    @Test
    void withEachVoteCorrectedAtOnce() {
        assertBounded(List.of(REDUCES, 1), STRIPES_OF_D, true);
    }

    @Test
    void inSomeOfItsStripes() {
        assertBounded(List.of(REDUCES, 1), List.of(3, 4), false);
    }

    /** The partners then claim to have run only now and then. A next round of 600 takes several pauses. */
    @ParameterizedTest
    @CsvSource({"5500, true, 1", "5100, true, 600", "9500, false, 600"})
    void withAPauseAfterEachRedo(long turnMillis, boolean corrects, int parts) {
        this.turnMillis = turnMillis;
        assertBounded(List.of(REDUCES, parts), STRIPES_OF_D, corrects);
    }

    private void assertBounded(List<Integer> partitions, List<Integer> disputedStripes, boolean corrects) {
        Scenario sound = federation();
        long runMillis = sound.run(night(sound, partitions).sharedBy(2));

        scenario.site("d").turnByzantine().boasts = true;
        scenario.afflictAll("d", Machine.Defect.NEVER_FINISHES);
        job = scenario.submit(night(scenario, partitions));
        scenario.pass(1_000);
        for (int stripe : STRIPES_OF_D) {
            int firstMap = job.stripes().jobTask(stripe, 0);
            voteAsD(IntStream.range(firstMap, firstMap + MAPS), 0);
            if (disputedStripes.contains(stripe)) {
                disputeOnceVotedOn(firstMap + MAPS, corrects);
            }
        }

        assertThat(scenario.world.timeline().runUntil(() -> scenario.hasEnded(job), runMillis * 5 / 2 + 10_000))
                .as("ended in time")
                .isTrue();
        scenario.awaitCommit(job);
    }

    private static Scenario federation() {
        return new Scenario(new World.Shape(4, 1, 50, Timing.DEFAULT, 250), MAPS);
    }

    private static FakeJob night(Scenario scenario, List<Integer> partitions) {
        return scenario.stripedJob("night", 6, partitions).taking(TASK_MILLIS);
    }

    private void disputeOnceVotedOn(int firstReduce, boolean corrects) {
        Oracle oracle = scenario.world.oracle();
        boolean[] hasBegun = {false};
        oracle.onSigning = oracle.onSigning.andThen((node, signed) -> {
            if (hasBegun[0]
                    || !(signed instanceof VoteBatch batch)
                    || !job.tasksOf(batch.getTasksList()).contains(firstReduce)) {
                return;
            }
            hasBegun[0] = true;
            for (int turn = 0; turn < REDUCES; turn++) {
                int task = firstReduce + turn;
                long atMillis = Network.ONE_WAY_MILLIS + turn * turnMillis;
                scenario.world.timeline().after(atMillis, () -> voteAsD(IntStream.of(task), WRONG));
                if (corrects) {
                    scenario.world.timeline().after(atMillis + 200, () -> voteAsD(IntStream.of(task), 0));
                }
            }
        });
    }

    private void voteAsD(IntStream tasks, long error) {
        ByteString key = Digests.jobKey(job.id(), job.specificationDigest());
        VoteBatch.Builder batch = VoteBatch.newBuilder().setJobKey(key);
        tasks.forEach(task -> batch.addTasks(task)
                .setSeals(batch.getSeals().concat(Digests.seal("d", key, task, job.output(task, error)))));
        PeerMessage message = PeerMessage.newBuilder()
                .setVoting(VotingMessage.newBuilder()
                        .setJobId(job.id())
                        .addBatches(scenario.world.keys().sign("d", batch.build())))
                .build();
        List.of("a", "b", "c").forEach(site -> scenario.world.network().send(scenario.site("d"), site, message));
    }
}
