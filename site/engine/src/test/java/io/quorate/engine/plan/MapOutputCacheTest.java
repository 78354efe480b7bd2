package io.quorate.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.ProbeResult;
import io.quorate.engine.model.ProbeResult.Finding;
import io.quorate.engine.model.SetAsideRange;
import io.quorate.exchange.OutputId;
import io.quorate.protocol.evidence.Limits;
import io.quorate.protocol.wire.KeptOutputs;
import io.quorate.protocol.wire.OpenJob;
import io.quorate.protocol.wire.Specification;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What makes kept outputs go, where a real engine would need days or a full disk. */
class MapOutputCacheTest {
    private static final MachineInfo A1 = new MachineInfo("1", "a1", "a1", 1);
    private static final MachineInfo A2 = new MachineInfo("2", "a2", "a2", 1);

    private static final Specification JOB =
            Specification.newBuilder().setMaps(2).addPartitions(1).build();

    private static Planner planner() {
        Planner planner =
                new Planner(Optional.empty(), 1, new MapOutputCache.Settings(1_000, Duration.ofMillis(500)), 0);
        List.of(A1, A2).forEach(machine -> probe(planner, machine, Finding.PASSED, ""));
        return planner;
    }

    private static void probe(Planner planner, MachineInfo machine, Finding finding, String description) {
        planner.heartbeat(new Heartbeat(machine, false, false, List.of(new ProbeResult(finding, description))));
    }

    /** Keeps a job under a root of its own, with an output on each of the machines. */
    private static void keep(Planner planner, int job, MachineInfo... holders) {
        keep(planner, "root-" + job, job, holders);
    }

    private static void keep(Planner planner, String root, int job, MachineInfo... holders) {
        KeptGroup outputs = new KeptGroup();
        for (MachineInfo holder : holders) {
            RoundState.Place place = new RoundState.Place(new OutputId(job, 0), 0, holder);
            outputs.add(
                    ByteString.copyFromUtf8(holder.name()), new MapOutputCache.Output(List.of(0), List.of(), place, 1));
        }
        planner.kept()
                .keep(
                        new MapOutputCache.Key(ByteString.EMPTY, root, ByteString.EMPTY),
                        KeptOutputs.getDefaultInstance(),
                        outputs,
                        map -> true);
    }

    private static List<Integer> keptJobs(Planner planner) {
        planner.tick();
        return planner.kept()
                .places()
                .map(place -> (int) place.id().owner())
                .distinct()
                .sorted()
                .toList();
    }

    @Test
    void setAsideRecordsGiveWayBeforeAnyOutputAndGoWithTheirs() {
        Planner planner = planner();
        for (int job = 1; job <= 3; job++) {
            var records = new SetAsideRecords(A1, List.of(new SetAsideRange(job, 0, 1, 0, 0, 900)));
            var place = new RoundState.Place(new OutputId(job, 0), 0, A1);
            KeptGroup outputs = new KeptGroup();
            outputs.add(
                    ByteString.copyFromUtf8("map " + job),
                    new MapOutputCache.Output(List.of(0), List.of(), place, 1, Optional.of(records), 900));
            planner.kept()
                    .keep(
                            new MapOutputCache.Key(ByteString.EMPTY, "root", ByteString.EMPTY),
                            KeptOutputs.getDefaultInstance(),
                            outputs,
                            map -> true);
        }
        assertThat(keptJobs(planner)).containsExactly(1, 2, 3);
        assertThat(planner.kept().jobsWithRecords()).containsExactlyInAnyOrder(2, 3);

        planner.kept().drop(ByteString.EMPTY, ByteString.copyFromUtf8("map 2"), List.of(1));
        assertThat(keptJobs(planner)).containsExactly(1, 2, 3);
        assertThat(planner.kept().jobsWithRecords()).containsExactly(3);

        planner.quarantine(List.of("a1"));
        assertThat(keptJobs(planner)).isEmpty();
        assertThat(planner.kept().jobsWithRecords()).isEmpty();
    }

    @Test
    void anEarlierNightGivesWayToTheRecordsOfTheOneThatIsPrepared() {
        Planner planner = planner();
        for (int night = 1; night <= 2; night++) {
            var records = new SetAsideRecords(A1, List.of(new SetAsideRange(night, 0, 1, 0, 0, 800)));
            var place = new RoundState.Place(new OutputId(night, 0), 0, A1);
            KeptGroup outputs = new KeptGroup();
            outputs.add(
                    ByteString.EMPTY,
                    new MapOutputCache.Output(List.of(0), List.of(), place, 800, Optional.of(records), 800));
            var key = new MapOutputCache.Key(ByteString.EMPTY, "night-" + night, ByteString.EMPTY);
            planner.kept().keep(key, KeptOutputs.getDefaultInstance(), outputs, map -> true);
        }

        assertThat(keptJobs(planner)).containsExactly(2);
        assertThat(planner.kept().jobsWithRecords()).containsExactly(2);
    }

    @Test
    void moreOutputsAreKeptThanOneStripeMayHaveTasks() {
        Planner planner = planner();
        var place = new RoundState.Place(new OutputId(1, 0), 0, A1);
        var output = new MapOutputCache.Output(IntStream.range(0, 8).boxed().toList(), List.of(), place, 1);
        KeptGroup outputs = new KeptGroup();
        IntStream.rangeClosed(0, Limits.MAX_TASKS / 8)
                .forEach(map -> outputs.add(ByteString.copyFromUtf8("map " + map), output));
        var key = new MapOutputCache.Key(ByteString.EMPTY, "root", ByteString.EMPTY);
        planner.kept().keep(key, KeptOutputs.getDefaultInstance(), outputs, map -> true);

        assertThat(keptJobs(planner)).containsExactly(1);
    }

    @Test
    void outputsGoWhenTheyAreTooOld() {
        Planner planner = planner();
        keep(planner, 1, A1);
        planner.kept().setTime(300);
        keep(planner, 2, A1);
        planner.kept().setTime(501);

        assertThat(keptJobs(planner)).containsExactly(2);
    }

    @Test
    void aClientCannotMakeASiteKeepEverMoreLayouts() {
        Planner planner = planner();
        IntStream.rangeClosed(0, Limits.MAX_KEPT_LAYOUTS).forEach(job -> keep(planner, job, A1));

        assertThat(keptJobs(planner)).hasSize(Limits.MAX_KEPT_LAYOUTS).doesNotContain(0);
    }

    @Test
    void everyOutputOnAFullDiskMakesWay() {
        Planner planner = planner();
        keep(planner, 1, A1, A2);
        keep(planner, 2, A2);
        probe(planner, A1, Finding.SCRATCH_FULL, "its scratch folder cannot be written: No space left on device");
        assertThat(planner.kept().places()).map(RoundState.Place::holder).containsExactly(A2, A2);
    }

    @Test
    void aPreparedOutputIsAwayUntilAnExecutorOfItsMachineFindsIt() {
        Planner planner = planner();
        keep(planner, 1, A1);
        Set<OutputId> ids = Set.of(new OutputId(1, 0));
        MachineInfo successor = new MachineInfo("3", "a1", "a1", 1);

        planner.executorRemoved(A1.executor());
        planner.kept().found(A2, ids);
        assertThat(findOfA1(planner)).isEmpty();

        planner.kept().found(successor, ids);
        assertThat(findOfA1(planner)).isEmpty();
        probe(planner, successor, Finding.PASSED, "");
        assertThat(findOfA1(planner)).contains(successor);
    }

    @Test
    void aJobWaitsForTheLastEnginesMachinesOnlyWhileTheyKeepComing() {
        Planner last = planner();
        KeptGroup outputs = new KeptGroup();
        for (MachineInfo holder : List.of(A1, A2)) {
            var place = new RoundState.Place(new OutputId(1, 0), 0, holder);
            outputs.add(
                    ByteString.copyFromUtf8(holder.name()), new MapOutputCache.Output(List.of(0), List.of(), place, 1));
        }
        var key = new MapOutputCache.Key(MapOutputCache.layoutOf(JOB), "root", ByteString.EMPTY);
        last.kept().keep(key, KeptOutputs.getDefaultInstance(), outputs, map -> true);
        Planner next = new Planner();
        next.kept().restore(last.kept().takeList().orElseThrow());
        Reuse reuse = reuseAt(next, true);
        IntStream.range(0, 30).forEach(any -> next.tick());
        probe(next, A1, Finding.PASSED, "");
        IntStream.range(0, 9).forEach(any -> next.tick());

        assertThat(reuse.awaitsMachines()).isTrue();
        assertThat(reuseAt(next, false).awaitsMachines()).isFalse();
        next.tick();
        assertThat(reuse.awaitsMachines()).isFalse();
    }

    private static Reuse reuseAt(Planner planner, boolean reusesPrepared) {
        OpenJob job = OpenJob.newBuilder()
                .setJobId("reuses " + reusesPrepared)
                .setSpecification(JOB)
                .setReusePrepared(reusesPrepared)
                .build();
        planner.open(job, List.of());
        return planner.find(job.getJobId()).orElseThrow().reuse();
    }

    @Test
    void anOutputThatIsAwayCanBeVoided() {
        Planner planner = planner();
        keep(planner, 1, A1);
        assertThat(planner.kept().takeList()).isPresent();
        planner.executorRemoved(A1.executor());

        planner.kept().drop(ByteString.EMPTY, ByteString.copyFromUtf8("a1"), List.of(0));

        assertThat(planner.kept().takeVoid()).isTrue();
        assertThat(keptJobs(planner)).isEmpty();
    }

    @Test
    void otherOutputsGoWithTheirExecutor() {
        Planner planner = planner();
        keep(planner, "", 1, A1);
        planner.executorRemoved(A1.executor());
        assertThat(keptJobs(planner)).isEmpty();
    }

    private static Optional<MachineInfo> findOfA1(Planner planner) {
        return planner.kept()
                .find(any -> true, ByteString.copyFromUtf8("a1"), List.of(0))
                .map(output -> output.place().holder());
    }
}
