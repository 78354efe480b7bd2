package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.evidence.Receipts;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole sites, with their jobs and files, through changes of the sites and of f. */
class ChangeOfSitesScenarioTest {
    private static final long MINUTE_MILLIS = 60_000;

    private final Scenario scenario = new Scenario();
    private final World world = scenario.world;

    @Test
    void anOpenJobEndsFirstAndOneThatIsSubmittedMeanwhileRunsInTheNextEpoch() {
        FakeJob open = scenario.submit(scenario.job("open").taking(20_000));
        scenario.awaitAttempts("a", 1);
        Operators operators = new Operators(world, "+e", scenario.dataset);
        scenario.await(this::isPlanBound);
        scenario.pass(1_000);
        FakeJob meanwhile = scenario.submit(scenario.job("meanwhile"));
        scenario.pass(10_000);

        assertThat(world.oracle().boundJob("meanwhile")).isNull();
        assertThat(changeAt("c")).isEqualTo("add site e: new jobs and datasets wait, since job open has not ended");
        scenario.awaitCommit(open);
        scenario.await(operators::haveFinished);
        scenario.awaitCommit(meanwhile);
        assertThat(scenario.order(open)).hasSize(4);
        assertThat(scenario.order(meanwhile)).hasSize(5);
    }

    @Test
    void fewerThanAQuorumOfOperatorsChangeNothingAndHoldUpNothing() {
        Operators operators = new Operators(world, "-d+e", scenario.dataset);
        operators.approves = List.of("a", "b")::contains;
        scenario.pass(MINUTE_MILLIS);
        scenario.run(scenario.job("as-ever"));
        scenario.pass(MINUTE_MILLIS);

        assertThat(world.federation().epoch()).isZero();
        assertThat(changeAt("a")).isEqualTo("add site e, retire site d: approved by a, b; it takes 3");
    }

    @Test
    void aSiteThatIsGoneForGoodIsReplacedWithoutItsHelp() {
        scenario.run(scenario.job("before"));
        scenario.site("a").crash();

        scenario.await(new Operators(world, "-a+e", scenario.dataset)::haveFinished);

        assertThat(fewestCopiesAmong(List.of("b", "c", "d"))).isGreaterThanOrEqualTo(2);
        scenario.run(scenario.unplacedJob("after").preferring(List.of("e", "b")));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSiteLeavesOnlyOnceTheOthersHoldEachPartTwice(boolean isInputRemoved) {
        scenario.run(largeOutput("before"));
        if (isInputRemoved) {
            world.oracle().traffic().someInputIsMissing = true;
            world.client().remove(scenario.dataset);
        }
        scenario.pass(MINUTE_MILLIS);
        assertThat(fewestCopiesAmong(List.of("b", "c", "d"))).isOne();

        new Operators(world, "-a+e");
        scenario.await(() -> world.oracle().valueOf(Names.EPOCH + 1).isPresent());

        assertThat(fewestCopiesAmong(List.of("b", "c", "d"))).isGreaterThanOrEqualTo(2);
    }

    /** Sites a and b hold the output. The liar approves, then leaves the register, and lets one site alone think that a copy is missing. */
    @ParameterizedTest
    @CsvSource({"+e, a, denies", "+e, a, accuses", "+e, c, denies", "-d+e, d, denies", "-a+e, c, denies"})
    void aLiarThatDeceivesOneSiteAboutCopiesHoldsUpTheChangeOnlyForMinutes(String plan, String victim, String lie) {
        scenario.run(largeOutput("before"));
        scenario.pass(MINUTE_MILLIS);
        Liar liar = scenario.site("b").turnByzantine();
        liar.isDeceived = victim::equals;
        liar.lastWord = honest -> {
            PeerMessage.Builder told = honest.toBuilder();
            if (honest.getCustody().hasAnnouncements()) {
                told.getCustodyBuilder()
                        .getAnnouncementsBuilder()
                        .getItemsBuilderList()
                        .forEach(item -> {
                            if (lie.equals("accuses")) {
                                item.addAccused(victim);
                            } else {
                                item.clearStoredParts().setRestoring(true);
                            }
                        });
            }
            return told.build();
        };
        world.network().drops = (from, message) -> from.isByzantine() && message.hasRegister() && isPlanBound();
        scenario.site("b").crash();
        scenario.site("b").start();
        scenario.pass(MINUTE_MILLIS);

        new Operators(world, plan, scenario.dataset);
        scenario.await(this::isPlanBound);
        scenario.pass(10 * MINUTE_MILLIS);

        assertThat(world.federation().epoch()).as(() -> changeAt(victim)).isOne();
        scenario.run(scenario.unplacedJob("after"));
    }

    @Test
    void operatorsWhoWithdrawGetTheirJobsRunAgainAndCanGoOnLater() {
        world.network().drops = (from, message) -> message.getRegister().hasClosing();
        Operators operators = new Operators(world, "+e", scenario.dataset);
        scenario.await(this::isPlanBound);
        scenario.pass(MINUTE_MILLIS);
        FakeJob meanwhile = scenario.submit(scenario.job("meanwhile"));
        scenario.pass(MINUTE_MILLIS);
        assertThat(world.oracle().boundJob("meanwhile")).isNull();

        operators.approves = "a"::equals;
        scenario.awaitCommit(meanwhile);
        assertThat(changeAt("c")).isEmpty();

        world.network().drops = (from, message) -> false;
        operators.approves = site -> true;
        scenario.await(operators::haveFinished);
        assertProvenAt("e", meanwhile);
    }

    @Test
    void aJobThatEndsDuringTheChangeGetsItsCopiesToo() {
        FakeJob open = scenario.submit(largeOutput("open").taking(5_000));
        scenario.awaitAttempts("a", 1);

        new Operators(world, "-a+e");
        scenario.await(() -> world.federation().epoch() == 1);

        assertThat(world.oracle().boundAtMillis(Names.OUTCOME + open.id()))
                .isGreaterThan(world.oracle().boundAtMillis(Names.EPOCH + 1));
        assertThat(fewestCopiesAmong(List.of("b", "c", "d"))).isGreaterThanOrEqualTo(2);
    }

    @Test
    void fRisesOnlyOnceDatasetsAndOutputHaveTheCopiesForIt() {
        scenario.run(largeOutput("before"));
        Operators operators = new Operators(world, "+e +f +g 2");
        scenario.await(() -> world.federation().epoch() == 3);
        scenario.pass(10 * MINUTE_MILLIS);

        assertThat(world.federation().faults()).isOne();
        assertThat(changeAt("g")).contains("it lacks dataset night");
        scenario.site("g").refill(scenario.dataset);
        scenario.await(() -> world.federation().faults() == 2);
        assertThat(fewestCopiesAmong(world.federation().sites())).isGreaterThanOrEqualTo(3);
        scenario.await(operators::haveFinished);
        scenario.run(scenario.job("after"));
    }

    @Test
    void aSiteThatWasDownWithAnOpenJobFollowsLater() {
        FakeJob open = scenario.submit(scenario.job("open").taking(5_000));
        scenario.awaitAttempts("b", 1);
        scenario.site("b").crash();
        Operators operators = new Operators(world, "+e -a", scenario.dataset);
        scenario.await(operators::haveFinished);

        scenario.site("b").start();
        scenario.await(() -> scenario.site("b").epoch == 2 && scenario.site("b").isReady());

        assertThat(scenario.view("b", open).getEnded()).isTrue();
        scenario.run(scenario.job("after"));
    }

    @Test
    void allJournalsAreRebuiltFromTheStoresInALaterEpoch() {
        FakeJob before = scenario.job("before");
        scenario.run(before);
        scenario.await(new Operators(world, "-a+e", scenario.dataset)::haveFinished);
        scenario.pass(MINUTE_MILLIS);

        List<Node> members =
                world.federation().sites().stream().map(world::node).toList();
        members.forEach(Node::crash);
        for (Node node : members) {
            node.replaceJournal(new TreeMap<>());
            node.orderRebuild();
            node.start();
        }
        scenario.await(() -> members.stream().allMatch(Node::isReady));

        assertProvenAt("e", before);
        scenario.run(scenario.job("after"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void fourSitesBecomeSevenAndThenFourOthersUnderLoadBesideALiarOrWithLostDisks(int seed) {
        Dice dice = new Dice(seed);
        boolean hasLiar = seed % 2 == 0;
        if (hasLiar) {
            Liar liar = scenario.site(dice.pick(world.federation().sites())).turnByzantine();
            liar.equivocates = true;
            liar.mutationRate = 0.05;
            liar.replayRate = 0.05;
        }
        world.network().weather = new Network.Weather(0.01, 0.01, 30, 0.01, 2_000);
        Operators operators = new Operators(world, "+e +f +g 2 1 -b -a -c -d+h", scenario.dataset);
        List<FakeJob> jobs = new ArrayList<>();
        while (!operators.haveFinished()) {
            assertThat(jobs).as("jobs while the sites change").hasSizeLessThan(200);
            FakeJob job = scenario.submit(scenario.unplacedJob("job-" + jobs.size()));
            jobs.add(job);
            scenario.pass(dice.below(10_000));
            Node victim = world.node(dice.pick(world.federation().sites()));
            boolean areAllReady = world.federation().sites().stream()
                    .map(world::node)
                    .allMatch(node ->
                            node.isReady() && node.epoch == world.federation().epoch());
            victim.crash();
            if (!hasLiar && areAllReady && dice.chance(0.5)) {
                victim.replaceJournal(new TreeMap<>());
            }
            victim.start();
            scenario.awaitCommit(job);
        }

        assertThat(world.federation().sites()).containsExactly("e", "f", "g", "h");
        assertThat(fewestCopiesAmong(world.federation().sites())).isGreaterThanOrEqualTo(2);
        scenario.pass(MINUTE_MILLIS);
        jobs.forEach(job -> assertProvenAt("h", job));
    }

    /** Too large to be copied to spare sites. */
    private FakeJob largeOutput(String id) {
        return scenario.job(id).writing(1 << 20, 4 << 20);
    }

    private void assertProvenAt(String site, FakeJob job) {
        Receipt receipt = Receipts.of(
                scenario.site(site).core().decision(Names.JOB + job.id()).orElseThrow(),
                scenario.site(site).core().decision(Names.OUTCOME + job.id()).orElseThrow());
        assertThat(Receipts.verify(world.keys().verifier(), receipt)).isInstanceOf(Receipts.Proven.class);
    }

    /** Confirmed, and so holding up new jobs. */
    private boolean isPlanBound() {
        return world.oracle().valueOf(Names.ofAttempt(1, 1)).isPresent();
    }

    private String changeAt(String site) {
        return scenario.site(site).core().view().getChangeOfSites();
    }

    private long fewestCopiesAmong(List<String> sites) {
        return world.oracle().acknowledgedParts().stream()
                .mapToLong(part -> sites.stream()
                        .filter(site -> world.node(site).store().holds(part))
                        .count())
                .min()
                .orElseThrow();
    }
}
