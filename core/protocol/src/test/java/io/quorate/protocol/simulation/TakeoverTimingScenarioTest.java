package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.core.Timing;
import io.quorate.protocol.simulation.Machine.Defect;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When a standby starts, on a job of 2.2 GB that takes seven seconds. Times are simulated. */
class TakeoverTimingScenarioTest {
    private static final int MAPS = 520;
    private static final int LAST_TASK = MAPS + 8;
    private static final int TASK_MILLIS = 50;

    private final Scenario scenario = newScenario();

    @ParameterizedTest
    @ValueSource(ints = {MAPS, LAST_TASK})
    void aDarkSiteCostsOneMoreRunAndLittleOverASecond(int afterAttempts) {
        long faultFreeMillis = faultFreeMillis(TASK_MILLIS);
        long startMillis = scenario.nowMillis();
        FakeJob job = scenario.submit(job(scenario, TASK_MILLIS));
        scenario.awaitAttempts("a", afterAttempts);
        scenario.world.network().cut(scenario.site("a"));
        long darkAfterMillis = scenario.nowMillis() - startMillis;

        assertThat(scenario.awaitCommit(job)).isLessThan(darkAfterMillis + 1_300 + faultFreeMillis);
        assertThat(scenario.tasksRunAt("c")).hasSize(LAST_TASK + 1);
        assertThat(scenario.tasksRunAt("d")).isEmpty();
    }

    /** A standby that has not scanned cannot tell this from a pause that must cost nothing. */
    @Test
    void aSiteThatGoesDarkHalfwayCostsOneMoreRunAndNoMoreThanASilence() {
        long faultFreeMillis = faultFreeMillis(TASK_MILLIS);
        long startMillis = scenario.nowMillis();
        FakeJob job = scenario.submit(job(scenario, TASK_MILLIS));
        scenario.awaitAttempts("a", MAPS / 2);
        scenario.world.network().cut(scenario.site("a"));
        long darkAfterMillis = scenario.nowMillis() - startMillis;

        assertThat(scenario.awaitCommit(job))
                .isLessThan(2 * faultFreeMillis)
                .isLessThan(darkAfterMillis + Timing.DEFAULT.silenceMillis() + faultFreeMillis);
        assertThat(scenario.tasksRunAt("c")).hasSize(LAST_TASK + 1);
        assertThat(scenario.tasksRunAt("d")).isEmpty();
    }

    @Test
    void aShortPauseCostsNoWork() {
        FakeJob job = scenario.submit(job(scenario, TASK_MILLIS));
        pauseA(MAPS / 2, 700);
        scenario.awaitCommit(job);

        assertThat(scenario.tasksRunAt("c")).isEmpty();
    }

    @Test
    void longerPausesCostNoWorkEitherAndAreHeldAgainstNobody() {
        FakeJob job = scenario.submit(job(scenario, TASK_MILLIS));
        pauseA(MAPS * 2 / 5, 1_500);
        scenario.pass(500);
        pauseA(0, 1_500);
        scenario.awaitCommit(job);

        assertThat(scenario.tasksRunAt("c")).isEmpty();
        assertThat(scenario.view("c", job).getActiveSitesList()).containsExactly("a", "b");
        assertThat(scenario.distrustedBy("c")).isEmpty();
    }

    @Test
    void aStandbyThatWasPausedItselfBeginsNothing() {
        FakeJob job = scenario.submit(job(scenario, TASK_MILLIS));
        scenario.awaitAttempts("a", MAPS / 2);
        scenario.site("c").pause();
        scenario.pass(3_000);
        scenario.site("c").resume();
        scenario.awaitCommit(job);

        assertThat(scenario.tasksRunAt("c")).isEmpty();
    }

    @Test
    void garbageInTheLastTaskCostsOneMoreRunAndNoWait() {
        long faultFreeMillis = faultFreeMillis(TASK_MILLIS);
        afflictA(Defect.REPEATS_ERROR, LAST_TASK);

        assertThat(scenario.run(job(scenario, TASK_MILLIS))).isLessThan(2 * faultFreeMillis);
    }

    @ParameterizedTest
    @ValueSource(ints = {MAPS, LAST_TASK})
    void oneFlipInAReduceIsMendedWithoutAStandby(int task) {
        scenario.strikeOnce("a", task, Defect.FLIPS_BITS);
        scenario.run(job(scenario, TASK_MILLIS));

        assertThat(scenario.tasksRunAt("a")).hasSizeGreaterThan(LAST_TASK + 1);
        assertThat(scenario.tasksRunAt("c")).isEmpty();
    }

    @Test
    void aSiteWithOneMachineThatRepeatsItsErrorIsReplacedAfterOneMoreAttempt() {
        Scenario small = new Scenario(World.Shape.of(1, 1), Scenario.MAPS);
        small.engine("a").machines().get(0).afflict(Defect.REPEATS_ERROR, task -> task == Scenario.TASKS - 1, 99);
        small.submit(small.job("night"));
        small.awaitAttempts("a", Scenario.TASKS + 1);
        small.pass(200);

        assertThat(small.engine("c").isBusy()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {MAPS, LAST_TASK})
    void aSiteThatKeptPaceAndThenBeginsNoReduceCostsLittleMoreThanADarkOne(int fromTask) {
        long faultFreeMillis = faultFreeMillis(3_000);
        scenario.site("a").turnByzantine().boasts = true;
        afflictA(Defect.NEVER_FINISHES, fromTask);

        assertThat(scenario.run(job(scenario, 3_000))).isLessThan(faultFreeMillis * 21 / 10);
        assertThat(scenario.tasksRunAt("d")).isEmpty();
    }

    @Test
    void aSiteThatNeedsASecondWaveOfReducesCausesNoTakeover() {
        Scenario wide = new Scenario(World.Shape.of(1, 10), 360);
        List<Long> millisByRound = List.of(20_000L, 300_000L, 250_000L);
        wide.world
                .nodes()
                .forEach(node -> node.engine().taskMillis =
                        (open, task) -> millisByRound.get(open.job.layout().roundOf(task)));
        wide.engine("a").kill(wide.engine("a").machines().get(0));
        wide.run(new FakeJob("night", "night", wide.dataset, List.of(20, 1), 667_000_000)
                .preferring(wide.world.federation().sites()));

        assertThat(wide.tasksRunAt("c")).isEmpty();
    }

    @Test
    void oneLateMapAtASiteThatKeepsPaceCausesNoTakeover() {
        scenario.engine("a").taskMillis = (open, task) -> task == 20 ? 12_000 : 200;
        scenario.run(job(scenario, 200));

        assertThat(scenario.tasksRunAt("c")).isEmpty();
    }

    /** The maps take 130 s. The last of them has its vote from b then, and an allowance of 52 s. */
    @ParameterizedTest
    @CsvSource({"0, 141000", "400, 184000", "519, 184000"})
    void aMapThatIsWithheldAtFullPaceGetsNoLongerThanTheLast(int map, long takeoverMillis) {
        scenario.site("a").turnByzantine().boasts = true;
        scenario.engine("a").machines().get(0).slots++;
        scenario.strikeOnce("a", map, Defect.NEVER_FINISHES);
        FakeJob job = scenario.submit(job(scenario, 1_000));
        scenario.pass(takeoverMillis);

        assertThat(scenario.engine("c").isBusy()).isTrue();
        // Two and a half runs of 132 s.
        assertThat(scenario.awaitCommit(job)).isLessThan(330_000);
        assertThat(scenario.tasksRunAt("d")).isEmpty();
    }

    /** Until the standby starts, its votes are those of a correct site that is slow. */
    @ParameterizedTest
    @CsvSource({"20, 300", "100, 200", "1000, 120", "1000, 150", "1000, 155", "1000, 1000", "10000, 150"})
    void aLiarThatCrawlsAndKeepsItsLastVoteCostsTwoAndAHalfRunsAndTenSecondsAtMost(int taskMillis, int pacePercent) {
        long faultFreeMillis = faultFreeMillis(taskMillis);
        scenario.site("a").turnByzantine().boasts = true;
        scenario.engine("a").pacePercent = pacePercent;
        afflictA(Defect.NEVER_FINISHES, LAST_TASK);

        assertThat(scenario.run(job(scenario, taskMillis))).isLessThan(faultFreeMillis * 5 / 2 + 10_000);
        assertThat(scenario.tasksRunAt("d")).isEmpty();
    }

    @Test
    void aSiteThatFallsBehindOnTheMapsGetsOneAllowance() {
        scenario.site("a").turnByzantine().boasts = true;
        afflictA(Defect.NEVER_FINISHES, 4);
        scenario.submit(job(scenario, 1_000));
        scenario.pass(11_500);

        assertThat(scenario.engine("c").isBusy()).isTrue();
    }

    /** A run takes 780 s, in which the reduces are one wave. A withheld one would cost 1,870 s without the deadline. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeadlineStartsAStandbyOnlyIfAWaveOfReducesIsNotFinished(boolean withheld) {
        Scenario wide = new Scenario(World.Shape.of(1, 10), 440);
        List<Long> millisByRound = List.of(20_000L, 305_000L, 1_000L);
        for (Node node : wide.world.nodes()) {
            node.engine().taskMillis = (open, task) -> {
                int round = open.job.layout().roundOf(task);
                return millisByRound.get(round) + (round == 1 ? task % 20 * 1_800 : 0);
            };
        }
        if (withheld) {
            wide.strikeOnce("a", 447, Defect.NEVER_FINISHES);
        }
        long millis = wide.run(new FakeJob("night", "night", wide.dataset, List.of(20, 1), 667_000_000)
                .preferring(wide.world.federation().sites())
                .withDeadline(1_900_000));

        assertThat(millis).isLessThan(1_700_000);
        assertThat(wide.tasksRunAt("c").isEmpty()).isEqualTo(!withheld);
    }

    private void afflictA(Defect defect, int fromTask) {
        scenario.engine("a")
                .machines()
                .forEach(machine -> machine.afflict(defect, task -> task >= fromTask, Integer.MAX_VALUE));
    }

    private void pauseA(int afterAttempts, long millis) {
        scenario.awaitAttempts("a", afterAttempts);
        scenario.site("a").pause();
        scenario.pass(millis);
        scenario.site("a").resume();
    }

    private static long faultFreeMillis(int taskMillis) {
        Scenario plain = newScenario();
        return plain.run(job(plain, taskMillis));
    }

    private static Scenario newScenario() {
        return new Scenario(World.Shape.of(1, 2), MAPS);
    }

    private static FakeJob job(Scenario scenario, int taskMillis) {
        return new FakeJob("night", "night", scenario.dataset, List.of(8, 1))
                .preferring(scenario.world.federation().sites())
                .taking(taskMillis);
    }
}
