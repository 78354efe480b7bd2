package io.quorate.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.engine.model.Assignment;
import io.quorate.engine.model.AttemptOutcome;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.MapBasis;
import io.quorate.engine.model.ProbeResult;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.FileVerdicts;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.OpenJob;
import io.quorate.protocol.wire.PrepareFiles;
import io.quorate.protocol.wire.Prepared;
import io.quorate.protocol.wire.RunTasks;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.TaskResult;
import io.quorate.store.ChunksRead;
import io.quorate.store.UnhashedFile;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A preparation whose only map hangs on the only core, while its caller waits. */
class PreparationTest {
    private static final MachineInfo MACHINE = new MachineInfo("1", "a1", "a1", 1);
    private static final long RUN = 1;
    private static final Specification ONE_MAP = Specification.newBuilder()
            .setSplitBytes(100)
            .setMaps(1)
            .addPartitions(1)
            .build();

    private final Planner planner = new Planner();
    private PreparationJob preparation;
    private JobStages maps;

    @BeforeEach
    void startTheMap() {
        stoppedRunsAfter(0);
        ManifestFile file = ManifestFile.newBuilder()
                .setPath("bank")
                .setLengthBytes(9)
                .setDigest(UnhashedFile.NO_DIGEST)
                .build();
        preparation = planner.prepare(
                "prepare:in",
                PrepareFiles.newBuilder()
                        .setRoot("in")
                        .setSpecification(ONE_MAP)
                        .addStripes(0)
                        .build(),
                Manifests.of(List.of(file)));
        planner.run(preparation.start());
        planner.step();
        maps = planner.find("prepare:in").orElseThrow();
        assertThat(fillTheCore()).map(Assignment::id).containsExactly(RUN);
    }

    private List<Long> stoppedRunsAfter(int ticks) {
        Heartbeat beat = new Heartbeat(MACHINE, false, true, List.of(new ProbeResult(ProbeResult.Finding.PASSED, "")));
        for (int tick = 0; tick < ticks; tick++) {
            planner.heartbeat(beat);
            planner.tick();
        }
        return planner.heartbeat(beat).stoppedRuns();
    }

    @Test
    void aSlowMapRunsOnWhileNothingElseNeedsACore() {
        assertThat(stoppedRunsAfter(10 * PreparationJob.YIELD_AFTER_TICKS)).isEmpty();
        planner.setHashing(true);
        assertThat(stoppedRunsAfter(PreparationJob.YIELD_AFTER_TICKS - 1)).isEmpty();
    }

    @Test
    void itsSlotWaitsForWhatFollows() {
        planner.close(preparation.job());
        SlotReport idle = new SlotReport(MACHINE.executor(), 1, Set.of(), List.of());
        assertThat(planner.fill(idle).dismissed()).isZero();

        stoppedRunsAfter(SlotSupply.LINGER_TICKS);
        assertThat(planner.fill(idle).dismissed()).isOne();
    }

    @Test
    void itGivesWayToAHashingAndDoesNotStartAgain() {
        planner.setHashing(true);
        assertThat(stoppedRunsAfter(PreparationJob.YIELD_AFTER_TICKS)).containsExactly(RUN);

        assertThat(fillTheCore()).isEmpty();
        assertThat(preparation.isRunning()).isFalse();
        assertThat(preparation.finish().getWhyMissing()).contains("gave way");
    }

    @Test
    void theMapsOfSmallFilesShareBatchesHoweverLargeASplitMayBe() {
        prepareSmallFiles(64 << 20);

        assertThat(fillTheCore().get(0).taskBatch().tasks()).hasSizeGreaterThan(100);
    }

    @Test
    void aSlowRunKeepsWhatItHasReadAheadForLongerWhileOtherWorkIsQueued() {
        prepareSmallFiles(1 << 20);
        assertThat(fillTheCore()).hasSize(1);
        BatchAttempt run =
                planner.find("prepare:small").orElseThrow().runs().iterator().next();

        stoppedRunsAfter(20);
        assertThat(run.tasks).hasSizeGreaterThan(100);
        stoppedRunsAfter(20);
        assertThat(run.tasks).hasSize(1);
    }

    private void prepareSmallFiles(long splitBytes) {
        planner.close(preparation.job());
        List<ManifestFile> files = IntStream.range(0, 1_000)
                .mapToObj(index -> ManifestFile.newBuilder()
                        .setPath("bank-" + index)
                        .setLengthBytes(1_000)
                        .setDigest(UnhashedFile.NO_DIGEST)
                        .build())
                .toList();
        PrepareFiles request = PrepareFiles.newBuilder()
                .setRoot("small")
                .setSpecification(ONE_MAP.toBuilder().setSplitBytes(splitBytes).setMaps(files.size()))
                .addStripes(0)
                .build();

        planner.run(
                planner.prepare("prepare:small", request, Manifests.of(files)).start());
    }

    @Test
    void itGivesWayToAJob() {
        planner.open(
                OpenJob.newBuilder()
                        .setJobId("settle")
                        .setSpecification(ONE_MAP)
                        .build(),
                List.of());
        planner.run(RunTasks.newBuilder().setJobId("settle").addTasks(0).build());
        planner.step();

        assertThat(stoppedRunsAfter(PreparationJob.YIELD_AFTER_TICKS)).containsExactly(RUN);
    }

    @Test
    void aFileOnWhichItsMapFailsIsAmongThoseThatWouldStopTheJob() {
        String problem = "the input file bank is in the format UTF-16";
        Attempt attempt = Attempt.newBuilder()
                .setResult(TaskResult.newBuilder().setFailure(FailureKind.FAILURE_KIND_EXCEPTION))
                .setDetail(problem + "\n")
                .build();
        maps.taskEnded(RUN, new TaskReport.NoOutput(new AttemptOutcome.Failed(attempt)));
        preparation.advance();

        FileVerdicts verdicts = preparation.finish().getVerdicts();
        assertThat(verdicts.getInvalidFiles()).isEqualTo(1);
        assertThat(verdicts.getObjectionsList()).containsExactly(problem);
    }

    @Test
    void itIsGivenUpIfItsRunNeverEnds() {
        preparation.interrupt("its caller has gone");
        assertThat(preparation.whyOverdue()).isEmpty();
        stoppedRunsAfter(1_000);
        assertThat(preparation.whyOverdue()).contains("its caller has gone");
    }

    @Test
    void whatItHasKeptSoFarIsListedForTheNextEngineAndStillCountsAsNew() {
        mapAndIndexTheFile();
        assertThat(planner.kept().takeList()).isEmpty();

        preparation.keepSoFar();

        assertThat(planner.kept().takeList().orElseThrow().groups.get(0).outputs())
                .hasSize(1);
        Prepared.Builder answer = preparation.finish();
        assertThat(List.of(answer.getNewMaps(), answer.getEarlierMaps(), answer.getMissingMaps()))
                .containsExactly(1L, 0L, 0L);
    }

    @Test
    void anOutputThatGoesAfterItsFileWasIndexedIsNotKept() {
        mapAndIndexTheFile();

        maps.reuse().rounds().of(0, 0).discard(0);

        assertThat(preparation.finish().getMissingMaps()).isEqualTo(1);
    }

    private void mapAndIndexTheFile() {
        maps.taskEnded(
                RUN,
                new TaskReport.Computed(
                        List.of(Attempt.getDefaultInstance()),
                        new SegmentSums(preparation.job().layout(), 0),
                        new MapBasis(true, List.of(), new ChunksRead())));
        assertThat(preparation.advance()).hasSize(1);
        preparation.indexed(
                0,
                ManifestFile.newBuilder()
                        .setPath("bank")
                        .setLengthBytes(9)
                        .setDigest(Digests.sha256(ByteString.EMPTY))
                        .build());
    }

    private List<Assignment> fillTheCore() {
        return planner.fill(new SlotReport(MACHINE.executor(), 1, Set.of(), List.of(new SlotReport.SlotId(1, 0))))
                .assignments();
    }
}
