package io.quorate.protocol.simulation;

import static io.quorate.protocol.simulation.Scenario.ALL_TASKS;
import static io.quorate.protocol.simulation.Scenario.FIRST_FINAL;
import static io.quorate.protocol.simulation.Scenario.MAPS;
import static io.quorate.protocol.simulation.Scenario.TASKS;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.JobBinding;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Request;
import io.quorate.protocol.wire.Signed;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class OutageScenarioTest {
    private final Scenario scenario = new Scenario();

    @ParameterizedTest
    @ValueSource(strings = {"b", "c", "d"})
    void namesThatALiarInventedWhileADiskWasReplacedAreBoundAfterAnyOneCrash(String crashed) {
        scenario.site("d").inventsNames = true;
        scenario.site("a").crash();
        scenario.site("a").replaceJournal(new TreeMap<>());
        scenario.site("a").start();
        scenario.await(scenario.site("a")::isReady);
        scenario.pass(600_000);

        scenario.site(crashed).crash();
        scenario.run(scenario.job("job-1"));
    }

    /** The liar holds a client's real request, which no other site has seen, for code that no other site has. */
    @Test
    void aDoubtThatRemainsIsShownAndEndsWithTheDecision() {
        FakeJob job = scenario.job("job-1");
        Liar liar = scenario.site("d").turnByzantine();
        liar.lastWord = message -> message.getRegister().hasStanding() || message.hasCustody()
                ? PeerMessage.getDefaultInstance()
                : message;
        scenario.world.define(job);
        scenario.site("d").upload(job.specification().getCodeDigest());
        Signed request = scenario.world
                .keys()
                .sign(
                        Keys.CLIENT,
                        Request.newBuilder().setSubmitJob(job.request()).build());
        scenario.site("d")
                .offer(Proposal.newBuilder()
                        .setName("job/job-1")
                        .setJob(JobBinding.newBuilder().setRequest(request))
                        .build());
        scenario.pass(1_000);
        Node wiped = scenario.site("a");
        wiped.crash();
        wiped.replaceJournal(new TreeMap<>());
        wiped.start();
        scenario.await(wiped::isCaughtUp);

        assertThat(wiped.core().view().getDoubtCount()).isOne();
        assertThat(wiped.core().view().getDoubts(0).getExplanation()).contains("abstains on job/job-1");
        liar.lastWord = message -> message;
        scenario.run(job);
        assertThat(wiped.core().view().getDoubtsList()).isEmpty();
    }

    enum Outage {
        CUT,
        KILL,
        PAUSE
    }

    enum Moment {
        AT_SUBMIT(0, 0),
        MID_MAP(MAPS / 2, 500),
        MID_SHUFFLE(MAPS, 500),
        BETWEEN_ROUNDS(FIRST_FINAL, 0),
        BEFORE_THE_LAST_VOTE(FIRST_FINAL, 990),
        BEFORE_ITS_STATEMENT(TASKS, 20);

        final int afterAttempts;
        final int andMillis;

        Moment(int afterAttempts, int andMillis) {
            this.afterAttempts = afterAttempts;
            this.andMillis = andMillis;
        }
    }

    static Stream<Arguments> outages() {
        return Stream.of("a", "b")
                .flatMap(site -> Stream.of(Outage.values())
                        .flatMap(outage ->
                                Stream.of(Moment.values()).map(moment -> Arguments.of(site, outage, moment))));
    }

    @ParameterizedTest
    @MethodSource("outages")
    void oneStandbyTakesOverWithinTenSecondsAndTheNextJobDoesNotWait(String site, Outage outage, Moment moment) {
        Scenario plain = new Scenario();
        long faultFreeMillis = plain.run(plain.job("night"));

        FakeJob job = scenario.submit(scenario.job("night"));
        scenario.awaitAttempts(site, moment.afterAttempts);
        scenario.pass(moment.andMillis);
        long darkAtMillis = scenario.nowMillis();
        darken(site, outage);
        scenario.await(scenario.engine("c")::isBusy);
        assertThat(scenario.nowMillis() - darkAtMillis).isLessThan(10_000);

        assertThat(scenario.awaitCommit(job)).isLessThan(2 * faultFreeMillis + 10_000);
        assertThat(scenario.tasksRunAt("c")).isEqualTo(ALL_TASKS);
        assertThat(scenario.tasksRunAt("d")).isEmpty();
        assertThat(scenario.explanation("c", job)).contains("takes over", "site " + site + " is silent");

        FakeJob next = scenario.unplacedJob("next");
        assertThat(scenario.run(next)).isLessThan(faultFreeMillis + 1_000);
        assertThat(scenario.order(next)).endsWith(site);
    }

    @Test
    void aDarkStandbyCostsNoWork() {
        scenario.world.network().cut(scenario.site("c"));
        scenario.run(scenario.job("night"));

        assertThat(scenario.tasksRerunAt("a")).isEmpty();
        assertThat(scenario.tasksRunAt("d")).isEmpty();
    }

    @Test
    void twoDarkSitesOfSevenAreReplacedByExactlyTwo() {
        Scenario seven = new Scenario(World.Shape.of(2, 2), MAPS);
        FakeJob job = seven.submit(seven.job("night"));
        seven.awaitAttempts("a", MAPS);
        seven.site("a").crash();
        seven.site("c").crash();
        seven.awaitCommit(job);

        assertThat(Stream.of("d", "e", "f", "g").map(seven::tasksRunAt))
                .containsExactly(ALL_TASKS, ALL_TASKS, List.of(), List.of());
    }

    @ParameterizedTest
    @ValueSource(ints = {1_000, 20_000, 60_000, 200_000})
    void aSiteThatIsAFifthSlowerCausesNoTakeover(int millisPerTask) {
        scenario.engine("b").pacePercent = 125;
        scenario.run(scenario.job("night").taking(millisPerTask));

        assertThat(scenario.tasksRunAt("c")).isEmpty();
        assertThat(scenario.distrustedBy("a")).isEmpty();
    }

    /** The oracle watches the traffic. Each share pays for two copies of the output, and twenty are lost. */
    @Test
    void sitesThatAreWipedInTurnDoNotSpendTheirShareOfTheTrafficBoundAgain() {
        scenario.run(scenario.job("night").writing(25_000_000, 290_000));
        for (int wipe = 0; wipe < 20; wipe++) {
            Node node = scenario.world.nodes().get(wipe % 4);
            scenario.pass(60_000);
            assertThat(scenario.fewestCopies()).isGreaterThanOrEqualTo(2);
            node.crash();
            node.replaceJournal(new TreeMap<>());
            node.store().rotParts();
            node.start();
        }
    }

    @Test
    void aRestartedCoordinatorKeepsItsEnginesFinishedTasks() {
        FakeJob job = scenario.submit(scenario.job("night"));
        scenario.awaitAttempts("a", 12);
        scenario.site("a").crash();
        scenario.pass(1_500);
        scenario.site("a").start();
        scenario.awaitCommit(job);

        assertThat(scenario.tasksRerunAt("a")).isEmpty();
        assertThat(scenario.tasksRunAt("c")).isEmpty();
    }

    @Test
    void votesOnThousandsOfTasksAreMadeUpForAfterLossAndAnEmptyDisk() {
        Scenario large = new Scenario(World.Shape.of(1, 16), 6_000);
        large.world.network().weather = new Network.Weather(0.05, 0, 50, 0, 0);
        FakeJob job = large.submit(large.job("night").taking(100));
        large.awaitAttempts("a", 5_500);
        large.site("a").crash();
        large.site("a").replaceJournal(new TreeMap<>());
        large.site("a").start();
        large.awaitCommit(job);

        assertThat(large.tasksRunAt("a")).doesNotHaveDuplicates();
    }

    @Test
    void aDeadMachineCostsOnlyItsOwnTasks() {
        FakeJob job = scenario.submit(scenario.job("night"));
        scenario.awaitAttempts("a", 8);
        List<Integer> lost = scenario.attempts("a").stream()
                .filter(each -> each.getMachine().equals("a1"))
                .map(Attempt::getTask)
                .toList();
        scenario.engine("a").kill(scenario.engine("a").machines().get(0));
        scenario.awaitCommit(job);

        assertThat(scenario.tasksRerunAt("a")).containsExactlyInAnyOrderElementsOf(lost);
        assertThat(scenario.tasksRunAt("c")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {1_000, 1_000_000_000})
    void outputSurvivesWipingEverySiteOneAfterAnother(long bytesPerPart) {
        FakeJob job = scenario.job("night").writing(1_000_000, bytesPerPart);
        scenario.run(job);
        for (Node node : scenario.world.nodes()) {
            node.crash();
            node.replaceJournal(new TreeMap<>());
            node.store().wipe();
            node.engine().forgetEverything();
            assertThat(scenario.fewestCopies()).isPositive();
            node.start();
            scenario.await(node::isCaughtUp);
            assertThat(node.core().decision(Names.OUTCOME + job.id())).isPresent();
            node.refill(scenario.dataset);
            scenario.pass(60_000);
            assertThat(scenario.fewestCopies()).isGreaterThanOrEqualTo(2);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 1000", "1, 2000000", "200, 1000", "50, 2000000"})
    void aWipedSiteIsReadyOnlyOnceEveryPartHasItsCopiesAgain(int jobs, long bytesPerPart) {
        for (int job = 0; job < jobs; job++) {
            scenario.run(scenario.unplacedJob("job" + job).taking(10).writing(1_000, bytesPerPart));
        }
        for (int wipe = 0; wipe < 8; wipe++) {
            // From the third wipe on, the last site with the input has its copy already, and the rest is rescue.
            scenario.world.oracle().traffic().someInputIsMissing = wipe >= 2;
            Node node = scenario.world.nodes().get(wipe % 4);
            node.crash();
            node.replaceJournal(new TreeMap<>());
            node.store().wipe();
            node.engine().forgetEverything();
            node.start();
            long startMillis = scenario.nowMillis();
            scenario.await(node::hasRestoredOutput);
            assertThat(scenario.nowMillis() - startMillis).as("simulated time").isLessThan(3_000 + 150L * jobs);
            assertThat(scenario.fewestCopies()).isGreaterThanOrEqualTo(2);
        }
    }

    @Test
    void anEmptyDiskWaitsForEveryOtherSite() {
        scenario.world.network().cut(scenario.site("d"));
        scenario.site("a").crash();
        scenario.site("a").replaceJournal(new TreeMap<>());
        scenario.site("a").start();
        scenario.pass(600_000);
        assertThat(scenario.site("a").isCaughtUp()).isFalse();
        assertThat(scenario.site("a").core().view().getImpediment()).contains("waits for d");

        scenario.world.network().reconnect(scenario.site("d"));
        scenario.await(scenario.site("a")::isCaughtUp);
    }

    private void darken(String site, Outage outage) {
        switch (outage) {
            case CUT -> scenario.world.network().cut(scenario.site(site));
            case KILL -> scenario.site(site).crash();
            case PAUSE -> scenario.site(site).pause();
        }
    }
}
