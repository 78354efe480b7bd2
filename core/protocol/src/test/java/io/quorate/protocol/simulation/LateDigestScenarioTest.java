package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.model.Priority;
import io.quorate.protocol.model.StripeOrders;
import io.quorate.protocol.simulation.Liar.Withheld;
import io.quorate.protocol.simulation.Setting.Sharing;
import io.quorate.protocol.wire.JobTimes;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.SiteAssignment;
import io.quorate.protocol.wire.StripeTimes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a site costs that withholds, trickles or is slow, beside one that is dark. All four share the night. Times are simulated. */
class LateDigestScenarioTest {
    private static final List<String> SITES = List.of("a", "b", "c", "d");

    private record Night(Setting setting, Sharing sharing, boolean isPrepared, Priority priority) {
        Run start() {
            Scenario scenario = setting.newScenario(sharing);
            FakeJob job = setting.job(scenario, sharing).withPriority(priority);
            if (isPrepared) {
                SiteAssignment assignment = SiteAssignment.newBuilder()
                        .addAllOrder(SITES)
                        .setSharingSites(SITES.size())
                        .setReadySites(SITES.size())
                        .setOwners(2)
                        .setKeepers(2)
                        .build();
                job.assignedTo(assignment);
                StripeOrders orders = new StripeOrders(assignment, 2, sharing.stripes);
                IntStream.range(0, job.stripes().tasks())
                        .filter(task -> job.roundOf(task) == 0)
                        .forEach(task -> orders.active(job.stripes().stripeOf(task))
                                .forEach(site -> scenario.engine(site).kept.put(task, 0L)));
            }
            return new Run(scenario, scenario.submit(job));
        }

        /** The site signs nothing, and goes dark with its last task. */
        long darkMillis(String site) {
            Run run = start();
            run.scenario.site(site).turnByzantine().withheld.add(Withheld.STATEMENTS);
            int tasks = (int) IntStream.range(0, run.job.stripes().tasks())
                    .filter(task -> !isPrepared || run.job.roundOf(task) > 0)
                    .count();
            run.scenario.awaitAttempts(site, tasks / 2);
            run.scenario.world.network().cut(run.scenario.site(site));
            return run.millis();
        }

        /** Site a is the first to propose the binding, so losing it at once may cost more. */
        long worstDarkMillis() {
            Run run = start();
            run.scenario.world.network().cut(run.scenario.site("a"));
            return Math.max(run.millis(), darkMillis("b"));
        }
    }

    private record Run(Scenario scenario, FakeJob job) {
        Liar withhold(String site, Withheld what) {
            Liar liar = scenario.site(site).turnByzantine();
            liar.boasts = true;
            liar.withheld.addAll(List.of(what, Withheld.STATEMENTS, Withheld.REGISTER));
            return liar;
        }

        void claim(String site, boolean hasRun) {
            scenario.site(site).turnByzantine().lastWord = message -> {
                PeerMessage.Builder claimed = message.toBuilder();
                if (message.hasHeartbeat()) {
                    claimed.getHeartbeatBuilder().getJobsBuilderList().forEach(claim -> claim.setHasRun(hasRun));
                }
                return claimed.build();
            };
        }

        long millis() {
            return scenario.awaitCommit(job);
        }

        /** By each site, without the liar. */
        List<Long> takeovers(String liar) {
            return SITES.stream()
                    .filter(site -> !site.equals(liar))
                    .map(site -> scenario.view(site, job).getTimes().getStripesList().stream()
                            .filter(StripeTimes::hasTakeoverMillis)
                            .count())
                    .toList();
        }
    }

    private static Map<String, BiConsumer<Run, String>> delays() {
        Map<String, BiConsumer<Run, String>> delays = new LinkedHashMap<>();
        delays.put("votes on nothing", (run, site) -> run.withhold(site, Withheld.VOTES));
        delays.put("signs nothing, and never says that it has run", (run, site) -> {
            run.withhold(site, Withheld.STATEMENTS);
            run.claim(site, false);
        });
        delays.put("is at half speed", (run, site) -> run.scenario.engine(site).pacePercent = 200);
        for (int percent : List.of(100, 130, 10_000)) {
            delays.put("needs " + percent + "%, and signs nothing", (run, site) -> {
                run.scenario.engine(site).pacePercent = percent;
                run.withhold(site, Withheld.STATEMENTS);
            });
        }
        return delays;
    }

    /** A prepared night may take one takeover's time more. */
    @ParameterizedTest
    @CsvSource({
        "STANDARD, FOUR_OWNERS, false, a",
        "STANDARD, FOUR_OWNERS, false, b",
        "STANDARD, FOUR_OWNERS, true, d",
        "TARGET_SHAPED, FOUR_OWNERS, false, b"
    })
    void atHighPriorityNoDelayCostsOverAQuarterMoreThanADarkSite(
            Setting setting, Sharing sharing, boolean isPrepared, String site) {
        Night night = new Night(setting, sharing, isPrepared, Priority.HIGH);
        long darkMillis = night.worstDarkMillis();
        long takeoverMillis = isPrepared ? darkMillis - night.start().millis() : 0;

        assertThat(delays()).allSatisfy((name, delay) -> {
            Run run = night.start();
            delay.accept(run, site);
            long millis = run.millis();
            assertThat(millis).as(name).isLessThanOrEqualTo(darkMillis * 5 / 4 + takeoverMillis);
            assertThat(run.takeovers(site)).as(name).allMatch(stripes -> stripes <= 1);
        });
    }

    @Test
    @ExpectedToFail(
            value =
                    "the quarter is counted from the heaviest share, and the late site's heavy stripe then takes longest",
            withExceptions = AssertionError.class)
    void norAtQuarterEnd() {
        Night night = new Night(Setting.STANDARD, Sharing.QUARTER_END, false, Priority.HIGH);
        Run run = night.start();
        run.scenario.engine("c").pacePercent = 200;

        assertThat(run.millis()).isLessThanOrEqualTo(night.worstDarkMillis() * 5 / 4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b", "c", "d"})
    void theOutcomeDoesNotWaitForTheProposalOfASiteThatWasReplaced(String site) {
        Run run = new Night(Setting.STANDARD, Sharing.FOUR_OWNERS, true, Priority.HIGH).start();
        run.withhold(site, Withheld.STATEMENTS);
        run.millis();

        JobTimes times =
                run.scenario.view(site.equals("a") ? "b" : "a", run.job).getTimes();
        long certifiedMillis = times.getStripesList().stream()
                .mapToLong(StripeTimes::getCertifiedMillis)
                .max()
                .orElseThrow();
        assertThat(times.getDecidedMillis() - certifiedMillis).isLessThan(400);
    }

    /** The run takes 260 s, so the allowance is over 100. */
    @Test
    void atAnyPriorityASiteThatStandsStillIsGivenATakeoversTimeAndItsStripesAreSpread() {
        String site = "d";
        Night night = new Night(Setting.TARGET_SHAPED, Sharing.FOUR_OWNERS, false, Priority.NORMAL);
        Run run = night.start();
        run.withhold(site, Withheld.STATEMENTS);

        assertThat(run.millis()).isLessThan(night.darkMillis(site) + 25_000);
        assertThat(run.takeovers(site)).containsOnly(1L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b", "c", "d"})
    void overdueStripesAreSpreadToo(String site) {
        Run run = new Night(Setting.STANDARD, Sharing.FOUR_OWNERS, false, Priority.NORMAL).start();
        run.scenario.engine(site).pacePercent = 400;
        run.millis();

        assertThat(run.takeovers(site)).containsOnly(1L);
    }

    /** Site b needs a tenth longer than the others. A liar says from the start that it has run its share. */
    @ParameterizedTest
    @CsvSource({
        "STANDARD, FOUR_OWNERS, a",
        "STANDARD, QUARTER_END,",
        "STANDARD, TWO_OWNERS,",
        "STANDARD, ONE_STRIPE,",
        "TARGET_SHAPED, FOUR_OWNERS, c",
        "ONE_LONG_WAVE, FOUR_OWNERS, d",
        "ONE_LONG_WAVE, QUARTER_END,",
        "MANY_WAVES, QUARTER_END,",
        "GZIP_FILES, FOUR_OWNERS, a"
    })
    void sitesOfLikeSpeedStartNoStandbyWhateverOneOfThemClaims(Setting setting, Sharing sharing, String liar) {
        Run run = new Night(setting, sharing, false, Priority.HIGH).start();
        run.scenario.engine("b").pacePercent = 110;
        if (liar != null) {
            run.claim(liar, true);
        }
        run.millis();

        assertThat(run.takeovers("")).containsOnly(0L);
    }
}
