package io.quorate.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableListMultimap;
import com.google.protobuf.ByteString;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.ProbeResult;
import io.quorate.engine.model.ShuffleId;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.KeptOutputs;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.OpenJob;
import io.quorate.protocol.wire.RunTasks;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.TaskResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A job has reused its one map, and its reduce meets full disks. */
class FullDiskReuseTest {
    private static final MachineInfo A1 = new MachineInfo("1", "a1", "a1", 1);
    private static final MachineInfo A2 = new MachineInfo("2", "a2", "a2", 1);
    private static final ShuffleId KEPT = new ShuffleId(99, 0);
    private static final long MAP_BYTES = 10;
    private static final int FIVE_SECONDS = 10;

    private final Planner planner = new Planner();
    private final List<TaskSet> stages = new ArrayList<>();
    private JobStages job;
    private long lastRun;

    private void reuseAMapOfAShuffleOf(long shuffleBytes) {
        ProbeResult passed = new ProbeResult(ProbeResult.Finding.PASSED, "");
        List.of(A1, A2).forEach(machine -> planner.heartbeat(new Heartbeat(machine, true, false, List.of(passed))));
        Specification specification = Specification.newBuilder()
                .setMaps(1)
                .setSplitBytes(100)
                .addPartitions(1)
                .build();
        planner.open(
                OpenJob.newBuilder()
                        .setJobId("job")
                        .setSpecification(specification)
                        .setReusePrepared(true)
                        .build(),
                List.of());
        job = planner.find("job").orElseThrow();
        Manifest manifest = Manifest.newBuilder()
                .addFiles(ManifestFile.newBuilder().setPath("b").setLengthBytes(1))
                .build();
        job.reuse().setManifest(manifest);
        Attempt attempt = Attempt.newBuilder()
                .setResult(TaskResult.newBuilder()
                        .setDigest(Digests.sha256(ByteString.EMPTY))
                        .setOutputBytes(MAP_BYTES))
                .build();
        MapOutputCache.Output output = new MapOutputCache.Output(
                List.of(0),
                List.of(KeptAttempt.of(attempt, new CounterNames())),
                new RoundState.Place(KEPT, 0, 0, A1),
                shuffleBytes);
        planner.kept()
                .keep(
                        new MapOutputCache.Key(MapOutputCache.layoutOf(specification), "root", ByteString.EMPTY),
                        KeptOutputs.getDefaultInstance(),
                        ImmutableListMultimap.of(
                                MapOutputCache.digestsOfMaps(job.job(), manifest)
                                        .get(0),
                                output),
                        map -> true);
        planner.run(
                RunTasks.newBuilder().setJobId("job").addTasks(0).addTasks(1).build());
        tick(1);
        assertThat(stages).extracting(TaskSet::round).containsExactly(1);
    }

    private void tick(int times) {
        for (int time = 0; time < times; time++) {
            planner.tick();
            var unused = planner.takeStaleShuffles();
            stages.addAll(planner.step().stages());
        }
    }

    private void failTheReduceOn(MachineInfo machine) {
        TaskSet stage = stages.get(stages.size() - 1);
        assertThat(job.start(stage.number(), 0, ++lastRun, machine.executor())).isPresent();
        planner.diskFailed(job.job().serial(), lastRun, "No space left on device", true);
        job.runEnded(lastRun, false);
        job.stageEnded(stage.number(), Optional.empty());
        tick(1);
    }

    private void assertThatTheMapStaysReused() {
        tick(2 * FIVE_SECONDS);
        assertThat(planner.keptShuffles()).containsExactly(KEPT);
        assertThat(stages).noneMatch(stage -> stage.round() == 0);
    }

    @Test
    void itComputesTheMapSoThatTheRestOfTheKeptShuffleGoes() {
        reuseAMapOfAShuffleOf(100 * MAP_BYTES);
        failTheReduceOn(A1);
        tick(FIVE_SECONDS);
        failTheReduceOn(A2);

        tick(2 * FIVE_SECONDS);

        assertThat(planner.keptShuffles()).isEmpty();
        assertThat(stages).last().extracting(TaskSet::round).isEqualTo(0);
    }

    @Test
    void butNotIfItReadsAllOfThatShuffle() {
        reuseAMapOfAShuffleOf(MAP_BYTES);
        failTheReduceOn(A1);
        tick(FIVE_SECONDS);
        failTheReduceOn(A2);

        assertThatTheMapStaysReused();
    }

    @Test
    void norWhileAMachineMayHaveRoom() {
        reuseAMapOfAShuffleOf(100 * MAP_BYTES);
        failTheReduceOn(A1);
        tick(FIVE_SECONDS);
        failTheReduceOn(A1);

        assertThatTheMapStaysReused();
    }

    @Test
    void norBeforeUnusedOutputsHaveHadTimeToMakeWay() {
        reuseAMapOfAShuffleOf(100 * MAP_BYTES);
        failTheReduceOn(A1);
        failTheReduceOn(A2);

        assertThatTheMapStaysReused();
    }
}
