package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.simulation.Machine.Defect;
import io.quorate.protocol.simulation.Setting.Sharing;
import io.quorate.protocol.wire.Incident;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** What the takeover rules promise, in a sample of the cases that {@link TakeoverTable} sweeps. Times are simulated. */
class StandbyScenarioTest {
    @ParameterizedTest
    @CsvSource({
        "STANDARD, ONE_STRIPE, COLD",
        "STANDARD, QUARTER_END, COLD",
        "TARGET_SHAPED, ONE_STRIPE, COLD",
        "TARGET_SHAPED, QUARTER_END, A_THIRD_SLOWER",
        "ONE_LONG_WAVE, QUARTER_END, A_THIRD_SLOWER",
        "MANY_WAVES, ONE_STRIPE, A_THIRD_SLOWER",
        "ONE_GZIP_FILE, ONE_STRIPE, A_THIRD_SLOWER",
        "GZIP_FILES, ONE_STRIPE, A_THIRD_SLOWER",
        "GZIP_FILES, FOUR_OWNERS, NONE"
    })
    void noStandbyStartsWithoutAFault(Setting setting, Sharing sharing, Mishap mishap) {
        TakeoverTable.Cost cost = TakeoverTable.run(setting, sharing, mishap, "a", 0);

        assertThat(cost.startedAStandby()).isFalse();
        assertThat(cost.extraTasks()).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "STANDARD, FOUR_OWNERS, DARK, a, 4700, 9300",
        "STANDARD, FOUR_OWNERS, GARBAGE, a, 3450, 8500",
        "STANDARD, FOUR_OWNERS, THE_SAME_GARBAGE, c, 4150, 8500",
        "STANDARD, FOUR_OWNERS, WITHHOLDS_STATEMENTS, a, 0, 20000",
        "STANDARD, QUARTER_END, CORRECTS_ITSELF, a, 5900, 20000",
        // A run takes 288 s. Waiting for the reduce of 50 s to be run again would take 620 s.
        "TARGET_SHAPED, ONE_STRIPE, GARBAGE, a, 230000, 585000",
        "TARGET_SHAPED, FOUR_OWNERS, GARBAGE, d, 0, 585000",
        // Two and a half runs.
        "TARGET_SHAPED, FOUR_OWNERS, PROVOKES_ONE_TAKEOVER, a, 0, 720000",
        "TARGET_SHAPED, FOUR_OWNERS, SPOILS_EVERY_MAP_ONCE, d, 0, 720000",
        "TARGET_SHAPED, ONE_STRIPE, CORRECTS_ITSELF, a, 216000, 720000",
        "MANY_WAVES, ONE_STRIPE, CORRECTS_ITSELF, a, 372000, 1330000"
    })
    void aFaultAtABadMomentCostsNoMoreThanPromised(
            Setting setting, Sharing sharing, Mishap mishap, String site, long atMillis, long mostMillis) {
        assertThat(TakeoverTable.run(setting, sharing, mishap, site, atMillis).millis())
                .isLessThan(mostMillis);
    }

    @ParameterizedTest
    @EnumSource
    void aSlowLiarThatSignsNothingCostsNoMoreThanPromised(Setting setting) {
        long runMillis = TakeoverTable.faultFreeMillis(setting, Sharing.ONE_STRIPE);
        for (int pacePercent : List.of(125, 150, 190)) {
            Scenario scenario = setting.newScenario(Sharing.ONE_STRIPE);
            FakeJob job = scenario.submit(setting.job(scenario, Sharing.ONE_STRIPE));
            Mishap.WITHHOLDS_STATEMENTS.befall(scenario, job, "a");
            scenario.engine("a").pacePercent = pacePercent;

            assertThat(scenario.awaitCommit(job)).isLessThan(runMillis * 5 / 2 + 10_000);
        }
    }

    @Test
    void aSiteThatHangsCostsTwoAndAHalfRunsWhereDisksSetThePace() {
        long runMillis = TakeoverTable.faultFreeMillis(Setting.TARGET_SHAPED, Sharing.QUARTER_END);

        assertThat(TakeoverTable.run(Setting.TARGET_SHAPED, Sharing.QUARTER_END, Mishap.HANGS, "a", 0)
                        .millis())
                .isLessThan(runMillis * 5 / 2 + 10_000);
    }

    @Test
    void aLiarThatDisputesEveryMapOfManyStripesCostsTwoAndAHalfRuns() {
        for (int maps : List.of(40, 12)) {
            assertThat(millisOfManyStripes(maps, Mishap.SPOILS_EVERY_MAP_ONCE))
                    .isLessThan(millisOfManyStripes(maps, Mishap.NONE) * 5 / 2 + 10_000);
        }
    }

    /** A scan takes as long for one stripe as for all. */
    private static long millisOfManyStripes(int maps, Mishap mishap) {
        Scenario scenario = new Scenario(World.Shape.of(1, 2), maps);
        scenario.world.nodes().forEach(node -> node.engine().mapCost = share -> 1);
        FakeJob job =
                scenario.submit(scenario.stripedJob("night", 18, List.of(1)).taking(5_000));
        mishap.befall(scenario, job, "a");
        return scenario.awaitCommit(job);
    }

    @ParameterizedTest
    @EnumSource(names = {"DARK", "GARBAGE"})
    void eachSurvivorTakesOverOneStripeAndThatStartsNoOtherTakeover(Mishap mishap) {
        Scenario scenario = Setting.TARGET_SHAPED.newScenario(Sharing.FOUR_OWNERS);
        FakeJob job = scenario.submit(Setting.TARGET_SHAPED.job(scenario, Sharing.FOUR_OWNERS));
        scenario.pass(mishap == Mishap.DARK ? 20_000 : 231_000);
        mishap.befall(scenario, job, "a");
        scenario.awaitCommit(job);

        assertThat(Stream.of("a", "b", "c", "d").map(site -> takeovers(scenario, job, site)))
                .containsExactly(List.of(), List.of(4), List.of(0), List.of(2));
    }

    @Test
    void aSiteThatCannotRunOneStripeIsReplacedInAllOfThemAtOnce() {
        Scenario scenario = Setting.STANDARD.newScenario(Sharing.TWO_OWNERS);
        Setting.afflict(scenario, "a", Defect.FULL_DISK, task -> task == 5);
        FakeJob job = scenario.submit(Setting.STANDARD.job(scenario, Sharing.TWO_OWNERS));
        scenario.awaitCommit(job);

        assertThat(takeovers(scenario, job, "c")).hasSize(3);
        assertThat(takeovers(scenario, job, "d")).hasSize(3);
        assertThat(scenario.view("c", job).getIncidentsList().stream()
                        .filter(incident -> incident.getKind() == Incident.Kind.TAKEOVER)
                        .map(Incident::getAfterMillis)
                        .distinct())
                .hasSize(1);
    }

    @Test
    void aSiteThatSharesItsCoresWithAnotherJobStartsNoStandby() {
        Scenario scenario = new Scenario(World.Shape.of(1, 2), 200);
        scenario.world.nodes().forEach(node -> node.engine().sharesFairly = true);
        FakeJob one = scenario.submit(scenario.unplacedJob("one").preferring(List.of("a", "b", "d", "c")));
        FakeJob other = scenario.submit(scenario.unplacedJob("other").preferring(List.of("a", "c", "d", "b")));
        scenario.awaitCommit(one);
        scenario.awaitCommit(other);

        assertThat(scenario.tasksRunAt("d")).isEmpty();
    }

    @Test
    void stalledJobsGiveALiarNoMoreTime() {
        Scenario scenario = new Scenario();
        List<FakeJob> stalled = IntStream.range(0, 6)
                .mapToObj(number -> scenario.submit(
                        scenario.job("stalled-" + number).nondeterministicAt(0).taking(10)))
                .toList();
        scenario.pass(120_000);
        assertThat(stalled)
                .allMatch(job -> !scenario.view("c", job).getStallReason().isEmpty());
        scenario.site("b").turnByzantine().withheld.addAll(List.of(Liar.Withheld.STATEMENTS, Liar.Withheld.REGISTER));

        assertThat(scenario.run(scenario.job("tiny").taking(10))).isLessThan(12_000);
    }

    @Test
    void aLiarHoldsUpManyTinyJobsNoLongerThanOne() {
        Scenario scenario = new Scenario();
        scenario.site("b").turnByzantine().withheld.addAll(List.of(Liar.Withheld.STATEMENTS, Liar.Withheld.REGISTER));
        List<FakeJob> jobs = IntStream.range(0, 12)
                .mapToObj(
                        number -> scenario.submit(scenario.job("tiny-" + number).taking(10)))
                .toList();

        assertThat(scenario.awaitCommit(jobs.get(0))).isLessThan(20_000);
    }

    @Test
    void aLiarThatClaimsToHaveRunTheJobStartsOnlyOneStandby() {
        Scenario scenario = new Scenario();
        scenario.site("a").turnByzantine().lastWord = message -> {
            var claimed = message.toBuilder();
            if (message.hasHeartbeat()) {
                claimed.getHeartbeatBuilder().getJobsBuilderList().forEach(job -> job.setHasRun(true));
            }
            return claimed.build();
        };
        scenario.run(scenario.job("night").taking(10_000));

        assertThat(scenario.tasksRunAt("c")).isNotEmpty();
        assertThat(scenario.tasksRunAt("d")).isEmpty();
    }

    private static List<Integer> takeovers(Scenario scenario, FakeJob job, String site) {
        return scenario.view(site, job).getIncidentsList().stream()
                .filter(incident -> incident.getKind() == Incident.Kind.TAKEOVER)
                .map(Incident::getStripe)
                .toList();
    }
}
