package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.model.StripeOrders;
import io.quorate.protocol.simulation.Setting.Sharing;
import io.quorate.protocol.wire.JobView;
import io.quorate.protocol.wire.KeepOutputs;
import io.quorate.protocol.wire.SiteAssignment;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs whose maps were prepared, but for one in fifty. Their votes come all at once, and count like any others. */
class ReuseScenarioTest {
    private static final List<String> SITES = List.of("a", "b", "c", "d");

    private Scenario scenario;
    private FakeJob job;

    @ParameterizedTest
    @CsvSource({
        "STANDARD, ONE_STRIPE",
        "STANDARD, FOUR_OWNERS",
        "STANDARD, QUARTER_END",
        "TARGET_SHAPED, ONE_STRIPE",
        "TARGET_SHAPED, TWO_OWNERS",
        "TARGET_SHAPED, FOUR_OWNERS",
        "TARGET_SHAPED, QUARTER_END",
        "ONE_LONG_WAVE, ONE_STRIPE",
        "ONE_LONG_WAVE, FOUR_OWNERS",
        "MANY_WAVES, ONE_STRIPE",
        "MANY_WAVES, FOUR_OWNERS"
    })
    void withoutAFaultNoStandbyStartsAndOnlyTheTasksThatRanAreAttempts(Setting setting, Sharing sharing) {
        prepare(setting, sharing, 2);
        int keptAtA = scenario.engine("a").kept.size();
        scenario.run(job);

        SITES.forEach(site -> assertThat(scenario.explanation(site, job)).isEmpty());
        JobView view = scenario.view("a", job);
        assertThat(view.getReusedMapsMap()).containsEntry("a", keptAtA);
        assertThat(view.getAttemptsMap())
                .containsEntry("a", scenario.attempts("a").size());
    }

    @ParameterizedTest
    @CsvSource({"FOUR_OWNERS, 2, 1", "FOUR_OWNERS, 3, 1", "ONE_STRIPE, 2, 2", "ONE_STRIPE, 3, 2"})
    void aWrongKeptMapRunsAgainWithoutATakeoverIfTheOtherMachinesKeepUp(Sharing sharing, int keepers, int cores) {
        runWithAWrongKeptMap(sharing, keepers, cores);

        SITES.forEach(site -> assertThat(scenario.explanation(site, job)).doesNotContain("takes over"));
    }

    /** The quarantine leaves three machines of one core for four reduces, so the site really needs twice its peer's time. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aWrongKeptMapThatCostsASiteASecondWaveStartsOnlyTheFirstStandby(int keepers) {
        prepare(Setting.TARGET_SHAPED, Sharing.ONE_STRIPE, keepers);
        long faultFreeMillis = scenario.run(job);

        assertThat(runWithAWrongKeptMap(Sharing.ONE_STRIPE, keepers, 1)).isLessThan(2 * faultFreeMillis);
        assertThat(scenario.tasksRunAt("d")).isEmpty();
    }

    private long runWithAWrongKeptMap(Sharing sharing, int keepers, int cores) {
        prepare(Setting.TARGET_SHAPED, sharing, keepers);
        scenario.engine("a").kept.put(7, 13L);
        scenario.engine("a").machines().forEach(machine -> machine.slots = cores);
        long millis = scenario.run(job);

        assertThat(scenario.tasksRunAt("a")).containsOnlyOnce(7);
        assertThat(scenario.engine("a").kept).doesNotContainKey(7);
        return millis;
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b", "c", "d"})
    void whicheverSiteIsLostTheStandbysThatKeepItsMapsReplaceIt(String lost) {
        prepare(Setting.TARGET_SHAPED, Sharing.FOUR_OWNERS, 3);
        scenario.world.network().cut(scenario.site(lost));
        scenario.pass(10_000);
        scenario.run(job);

        SITES.forEach(site -> assertThat(scenario.tasksRunAt(site)).noneMatch(this::wasPrepared));
    }

    @ParameterizedTest
    @CsvSource({"ONE_STRIPE, 2", "ONE_STRIPE, 3", "FOUR_OWNERS, 2", "FOUR_OWNERS, 3"})
    void aSiteThatHasLostItsOutputsCostsNoMoreThanIfNothingWasPrepared(Sharing sharing, int keepers) {
        Scenario unprepared = Setting.TARGET_SHAPED.newScenario(sharing);
        long unpreparedMillis = unprepared.run(Setting.TARGET_SHAPED.job(unprepared, sharing));
        prepare(Setting.TARGET_SHAPED, sharing, keepers);
        scenario.engine("a").kept.clear();

        assertThat(scenario.run(job)).isLessThan(unpreparedMillis * 11 / 10);
    }

    @Test
    void aJobThatIsToReuseNothingRunsEveryMap() {
        prepare(Setting.STANDARD, Sharing.ONE_STRIPE, 2);
        scenario.run(job.withoutReuse());

        assertThat(scenario.tasksRunAt("a")).hasSize(job.stripes().tasks());
    }

    @Test
    void aLargeJobLeavesItsOutputsOnlyIfItCommitsAndAMapThatWasNotAgreedIsDropped() {
        prepare(Setting.STANDARD, Sharing.ONE_STRIPE, 2);
        scenario.run(job);
        assertThat(scenario.engine("a").keepCommands).singleElement().satisfies(keep -> {
            assertThat(keep.getLeave()).isTrue();
            assertThat(keep.getDoubtfulTasksList()).isEmpty();
        });

        prepare(Setting.STANDARD, Sharing.ONE_STRIPE, 2);
        scenario.engine("a").kept.put(7, 13L);
        List.of("c", "d").forEach(site -> scenario.afflictAll(site, Machine.Defect.NEVER_FINISHES));
        Setting.afflict(scenario, "a", Machine.Defect.NEVER_FINISHES, task -> task == 7);
        scenario.submit(job);
        scenario.pass(3_000);
        scenario.world.client().cancel(job.id(), false);
        scenario.outcome(job);
        assertThat(scenario.engine("a").keepCommands).isNotEmpty().noneMatch(KeepOutputs::getLeave);
        assertThat(scenario.engine("a").keepCommands)
                .flatMap(KeepOutputs::getDoubtfulTasksList)
                .containsExactly(7);
        assertThat(scenario.engine("a").kept).containsKey(6).doesNotContainKey(7);
    }

    private void prepare(Setting setting, Sharing sharing, int keepers) {
        scenario = setting.newScenario(sharing);
        SiteAssignment assignment = SiteAssignment.newBuilder()
                .addAllOrder(SITES)
                .setSharingSites(sharing.sites)
                .setReadySites(SITES.size())
                .setOwners(2)
                .setKeepers(keepers)
                .build();
        job = setting.job(scenario, sharing).assignedTo(assignment);
        StripeOrders orders =
                new StripeOrders(assignment, keepers, job.stripes().count());
        for (int task = 0; task < job.stripes().tasks(); task++) {
            for (String site : orders.active(job.stripes().stripeOf(task))) {
                if (wasPrepared(task)) {
                    scenario.engine(site).kept.put(task, 0L);
                }
            }
        }
    }

    private boolean wasPrepared(int task) {
        return job.roundOf(task) == 0 && job.indexOf(task) % 50 != 49;
    }
}
