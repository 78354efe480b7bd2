package io.quorate.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.quorate.engine.model.AttemptOutcome;
import io.quorate.engine.model.SetAsideOrders;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.RunTasks;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.TaskResult;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which maps read their input. The site has three machines of two cores, and its own stripes are 0, 1 and 2 of six. */
class OneScanTest {
    private static final int MAPS = 48;

    private final PaperSite site = new PaperSite(
            3,
            2,
            Specification.newBuilder()
                    .setMaps(MAPS)
                    .setSplitBytes(1 << 20)
                    .setStripes(6)
                    .addPartitions(2));

    private int task(int stripe, int map) {
        return site.mapsOf(stripe).get(map);
    }

    private void run(List<Integer> tasks) {
        site.ask(tasks);
        site.finishAll();
    }

    private void scan() {
        run(site.mapsOf(0, 1, 2));
        site.splitsRead.clear();
    }

    private void runAgain(int task) {
        site.ask(RunTasks.newBuilder().addTasks(task).setAgain(true).addAvoidMachines(site.reported.get(task)));
        site.finishAll();
    }

    private List<Integer> scannedBy(String machine) {
        return site.mapsOf(0).stream()
                .filter(map -> site.reported.get(map).equals(machine))
                .toList();
    }

    @Test
    void tieBreaksAndTakeoversReadNoInputAndAreAttemptsOfTheMachineThatScanned() {
        scan();
        run(List.of(task(3, 7)));
        run(site.mapsOf(3));
        run(site.mapsOf(4, 5));

        assertThat(site.splitsRead).isEmpty();
        for (int stripe = 3; stripe < 6; stripe++) {
            assertThat(Lists.transform(site.mapsOf(stripe), site.reported::get))
                    .isEqualTo(Lists.transform(site.mapsOf(0), site.reported::get));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void aLostVoteOfAnyStripeDiscardsAllOfThatMapsRecords(int stripe) {
        scan();
        run(List.of(task(3, 7)));
        String scanner = site.reported.get(7);
        runAgain(task(stripe, 7));
        assertThat(site.splitsRead).containsExactly(7);
        assertThat(site.reported.get(task(stripe, 7))).isNotEqualTo(scanner);

        run(site.mapsOf(4));
        assertThat(site.reported.get(task(4, 7))).isNotEqualTo(scanner);
        assertThat(site.splitsRead)
                .as("a scan's repeat sets records of its own aside, and a tie-break's does not")
                .isEqualTo(stripe == 0 ? List.of(7) : List.of(7, 7));
    }

    @Test
    void recordsServeNoSecondAttemptEvenIfItIsAskedForPlainly() {
        scan();
        site.ask(List.of(task(3, 7)));
        site.endNext(new TaskReport.NoOutput(
                new AttemptOutcome.Failed(AttemptReporter.trouble(PaperSite.JOB, 7, "", "damaged"))));
        run(List.of(task(3, 7)));
        assertThat(site.splitsRead).containsExactly(7);
    }

    @Test
    void onlyTheMapsOfALostOrQuarantinedMachineAreScannedAgainAndOnlyOnce() {
        scan();
        site.lose(site.machines.get(0));
        site.planner.quarantine(List.of("m1"));
        run(site.mapsOf(3));
        run(site.mapsOf(4));

        assertThat(site.splitsRead)
                .containsExactlyInAnyOrderElementsOf(Iterables.concat(scannedBy("m0"), scannedBy("m1")));
        assertThat(site.mapsOf(3, 4)).map(site.reported::get).containsOnly("m2");
    }

    @Test
    void aTakeoverInMidScanReadsNoSplitTwiceAndCostsNoStage() {
        site.ask(site.mapsOf(0, 1, 2));
        IntStream.range(0, 10).forEach(any -> site.finishNext());
        site.ask(site.mapsOf(3));
        while (!site.running.isEmpty()) {
            site.finishNext();
            site.tick();
        }
        assertThat(site.reported.keySet()).containsAll(site.mapsOf(0, 1, 2, 3));
        assertThat(site.splitsRead).hasSize(MAPS);
        assertThat(site.requests).hasSize(1);
    }

    @Test
    void aTakeoverUsesFreeCoresWhileTheScansLastMapHangs() {
        site.ask(site.mapsOf(0, 1, 2));
        site.ask(site.mapsOf(3));
        PaperSite.Run hanging = site.running.remove();
        PaperSite.Run slow = site.running.remove();
        site.finishAll();
        site.tick();
        site.running.add(slow);
        site.finishAll();
        site.tick();
        site.finishAll();
        assertThat(site.mapsOf(3))
                .filteredOn(task -> !site.reported.containsKey(task))
                .containsExactly(task(3, hanging.task()));
        assertThat(site.splitsRead).doesNotHaveDuplicates();
    }

    @Test
    void aTieBreakWaitsForTheScanOnlyForAWhile() {
        site.ask(site.mapsOf(0, 1, 2));
        int hanging = site.running.remove().task();
        site.ask(List.of(task(3, hanging), task(3, 20)));
        site.finishAll();
        assertThat(site.reported).containsKey(task(3, 20)).doesNotContainKey(task(3, hanging));

        IntStream.range(0, 7).forEach(any -> site.tick());
        site.finishAll();
        assertThat(site.reported).containsKey(task(3, hanging));
        assertThat(site.splitsRead).hasSize(MAPS).doesNotHaveDuplicates();
    }

    @Test
    void aSiteThatHasAllStripesOrOnlyBreaksTiesSetsNothingAside() {
        run(List.of(task(3, 7)));
        run(site.mapsOf(0, 1, 2, 3, 4, 5));
        assertThat(site.runs).allMatch(run -> run.taskBatch().setAside().equals(SetAsideOrders.NONE));
    }

    @Test
    void aFailureIsNotReportedFromAMapThatSetOtherStripesAside() {
        site.ask(site.mapsOf(0));
        int map = site.running.element().task();
        site.endNext(new TaskReport.NoOutput(new AttemptOutcome.Failed(Attempt.newBuilder()
                .setTask(map)
                .setResult(TaskResult.newBuilder().setFailure(FailureKind.FAILURE_KIND_EXCEPTION))
                .build())));
        assertThat(site.reported).isEmpty();

        site.finishAll();
        assertThat(site.reported).hasSize(MAPS);
        assertThat(Iterables.getLast(site.runs).taskBatch().setAside()).isEqualTo(SetAsideOrders.NONE);
    }
}
