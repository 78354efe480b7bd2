package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.protocol.evidence.JobOutput;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.wire.JobResult;
import io.quorate.protocol.wire.Specification;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job in folders votes on one more digest for each part, and salts those of its rounds. */
class FoldersScenarioTest {
    private final Scenario scenario = new Scenario();

    private FakeJob inFolders(int stripes) {
        Specification extras = Specification.newBuilder()
                .setStripes(stripes)
                .setFolderSalt(Digests.sha256(ByteString.EMPTY))
                .build();
        return new FakeJob(
                        "statements",
                        "statements",
                        scenario.dataset,
                        List.of(4, 2),
                        scenario.dataset.splitBytes(),
                        extras)
                .taking(1_000)
                .preferring(scenario.world.federation().sites());
    }

    @Test
    void theOutcomeHasEachPartsRootAndNoDigestThatAGuessCouldBeTestedAgainst() {
        FakeJob job = inFolders(0);
        scenario.run(job);

        JobResult result = scenario.outcome(job).getCommitted().getResults(0);
        assertThat(result.getParts(1).getFoldersRoot())
                .isEqualTo(job.truth(Scenario.FIRST_FINAL + 1).getFoldersRoot())
                .isNotEmpty();
        ByteString ofMaps = Digests.lineage(IntStream.range(0, Scenario.MAPS)
                .mapToObj(map -> job.truth(map).getDigest())
                .toList());
        assertThat(result.getRoundDigestsList()).hasSize(3).doesNotContain(ofMaps);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 6})
    void aWrongPartIsComputedAgain(int stripes) {
        scenario.strikeOnce("a", Scenario.FIRST_FINAL, Machine.Defect.FLIPS_BITS);
        scenario.run(inFolders(stripes));

        assertThat(scenario.tasksRunAt("a"))
                .filteredOn(task -> task == Scenario.FIRST_FINAL)
                .hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 6})
    void standbysTakeOverFromALostSite(int stripes) {
        FakeJob job = scenario.submit(inFolders(stripes));
        scenario.awaitAttempts("a", Scenario.MAPS);
        scenario.site("a").crash();
        scenario.awaitCommit(job);

        assertThat(new JobOutput(scenario.outcome(job).getCommitted()).witnesses())
                .doesNotContain("a");
    }

    /** The larger parts are beyond the job's traffic budget, so they cannot be copied, and are computed again. */
    @ParameterizedTest
    @ValueSource(longs = {2_000, 1_000_000_000})
    void lostPartsAreRestored(long partBytes) {
        scenario.run(inFolders(0).writing(1_000, partBytes));
        scenario.site("a").crash();
        scenario.site("a").store().wipe();
        assertThat(scenario.fewestCopies()).isEqualTo(1);

        scenario.site("a").start();
        scenario.await(() -> scenario.fewestCopies() >= 2);
    }
}
