package io.quorate.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.TaskBatch;
import io.quorate.protocol.wire.Specification;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What one lost or slow machine makes a site of ten machines do again, and when. */
class BadMachineTest {
    private static final int MACHINES = 10;
    private static final String BAD = "a0";

    private final FakeSpark spark = new FakeSpark();

    private void startJob(int cores, int maps, int reduces) {
        IntStream.range(0, MACHINES).forEach(index -> spark.join("a" + index, cores));
        spark.ask(false, IntStream.range(0, spark.open(maps, reduces).tasks()).toArray());
        spark.startAll();
    }

    /** Every running task ends, and the next ones start. */
    private void runAWave() {
        List.copyOf(spark.running).forEach(run -> spark.make(run::advance));
        spark.startAll();
    }

    private void runUntilTheReducesStart() {
        while (spark.running.stream().noneMatch(run -> run.round > 0)) {
            assertThat(spark.running).isNotEmpty();
            runAWave();
        }
    }

    /** Returns the tasks that it had computed. */
    private List<Integer> loseTheMachine() {
        List<Integer> computed = computedByTheMachine();
        spark.kill(BAD);
        spark.startAll();
        return computed;
    }

    private List<Integer> computedByTheMachine() {
        return spark.computed().stream()
                .filter(task -> spark.latest.get(task).getMachine().equals(BAD))
                .toList();
    }

    /** The reduces say that they wait for it, and those that are told to stop do so. */
    private void suspectTheMachine() {
        spark.setSilent(BAD);
        spark.tick(1);
        for (FakeSpark.Run run : runsOf(1)) {
            if (!run.machine.name().equals(BAD) && run.sayThatItStillFetches()) {
                spark.make(run::advance);
            }
        }
        spark.startAll();
    }

    private boolean holdsOutputs() {
        return spark.planner.holdsOutputs(spark.machine(BAD).executor());
    }

    private List<FakeSpark.Run> runsOf(int round) {
        return spark.running.stream().filter(run -> run.round == round).toList();
    }

    private static List<Integer> tasks(int count) {
        return IntStream.range(0, count).boxed().toList();
    }

    @Test
    void mapsThatAreLostInMidScanRunAgainSideBySideBeforeAnyReduceStarts() {
        startJob(1, 240, 4);
        IntStream.range(0, 7).forEach(any -> runAWave());
        assertThat(spark.started.get(0).tasks()).hasSize(3);

        List<Integer> lost = loseTheMachine();

        int before = spark.started.size();
        spark.finishAll();
        assertThat(spark.started.subList(before, before + MACHINES))
                .map(TaskBatch::tasks)
                .containsAll(lost.stream().map(List::of).toList());
        assertThat(lost).hasSize(7);
        assertThat(spark.computed()).containsExactlyInAnyOrderElementsOf(Iterables.concat(tasks(244), lost));
        assertThat(spark.started).filteredOn(batch -> batch.round() == 1).hasSize(4);
        assertThat(spark.started).noneMatch(TaskBatch::isolated);
    }

    @Test
    void onlyTheLostMachinesReduceAndThoseThatStillFetchStartAgain() {
        startJob(1, 20, MACHINES);
        runUntilTheReducesStart();
        int ofLostMachine = runsOf(1).get(0).task();
        FakeSpark.Run fetching = runsOf(1).get(1);
        List<FakeSpark.Run> others = runsOf(1).subList(2, MACHINES);
        others.forEach(FakeSpark.Run::fetchAll);
        spark.started.clear();

        List<Integer> lost = loseTheMachine();
        fetching.sayThatItStillFetches();
        spark.finishAll();

        assertThat(spark.started)
                .noneMatch(TaskBatch::isolated)
                .flatMap(TaskBatch::tasks)
                .containsExactlyInAnyOrderElementsOf(Iterables.concat(lost, List.of(ofLostMachine, fetching.task())));
        assertThat(spark.latest.keySet()).containsAll(tasks(20 + MACHINES));
    }

    @Test
    void aSuspectsMapsAreMadeBesideItOnJustEnoughCoresAndNoReduceStartsMeanwhile() {
        startJob(1, 20, 2 * MACHINES);
        runUntilTheReducesStart();
        List<Integer> held = computedByTheMachine();
        spark.started.clear();

        suspectTheMachine();

        assertThat(spark.started).flatMap(TaskBatch::tasks).hasSize(2).containsExactlyElementsOf(held);
        assertThat(runsOf(1)).hasSize(MACHINES - 2);
        assertThat(holdsOutputs()).isTrue();
        spark.finishAll();
        spark.tick(1);
        spark.finishAll();
        assertThat(holdsOutputs()).isFalse();
        assertThat(spark.computed()).containsExactlyInAnyOrderElementsOf(Iterables.concat(tasks(40), held));
    }

    @Test
    void ifTheSuspectSpeaksItsOwnOutputsServeAndTheSpareMapsStop() {
        startJob(1, 20, 2 * MACHINES);
        runUntilTheReducesStart();
        suspectTheMachine();
        assertThat(runsOf(0)).isNotEmpty();

        spark.setSilent();
        spark.tick(1);
        spark.finishAll();

        assertThat(spark.computed()).containsExactlyInAnyOrderElementsOf(tasks(40));
    }

    @Test
    void aSpareMapThatTheCoordinatorHasMeanwhileDoubtedIsComputedThoughTheSuspectSpeaks() {
        startJob(1, 20, 2 * MACHINES);
        runUntilTheReducesStart();
        int doubted = computedByTheMachine().get(0);
        suspectTheMachine();

        spark.ask(true, doubted);
        spark.setSilent();
        spark.tick(1);
        spark.finishAll();

        assertThat(spark.computed()).containsExactlyInAnyOrderElementsOf(Iterables.concat(tasks(40), List.of(doubted)));
    }

    @Test
    void aSuspicionStopsTheYoungestReducesButALossStopsAllThatWait() {
        startJob(1, 20, MACHINES + 2);
        runUntilTheReducesStart();
        spark.tick(1);
        runsOf(1).subList(1, 3).forEach(run -> spark.make(run::advance));
        List<FakeSpark.Run> old = runsOf(1);
        spark.startAll();

        suspectTheMachine();

        assertThat(runsOf(1)).isEqualTo(old);
        loseTheMachine();
        assertThat(runsOf(1)).isNotEmpty().allMatch(FakeSpark.Run::sayThatItStillFetches);
    }

    /** They could end no sooner than the silence does, and nothing else would free a core. */
    @Test
    void ifAllReducesHaveRunLongOnlyAsManyAreStoppedAsTheSuspectsMapsNeedCores() {
        startJob(1, 20, MACHINES);
        runUntilTheReducesStart();
        spark.tick(17);
        List<FakeSpark.Run> old = runsOf(1);

        suspectTheMachine();
        spark.tick(1);

        assertThat(runsOf(0)).hasSize(2);
        assertThat(runsOf(1)).hasSize(MACHINES - 2).isSubsetOf(old);
        assertThat(runsOf(1).subList(1, MACHINES - 2)).noneMatch(FakeSpark.Run::sayThatItStillFetches);
    }

    @Test
    void ifMoreThanOneMachineInTenIsSilentNoneIsSuspected() {
        startJob(1, 20, MACHINES);
        runUntilTheReducesStart();

        spark.setSilent(BAD, "a1");

        spark.tick(3);
        spark.startAll();
        assertThat(runsOf(0)).isEmpty();
        assertThat(runsOf(1).subList(2, MACHINES)).noneMatch(FakeSpark.Run::sayThatItStillFetches);

        spark.noticeLongSilence();
        for (int tick = 0; tick < 2; tick++) {
            spark.tick(1);
            spark.finishAll();
        }
        assertThat(spark.latest).as("until they have been silent for long").hasSize(20 + MACHINES);
    }

    @Test
    void nothingRunsAgainIfEveryReduceHasItsInput() {
        startJob(1, 20, 2);
        runUntilTheReducesStart();
        spark.make(runsOf(1).get(0)::advance);
        spark.startAll();
        runsOf(1).forEach(FakeSpark.Run::fetchAll);

        assertThat(loseTheMachine()).isNotEmpty();

        spark.tick(2);
        spark.finishAll();
        assertThat(spark.computed()).containsExactlyInAnyOrderElementsOf(tasks(22));
    }

    @Test
    void aSecondLostMachineOfTenPutsItsTaskUnderSuspicion() {
        startJob(1, MACHINES, 1);
        int second = runsOf(0).get(1).task();

        loseTheMachine();
        spark.kill("a1");
        spark.finishAll();

        assertThat(spark.started)
                .filteredOn(TaskBatch::isolated)
                .flatMap(TaskBatch::tasks)
                .containsExactly(second);
    }

    @Test
    void aSlowMachineIsOvertakenOnAllItsCoresAtOnceAndGetsNoReduce() {
        startJob(4, 4 * MACHINES, 20);
        runsOf(0).stream().filter(run -> !run.machine.name().equals(BAD)).forEach(run -> spark.make(run::advance));
        spark.startAll();
        List<FakeSpark.Run> late = runsOf(0);

        spark.tick(4);
        spark.startAll();

        assertThat(runsOf(0)).hasSize(2 * 4);
        runsOf(0).stream().filter(run -> !late.contains(run)).forEach(run -> spark.make(run::advance));
        spark.finishAll();
        assertThat(spark.attempts())
                .hasSize(60)
                .noneMatch(attempt -> attempt.getMachine().equals(BAD));
    }

    @Test
    void aSiteOfFourMachinesSpeculatesToo() {
        assertThatALateMapGetsASecondAttempt(4);
    }

    @Test
    @ExpectedToFail(value = "Avoiding a sound machine would cost it too much", withExceptions = AssertionError.class)
    void soDoesASiteOfThree() {
        assertThatALateMapGetsASecondAttempt(3);
    }

    private void assertThatALateMapGetsASecondAttempt(int machines) {
        IntStream.range(0, machines).forEach(index -> spark.join("a" + index, 1));
        spark.ask(false, IntStream.range(0, spark.open(machines, 1).tasks()).toArray());
        spark.startAll();
        runsOf(0).stream().filter(run -> !run.machine.name().equals(BAD)).forEach(run -> spark.make(run::advance));
        spark.startAll();
        int late = runsOf(0).get(0).task();

        spark.tick(4);
        spark.startAll();

        assertThat(runsOf(0)).map(FakeSpark.Run::task).containsExactly(late, late);
    }

    @Test
    void ofManyMachinesThatSeemSlowOnlyTheWorstIsAvoidedAndNotForEver() {
        ExecutorRegistry executors = new ExecutorRegistry();
        IntStream.range(0, MACHINES).forEach(index -> executors.add(new MachineInfo("e" + index, "a" + index, "", 1)));
        Placement placement = new Placement(executors);

        executors.names().forEach(name -> placement.avoidAsSlow(name, name.equals("a3") ? 20 : 10));

        assertThat(placement.acceptable(TaskRequest.PLAIN))
                .map(MachineInfo::name)
                .hasSize(MACHINES - 1)
                .doesNotContain("a3");
        IntStream.range(0, 20).forEach(any -> placement.tick());
        assertThat(placement.acceptable(TaskRequest.PLAIN)).hasSize(MACHINES);
    }

    private static PaperSite startScan() {
        PaperSite site = new PaperSite(
                MACHINES,
                1,
                Specification.newBuilder()
                        .setMaps(80)
                        .setSplitBytes(1 << 20)
                        .setStripes(6)
                        .addPartitions(2));
        site.ask(site.mapsOf(0, 1, 2));
        return site;
    }

    /** Map N lies on machines N and N + 3, counted round the site. Returns with all maps done, machine 0 lost, and every core busy. */
    private static PaperSite loseAMachineWithLocalInput() {
        PaperSite site = new PaperSite(
                MACHINES, 1, Specification.newBuilder().setMaps(30).addPartitions(1));
        List<Integer> maps = site.job.batching().startLocating(tasks(30));
        site.job.batching().located(Maps.toMap(maps, BadMachineTest::hostsOf));
        site.ask(maps);
        site.finishAll();
        site.machines.forEach(site::occupy);
        site.ask(List.of(30));
        site.splitsRead.clear();
        site.lose(site.machines.get(0));
        site.tick();
        return site;
    }

    private static List<String> hostsOf(int map) {
        return List.of("m" + map % MACHINES, "m" + (map + 3) % MACHINES);
    }

    private static List<Integer> scannedBy(PaperSite site, MachineInfo machine) {
        return site.mapsOf(0).stream()
                .filter(map -> site.reported.get(map).equals(machine.name()))
                .toList();
    }

    /** The oldest runs end only after second attempts have overtaken them. Returns their machines. */
    private static List<MachineInfo> overtake(PaperSite site, int count) {
        List<PaperSite.Run> late =
                IntStream.range(0, count).mapToObj(any -> site.running.remove()).toList();
        for (int tick = 0; tick < 10; tick++) {
            site.tick();
            site.finishAll();
        }
        site.running.addAll(late);
        site.finishAll();
        return late.stream().map(run -> run.assignment.machine()).toList();
    }

    @Test
    void machinesThatWereLateInTheScanStillReadTheirRecordsThoughOneIsAvoided() {
        PaperSite site = startScan();
        IntStream.range(0, 70).forEach(any -> site.finishNext());
        MachineInfo latest = Iterables.getLast(overtake(site, 3));
        site.splitsRead.clear();

        site.ask(site.mapsOf(3));
        site.finishAll();

        assertThat(site.splitsRead).isEmpty();
        assertThat(scannedBy(site, latest))
                .isNotEmpty()
                .allMatch(map -> site.reported.get(site.mapsOf(3).get(map)).equals(latest.name()));
        site.ask(List.of(site.mapsOf(3).get(79) + 1, site.mapsOf(3).get(79) + 2));
        assertThat(site.running)
                .hasSize(2)
                .noneMatch(run -> run.assignment.machine().equals(latest));
    }

    @Test
    void everyMachineThatIsLateInReadingItsRecordsLosesThem() {
        PaperSite site = startScan();
        site.finishAll();
        site.ask(site.mapsOf(3));
        site.splitsRead.clear();

        List<MachineInfo> late = overtake(site, 2);

        assertThat(site.splitsRead)
                .containsExactlyInAnyOrderElementsOf(
                        Iterables.concat(scannedBy(site, late.get(0)), scannedBy(site, late.get(1))));
    }

    @Test
    void lostMapsWaitForTheMachinesThatHaveTheirInput() {
        PaperSite site = loseAMachineWithLocalInput();

        site.machines.subList(1, MACHINES).forEach(site::vacate);
        site.finishAll();

        assertThat(site.splitsRead).hasSize(3).allMatch(map -> hostsOf(map).contains(site.reported.get(map)));
    }

    @Test
    void butNotForLong() {
        PaperSite site = loseAMachineWithLocalInput();
        site.vacate(site.machines.get(1));
        site.finishAll();
        assertThat(site.splitsRead).isEmpty();

        IntStream.range(0, 5).forEach(any -> site.tick());
        site.finishAll();

        assertThat(site.splitsRead).hasSize(3);
    }

    @Test
    void aTakeoversMapsReadTheirInputAsSoonAsTheirRecordsAreLost() {
        PaperSite site = startScan();
        site.finishAll();
        site.splitsRead.clear();
        MachineInfo lost = site.machines.get(0);
        site.occupy(lost);
        site.ask(site.mapsOf(3));
        // This one never ends.
        site.running.remove();

        site.lose(lost);
        site.finishAll();

        assertThat(site.splitsRead).isNotEmpty().containsExactlyInAnyOrderElementsOf(scannedBy(site, lost));
    }
}
