package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.simulation.Setting.Sharing;
import io.quorate.protocol.wire.JobTimes;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a fault costs when all four sites share a job, so that a takeover reads no input. Times are simulated. */
class SharedNightScenarioTest {
    private static final List<String> SITES = List.of("a", "b", "c", "d");

    /** Without a fault the standard night takes 5.2 s, and the target-shaped one 260 s. */
    @ParameterizedTest
    @CsvSource({
        "STANDARD, DARK, 6700",
        "STANDARD, GARBAGE, 6500",
        "STANDARD, HANGS, 11000",
        "STANDARD, WITHHOLDS_STATEMENTS, 11500",
        "TARGET_SHAPED, DARK, 310000",
        "TARGET_SHAPED, GARBAGE, 320000"
    })
    void aFaultAddsLittleAtAnyMoment(Setting setting, Mishap mishap, long mostMillis) {
        long runMillis = TakeoverTable.faultFreeMillis(setting, Sharing.FOUR_OWNERS);
        List<Integer> percents = List.of(10, 91, 70, 96);
        for (int index = 0; index < SITES.size(); index++) {
            long atMillis = runMillis * percents.get(index) / 100;
            assertThat(TakeoverTable.run(setting, Sharing.FOUR_OWNERS, mishap, SITES.get(index), atMillis)
                            .millis())
                    .isLessThan(mostMillis);
        }
    }

    /** The sites take turns as the outcome's first proposer too. */
    @ParameterizedTest
    @ValueSource(strings = {"a", "b", "c", "d"})
    void aShortNightDoesNotWaitForADarkSiteToFallSilent(String dark) {
        Scenario scenario = Setting.STANDARD.newScenario(Sharing.FOUR_OWNERS);
        SITES.forEach(site -> scenario.engine(site).pacePercent = 25);
        FakeJob job = scenario.submit(Setting.STANDARD.job(scenario, Sharing.FOUR_OWNERS));
        scenario.awaitAttempts(dark, job.stripes().tasks() / 2);
        scenario.world.network().cut(scenario.site(dark));

        assertThat(scenario.awaitCommit(job)).isLessThan(2_700);
    }

    @Test
    void anIdleSurvivorTakesOverOnceThreeQuickHeartbeatsAreMissing() {
        Scenario scenario = Setting.STANDARD.newScenario(Sharing.FOUR_OWNERS);
        FakeJob job = scenario.submit(Setting.STANDARD.job(scenario, Sharing.FOUR_OWNERS));
        Mishap.WITHHOLDS_STATEMENTS.befall(scenario, job, "a");
        scenario.pass(7_000);
        assertThat(scenario.explanation("c", job)).doesNotContain("takes over");
        scenario.world.network().cut(scenario.site("a"));
        scenario.pass(390);

        assertThat(scenario.explanation("c", job)).contains("takes over stripe 0: site a has gone quiet");
    }

    /** The darkness begins at each point between two heartbeats. */
    @ParameterizedTest
    @ValueSource(ints = {0, 20, 40, 60, 80})
    void idleSurvivorsNoticeADarkSiteSoonerThoughNotAHeartbeatThatIsLessLate(int laterMillis) {
        Scenario scenario = Setting.STANDARD.newScenario(Sharing.FOUR_OWNERS);
        FakeJob job = scenario.submit(Setting.STANDARD.job(scenario, Sharing.FOUR_OWNERS));
        Mishap.WITHHOLDS_STATEMENTS.befall(scenario, job, "a");
        scenario.pass(7_000 + laterMillis);
        scenario.world.network().cut(scenario.site("a"));

        scenario.pass(190);
        assertThat(scenario.explanation("c", job)).doesNotContain("takes over");
        scenario.pass(105);
        assertThat(scenario.explanation("c", job)).contains("takes over stripe 0: site a has gone quiet");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b", "c", "d"})
    void aSiteThatIsAFifthSlowerStartsNoStandby(String slow) {
        for (Sharing sharing : List.of(Sharing.FOUR_OWNERS, Sharing.QUARTER_END)) {
            TakeoverTable.Cost cost = TakeoverTable.run(Setting.STANDARD, sharing, Mishap.A_FIFTH_SLOWER, slow, 0);

            assertThat(cost.startedAStandby()).isFalse();
            assertThat(cost.extraTasks()).isZero();
        }
    }

    @Test
    void aTakeoverDoesNotWaitForTheSingleTaskThatEndsASitesOwnStripe() {
        Scenario scenario = new Scenario();
        FakeJob job = scenario.stripedJob("night", 6, List.of(2, 1));
        SITES.forEach(site -> scenario.engine(site).taskMillis = (open, task) -> job.roundOf(task) == 2 ? 60_000 : 500);
        scenario.submit(job);
        scenario.awaitAttempts("a", 1);
        scenario.world.network().cut(scenario.site("a"));
        scenario.pass(50_000);

        assertThat(scenario.tasksRunAt("c")).as("stripe 0 is a's and b's").contains(0);
        assertThat(scenario.tasksRunAt("c")).noneMatch(task -> job.roundOf(task) == 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {125, 150, 200, 250, 300})
    void aLiarThatCrawlsAndSignsNothingCostsUnderFifteenSeconds(int pacePercent) {
        Scenario scenario = Setting.STANDARD.newScenario(Sharing.FOUR_OWNERS);
        FakeJob job = scenario.submit(Setting.STANDARD.job(scenario, Sharing.FOUR_OWNERS));
        Mishap.WITHHOLDS_STATEMENTS.befall(scenario, job, "a");
        scenario.engine("a").pacePercent = pacePercent;

        assertThat(scenario.awaitCommit(job)).isLessThan(15_000);
    }

    @Test
    void thePartnersOfASiteThatSpoilsEveryReduceRepeatOnlyAFew() {
        Scenario scenario = Setting.STANDARD.newScenario(Sharing.FOUR_OWNERS);
        FakeJob job = Setting.STANDARD.job(scenario, Sharing.FOUR_OWNERS);
        Setting.afflict(scenario, "a", Machine.Defect.REPEATS_ERROR, task -> job.roundOf(task) > 0);
        scenario.run(job);

        for (String site : List.of("b", "c", "d")) {
            List<Integer> tasks = scenario.tasksRunAt(site);
            assertThat(tasks.size() - tasks.stream().distinct().count())
                    .as("of 16 at site " + site)
                    .isLessThan(7);
        }
    }

    /** Tasks end one by one, as on real machines, and their output earns few messages. */
    @Test
    void disputesOverEveryMapLeaveCreditForTheTakeoversMessages() {
        Scenario scenario = Setting.STANDARD.newScenario(Sharing.FOUR_OWNERS);
        SITES.forEach(site -> scenario.engine(site).jitterPercent = 100);
        SITES.forEach(site -> scenario.engine(site).pacePercent = 40);
        FakeJob job = Setting.STANDARD.job(scenario, Sharing.FOUR_OWNERS).writing(400_000, 2_000);
        scenario.afflictAll("a", Machine.Defect.REPEATS_ERROR);
        scenario.run(job);

        JobTimes times = scenario.view("c", job).getTimes();
        assertThat(times.getDecidedMillis() - times.getStripes(0).getRounds(2).getLastTaskMillis())
                .isLessThan(800);
    }

    @Test
    void aSiteOnABusyHostMayBeTwiceAsLateAtTheEndAsItWasBefore() {
        Scenario scenario = Setting.STANDARD.newScenario(Sharing.FOUR_OWNERS);
        FakeJob job = scenario.submit(Setting.STANDARD.job(scenario, Sharing.FOUR_OWNERS));
        pauseA(scenario, 100, 1_000);
        pauseA(scenario, job.stripes().tasks() / 2 - 3, 1_600);

        assertNoExtraWork(scenario, job);
    }

    @Test
    void aSmallJobStartsNoStandbyForASiteThatIsUnheardForThreeSeconds() {
        Scenario scenario = new Scenario();
        FakeJob job =
                scenario.submit(scenario.stripedJob("night", 6, List.of(2, 1)).taking(50));
        pauseA(scenario, 10, 3_000);

        assertNoExtraWork(scenario, job);
    }

    @Test
    void aSiteThatIsReplacedDuringAShortPauseGetsNoDemerit() {
        Scenario scenario = Setting.STANDARD.newScenario(Sharing.FOUR_OWNERS);
        FakeJob job = scenario.submit(Setting.STANDARD.job(scenario, Sharing.FOUR_OWNERS));
        pauseA(scenario, job.stripes().tasks() / 2 - 1, 700);
        scenario.awaitCommit(job);

        assertThat(SITES).anyMatch(site -> scenario.explanation(site, job).contains("site a has gone quiet"));
        assertThat(SITES).flatMap(scenario::distrustedBy).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "until it ends, a pause looks like the loss of the site, for which a short night does not wait",
            withExceptions = AssertionError.class)
    void aShortPauseAtTheEndStartsNoStandby() {
        Scenario scenario = Setting.STANDARD.newScenario(Sharing.FOUR_OWNERS);
        FakeJob job = scenario.submit(Setting.STANDARD.job(scenario, Sharing.FOUR_OWNERS));
        pauseA(scenario, job.stripes().tasks() / 2 - 1, 700);

        assertNoExtraWork(scenario, job);
    }

    private static void pauseA(Scenario scenario, int afterAttempts, long millis) {
        scenario.awaitAttempts("a", afterAttempts);
        scenario.site("a").pause();
        scenario.pass(millis);
        scenario.site("a").resume();
    }

    private static void assertNoExtraWork(Scenario scenario, FakeJob job) {
        scenario.awaitCommit(job);
        SITES.forEach(site -> assertThat(scenario.attempts(site).size())
                .isEqualTo(job.stripes().tasks() / 2));
    }
}
