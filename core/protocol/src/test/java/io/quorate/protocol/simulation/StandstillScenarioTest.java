package io.quorate.protocol.simulation;

import static io.quorate.protocol.simulation.Scenario.FIRST_FINAL;
import static io.quorate.protocol.simulation.Scenario.FIRST_REDUCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.simulation.Liar.Withheld;
import io.quorate.protocol.simulation.Machine.Defect;
import io.quorate.protocol.wire.PeerMessage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every job that stands still says why, and one that is only slow does not. */
class StandstillScenarioTest {
    private static final long MINUTE_MILLIS = 60_000;
    private static final List<String> ACTIVE = List.of("a", "b");
    private static final List<String> STANDBYS = List.of("c", "d");

    private final Scenario scenario = new Scenario();

    @ParameterizedTest
    @ValueSource(ints = {0, FIRST_REDUCE, FIRST_FINAL})
    void aTaskOnWhichBothActiveSitesHangIsNamedAtEverySite(int hung) {
        ACTIVE.forEach(site -> Setting.afflict(scenario, site, Defect.NEVER_FINISHES, task -> task == hung));
        FakeJob job = scenario.submit(scenario.job("night"));
        scenario.pass(3 * MINUTE_MILLIS);

        assertReason(
                scenario.world.federation().sites(),
                job,
                "no site has a result for " + job.layout().describe(hung),
                "sites a, b");
    }

    @Test
    void soIsTheFirstTaskOfAJobThatNeverGetsAVote() {
        ACTIVE.forEach(site -> scenario.afflictAll(site, Defect.NEVER_FINISHES));
        FakeJob job =
                scenario.submit(scenario.stripedJob("night", 6, List.of(2, 1)).sharedBy(2));
        scenario.pass(3 * MINUTE_MILLIS);

        assertReason(scenario.world.federation().sites(), job, "no site has a result for map 0");
    }

    /** The run takes 40 minutes. */
    @Test
    void aHangAtTheEndOfALongJobIsReportedInLessThanHalfARun() {
        ACTIVE.forEach(site -> Setting.afflict(scenario, site, Defect.NEVER_FINISHES, task -> task == FIRST_FINAL));
        FakeJob job = scenario.submit(scenario.job("night").taking(400_000));
        scenario.pass(58 * MINUTE_MILLIS);

        assertReason(STANDBYS, job, "no site has a result");
    }

    @Test
    void pledgesThatNeverBecomeVotesAreAReason() {
        List.of("a", "b", "d").forEach(site -> scenario.site(site).turnByzantine().onlyPledges = true);
        FakeJob job = scenario.submit(scenario.job("night"));
        scenario.pass(10 * MINUTE_MILLIS);

        assertReason(List.of("c"), job, "no 2 sites agree on map 0");
    }

    @Test
    void missingStatementsAreAReason() {
        List.of("a", "b", "d")
                .forEach(site -> scenario.site(site).turnByzantine().withheld.add(Withheld.STATEMENTS));
        FakeJob job = bindDespite(List.of("a", "b", "d"));
        scenario.pass(10 * MINUTE_MILLIS);

        assertReason(List.of("c"), job, "too few sites vouch");
    }

    @Test
    void anOutcomeThatTooFewSitesSignIsAReason() {
        FakeJob job = bindDespite(STANDBYS);
        scenario.pass(3 * MINUTE_MILLIS);

        assertReason(ACTIVE, job, "the outcome has been ready here", "3 of the 4 sites must sign it");
    }

    @Test
    void liarsThatClaimToWorkForEverAreNotBelievedForEver() {
        for (String site : ACTIVE) {
            scenario.afflictAll(site, Defect.NEVER_FINISHES);
            scenario.site(site).turnByzantine().lastWord = message -> {
                PeerMessage.Builder lie = message.toBuilder();
                if (message.hasHeartbeat()) {
                    lie.getHeartbeatBuilder().getJobsBuilderList().forEach(claim -> claim.setWorking(true));
                }
                return lie.build();
            };
        }
        FakeJob job = scenario.submit(scenario.job("night"));
        scenario.pass(181 * MINUTE_MILLIS);

        assertReason(STANDBYS, job, "only a site's own word");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, FIRST_FINAL})
    void oneTaskOfHalfAnHourIsNeverCalledAStall(int slow) {
        scenario.world
                .nodes()
                .forEach(node -> node.engine().taskMillis = (open, task) -> task == slow ? 30 * MINUTE_MILLIS : 1_000);

        assertRunsWithoutAReason(scenario.submit(scenario.job("night")));
        assertThat(scenario.tasksRunAt("c")).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "sites that falsely claim to work send the same messages",
            withExceptions = AssertionError.class)
    void norIsOneOfOverThreeHours() {
        scenario.world
                .nodes()
                .forEach(node -> node.engine().taskMillis = (open, task) -> task == 0 ? 185 * MINUTE_MILLIS : 1_000);

        assertRunsWithoutAReason(scenario.submit(scenario.job("night")));
    }

    /** Nobody works while the standby waits for its allowance of eight minutes. */
    @Test
    void norIsTheWaitForAStandby() {
        scenario.site("a").turnByzantine().boasts = true;
        scenario.strikeOnce("a", FIRST_FINAL, Defect.NEVER_FINISHES);

        assertRunsWithoutAReason(scenario.submit(scenario.job("night").taking(200_000)));
    }

    /** The liars take part in the register until the job is bound. */
    private FakeJob bindDespite(List<String> liars) {
        FakeJob job = scenario.submit(scenario.job("night"));
        scenario.awaitAttempts("a", 1);
        liars.forEach(site -> scenario.site(site).turnByzantine().withheld.add(Withheld.REGISTER));
        return job;
    }

    private void assertRunsWithoutAReason(FakeJob job) {
        for (scenario.pass(10_000); !scenario.hasEnded(job); scenario.pass(10_000)) {
            for (String site : scenario.world.federation().sites()) {
                assertThat(scenario.view(site, job).getStallReason()).isEmpty();
            }
        }
        scenario.awaitCommit(job);
    }

    private void assertReason(List<String> sites, FakeJob job, String... words) {
        assertThat(scenario.hasEnded(job)).isFalse();
        sites.forEach(
                site -> assertThat(scenario.view(site, job).getStallReason()).contains(words));
    }
}
