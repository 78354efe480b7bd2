package io.quorate.protocol.simulation;

import static io.quorate.protocol.model.Priority.HIGH;
import static io.quorate.protocol.model.Priority.LOW;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.admission.HeapBudget;
import io.quorate.protocol.admission.QueueLimits;
import io.quorate.protocol.core.Timing;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.site.SiteCore;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.CoreWaits;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.Heartbeat;
import io.quorate.protocol.wire.JobBinding;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Request;
import io.quorate.protocol.wire.SubmitJob;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Greedy jobs have tasks of five minutes, and fill the cores of every site. */
class PriorityScenarioTest {
    private static final int MINUTE = 60_000;

    private Scenario scenario = new Scenario();

    enum Fault {
        NONE,
        LOST_SITE,
        WITHHOLDING_LIAR
    }

    @Test
    void everyPromiseHoldsWhileJobsOfAllPrioritiesCompete() {
        assertThat(Seeds.withPriorities().run(SeededRun.FIRST_SEED_WITH_FALSE_CLAIMS, 150, failure -> true))
                .as("replay one with `testing/scripts/simulate --priorities SEED`")
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"NONE, 2", "NONE, 40", "LOST_SITE, 2", "LOST_SITE, 40", "WITHHOLDING_LIAR, 2", "WITHHOLDING_LIAR, 40"})
    void theNightTakesNoLongerBesideGreedyJobs(Fault fault, int greedyJobs) {
        long aloneMillis = runTheNight(fault);
        scenario = new Scenario();
        greedy(greedyJobs);

        assertThat(runTheNight(fault)).isLessThan(aloneMillis + 1_000);
    }

    private long runTheNight(Fault fault) {
        if (fault == Fault.WITHHOLDING_LIAR) {
            scenario.site("b")
                    .turnByzantine()
                    .withheld
                    .addAll(List.of(Liar.Withheld.STATEMENTS, Liar.Withheld.REGISTER));
        }
        FakeJob night = scenario.submit(night());
        if (fault == Fault.LOST_SITE) {
            scenario.pass(3_000);
            scenario.site("b").crash();
        }
        return scenario.awaitCommit(night);
    }

    @Test
    void aJobSaysWhichEqualHoldsTheCores() {
        FakeJob night = bind(night().taking(MINUTE));

        scenario.site("c")
                .fromEngine(EngineEvent.newBuilder()
                        .setCoreWaits(CoreWaits.newBuilder().putHolderByJob("night", "endless"))
                        .build());
        scenario.pass(1_000);
        assertThat(scenario.view("c", night).getWaitReason())
                .isEqualTo("the job waits for its turn at the cores, which job endless holds");

        scenario.site("c").detachEngine();
        scenario.pass(1_000);
        assertThat(scenario.view("c", night).getWaitReason()).isEmpty();
    }

    @Test
    void lowerJobsSayWhatTheyWaitForAndThenFinishWithNoTaskCountedTwiceAndNobodyBlamed() {
        List<FakeJob> greedy = greedy(2);
        scenario.pass(7 * MINUTE);
        FakeJob night = bind(night().taking(MINUTE));

        assertThat(scenario.view("c", greedy.get(0)).getWaitReason())
                .isEqualTo("the job waits for job night, which has a higher priority");
        scenario.awaitCommit(night);
        for (FakeJob job : greedy) {
            scenario.awaitCommit(job);
            for (String site : scenario.world.federation().sites()) {
                assertThat(attempts(site, job))
                        .hasSize(job.stripes().tasks() / 2)
                        .allMatch(Attempt::hasResult);
                assertThat(scenario.distrustedBy(site)).isEmpty();
            }
        }
    }

    /** Site a has run the job and b has not, so a clock that ran on would have b replaced within seconds. */
    @Test
    void aStandbysClockStopsWhileAHigherJobAdvancesAtOtherSites() {
        scenario.engine("b").pacePercent = 130;
        FakeJob report = scenario.submit(scenario.job("report").taking(10_000).withPriority(LOW));
        scenario.awaitAttempts("a", Scenario.TASKS);

        scenario.run(scenario.job("normal").taking(20_000));

        assertThat(scenario.hasEnded(report)).isFalse();
        scenario.awaitCommit(report);
        assertThat(scenario.attempts("c")).isEmpty();
    }

    @Test
    void aLiarCannotPleadAHigherJobThatIsStalledOrNotBound() {
        FakeJob stalled = bind(scenario.job("stalled").withPriority(HIGH).nondeterministicAt(0));
        scenario.pass(5 * MINUTE);
        Node liar = scenario.site("b");
        liar.turnByzantine()
                .withheld
                .addAll(List.of(Liar.Withheld.STATEMENTS, Liar.Withheld.REGISTER, Liar.Withheld.HEARTBEATS));
        FakeJob report = scenario.submit(scenario.job("report"));

        for (int beat = 0; beat < 60; beat++) {
            Heartbeat.Builder plea = Heartbeat.newBuilder();
            for (String id : List.of(stalled.id(), "unheard-of")) {
                plea.addJobsBuilder()
                        .setJobId(id)
                        .setRunning(true)
                        .setWorking(true)
                        .setAttempts(beat)
                        .setSettled(beat);
            }
            for (String site : List.of("a", "c", "d")) {
                scenario.world
                        .network()
                        .send(
                                liar,
                                site,
                                PeerMessage.newBuilder().setHeartbeat(plea).build());
            }
            scenario.pass(500);
        }

        assertThat(scenario.hasEnded(report)).isTrue();
    }

    @Test
    void aHighJobWhoseTasksNeverEndLeavesTheOtherCoresAfterHalfAnHour() {
        for (Node node : scenario.world.nodes()) {
            node.engine().taskMillis = (open, task) -> open.id.equals("endless") && task == 0 ? 9_999L * MINUTE : 1_000;
        }
        bind(scenario.job("endless").withPriority(HIGH));

        assertThat(scenario.run(scenario.job("report"))).isLessThan(31 * MINUTE);
    }

    @Test
    void theNightTakesScratchSpaceAtTheFirstFullDisk() {
        long aloneMillis = runTheNight(Fault.NONE);
        scenario = new Scenario();
        limitScratchTo(60);
        FakeJob report = bind(scenario.stripedJob("report", 6, List.of(2, 1)).taking(MINUTE));
        scenario.awaitAttempts("a", 40);

        assertThat(runTheNight(Fault.NONE)).isLessThan(aloneMillis + 2_000);

        assertThat(scenario.explanation("a", report)).contains("job night comes first");
        scenario.awaitCommit(report);
        assertThat(scenario.distrustedBy("a")).isEmpty();
    }

    @Test
    void theNightTakesTheMemoryOfAnEarlierJob() {
        scenario = withMemoryForOneJob();
        FakeJob report = greedy(1).get(0);

        assertThat(scenario.run(night())).isLessThan(10_000);

        assertThat(scenario.explanation("a", report)).contains("suspends");
        scenario.awaitCommit(report);
    }

    @Test
    void aNightThatStalledAndLostItsMemoryToALowerJobTakesItBack() {
        scenario = withMemoryForOneJob();
        limitScratchTo(1);
        FakeJob night = bind(night());
        FakeJob report = bind(scenario.stripedJob("report", 6, List.of(2, 1)).taking(15 * MINUTE));
        scenario.await(() -> scenario.view("a", night).getWaitReason().contains("behind job report"));
        limitScratchTo(1_000);

        assertThat(scenario.awaitCommit(night)).isLessThan(3 * MINUTE);
        scenario.awaitCommit(report);
    }

    @Test
    void aHighJobThatCanNeverFitLetsALongLowerOneFinish() {
        limitScratchTo(60);
        bind(scenario.stripedJob("too-large", 6, List.of(24, 2)).withPriority(HIGH));

        scenario.run(scenario.stripedJob("report", 6, List.of(2, 1)).taking(MINUTE));
    }

    @Test
    void aPauseOutlastsRestartsOfTheCoordinatorAndOfTheEngine() {
        FakeJob report = bind(scenario.job("report").taking(20_000));
        FakeJob night = bind(scenario.job("night").taking(15_000).withPriority(HIGH));
        scenario.site("a").crash();
        scenario.site("a").start();
        scenario.site("b").detachEngine();
        scenario.site("b").attachEngine();

        scenario.awaitCommit(night);

        assertThat(attempts("a", report)).isEmpty();
        assertThat(attempts("b", report)).isEmpty();
        scenario.awaitCommit(report);
    }

    @Test
    void aHighPreparationStopsTheClocksToo() {
        scenario.engine("b").pacePercent = 130;
        FakeJob report = scenario.submit(scenario.job("report").taking(10_000));
        scenario.awaitAttempts("a", Scenario.TASKS);

        scenario.world.nodes().forEach(node -> node.engine().prepareAt(HIGH));
        scenario.pass(10 * MINUTE);
        assertThat(scenario.view("c", report).getWaitReason()).contains("preparing of input");
        assertThat(scenario.view("c", report).getStallReason()).isEmpty();
        scenario.world.nodes().forEach(node -> node.engine().prepareAt(LOW));

        scenario.awaitCommit(report);
        assertThat(scenario.attempts("c")).isEmpty();
    }

    @Test
    void aPauseCountsTowardsADeadline() {
        FakeJob report = bind(scenario.job("report").withDeadline(MINUTE));
        bind(night().taking(MINUTE));
        scenario.pass(MINUTE);

        assertThat(scenario.view("a", report).getWarningsList()).anyMatch(each -> each.contains("cannot be met"));
    }

    @Test
    void aQueueThatIsFullOfLowerJobsTakesTheNight() {
        scenario = new Scenario(World.Shape.of(1, 2), Scenario.MAPS, new QueueLimits(1, 1));
        greedy(2);
        assertThat(offer(scenario.job("third").request(), false)).isInstanceOf(SiteCore.NotYet.class);

        assertThat(scenario.run(night())).isLessThan(10_000);
    }

    @Test
    void aHighPriorityMustBeSignedAsAnOperatorAndThereIsNoHigher() {
        SubmitJob high = night().request();

        assertThat(offer(high, false).toString()).contains("Refused", "role 'operate'");
        assertThat(offer(high.toBuilder().setPriority(2).build(), true).toString())
                .contains("Refused", Priority.RULE);
    }

    private SiteCore.Answer offer(SubmitJob job, boolean asOperator) {
        Request request =
                Request.newBuilder().setSubmitJob(job).setAsOperator(asOperator).build();
        Proposal proposal = Proposal.newBuilder()
                .setName(Names.JOB + job.getId())
                .setJob(JobBinding.newBuilder().setRequest(scenario.world.keys().sign(Keys.CLIENT, request)))
                .build();
        return scenario.site("a").core().offer(proposal, scenario.site("a").nowMillis());
    }

    private static Scenario withMemoryForOneJob() {
        return new Scenario(
                new World.Shape(4, 1, 2, Timing.DEFAULT, 250), 4, new QueueLimits(32, 256, new HeapBudget(3 << 20)));
    }

    private void limitScratchTo(int outputs) {
        scenario.world.nodes().forEach(node -> node.engine().scratchOutputs = OptionalInt.of(outputs));
    }

    private FakeJob night() {
        return scenario.stripedJob("night", 6, List.of(2, 1)).withPriority(HIGH).submittedAt(1);
    }

    private List<FakeJob> greedy(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> bind(
                        scenario.stripedJob("greedy-" + index, 6, List.of(2, 1)).taking(5 * MINUTE)))
                .toList();
    }

    private FakeJob bind(FakeJob job) {
        scenario.submit(job);
        scenario.await(() -> scenario.world.oracle().knows(scenario.site("a"), Names.JOB + job.id()));
        scenario.pass(500);
        return job;
    }

    private List<Attempt> attempts(String site, FakeJob job) {
        return scenario.attempts(site).stream()
                .filter(each -> each.getJobId().equals(job.id()))
                .toList();
    }
}
