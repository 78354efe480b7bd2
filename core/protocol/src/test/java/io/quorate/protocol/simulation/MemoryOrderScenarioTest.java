package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.admission.HeapBudget;
import io.quorate.protocol.admission.QueueLimits;
import io.quorate.protocol.core.Timing;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.Heartbeat;
import io.quorate.protocol.wire.PeerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The sites have memory for one of these jobs, and not for two. */
class MemoryOrderScenarioTest {
    private static final QueueLimits LIMITS = new QueueLimits(32, 256, new HeapBudget(3 << 20));

    private final Scenario scenario = new Scenario(new World.Shape(4, 1, 2, Timing.DEFAULT, 250), 4, LIMITS);

    @Test
    void everyPromiseHoldsWhileJobsTakeEachOthersMemory() {
        assertThat(Seeds.withLittleMemory().run(SeededRun.FIRST_STRIPED_SEED, 150, failure -> true))
                .as("replay one with `testing/scripts/simulate --memory SEED`")
                .isEmpty();
    }

    @Test
    void jobsThatAreBoundTogetherAreNeverInMemoryTogetherAndAllCommit() {
        List<FakeJob> jobs = List.of(job("x", 3), job("y", 2), job("z", 1));
        jobs.forEach(scenario::submit);

        scenario.await(() -> {
            for (String site : scenario.world.federation().sites()) {
                assertThat(jobs.stream().filter(job -> runsAt(site, job))).hasSizeLessThan(2);
            }
            return jobs.stream().allMatch(scenario::hasEnded);
        });
        jobs.forEach(scenario::awaitCommit);
    }

    @Test
    void aJobThatWasSubmittedLaterWaitsWhateverItsId() {
        FakeJob night = bind(job("night", 1));
        FakeJob later = bind(job("a-later-one", 2));

        scenario.awaitCommit(later);

        assertThat(endOf(night)).isLessThan(endOf(later));
        assertThat(scenario.explanation("a", night)).doesNotContain("suspends");
    }

    @Test
    void aJobThatWouldHaveToGiveWayDoesNotPassOneThatWaits() {
        FakeJob first =
                bind(scenario.stripedJob("first", 1, List.of(40)).taking(2_000).submittedAt(1));
        FakeJob huge = bind(scenario.stripedJob("huge", 8, List.of(24)).submittedAt(2));
        FakeJob third =
                bind(scenario.stripedJob("third", 1, List.of(40)).taking(20_000).submittedAt(3));
        assertThat(scenario.hasEnded(first)).isFalse();

        List.of(first, huge, third).forEach(scenario::awaitCommit);

        for (String site : scenario.world.federation().sites()) {
            assertThat(scenario.explanation(site, third)).doesNotContain("suspends");
        }
    }

    @Test
    void aJobThatFitsBesideEachOfTwoLargeOnesPassesTheOneThatWaits() {
        FakeJob night = bind(job("night", 1));
        bind(job("next-night", 2));

        scenario.run(scenario.job("small").submittedAt(3));

        assertThat(scenario.hasEnded(night)).isFalse();
    }

    @Test
    void aDeferredJobThatRunsAgainKeepsItsMemoryWhenALaterOneIsBound() {
        limitScratchTo(60);
        FakeJob deferred = bind(
                scenario.stripedJob("deferred", 6, List.of(60, 2)).taking(5_000).submittedAt(1));
        scenario.run(job("sound", 2));
        scenario.world.nodes().forEach(node -> node.engine().scratchOutputs = OptionalInt.empty());
        scenario.await(() -> runsAt("a", deferred)
                && scenario.view("a", deferred).getStallReason().isEmpty());

        FakeJob later = bind(job("later", 3));

        assertThat(runsAt("a", later)).as("the later job has taken the memory").isFalse();
    }

    @Test
    void aSuspendedJobResumesWithItsVotesAlsoAfterARestart() {
        FakeJob later = bind(job("later", 2));
        scenario.await(() -> scenario.view("a", later).getMapsAgreed() > 4);
        FakeJob earlier = bind(job("earlier", 1));
        assertThat(runsAt("a", later)).isFalse();
        scenario.site("a").crash();
        scenario.site("a").start();
        scenario.await(scenario.site("a")::isCaughtUp);
        scenario.pass(500);
        assertThat(runsAt("a", later)).isFalse();

        scenario.await(() -> runsAt("a", later));

        assertThat(scenario.view("a", earlier).getEnded()).isTrue();
        assertThat(scenario.view("a", later).getMapsAgreed()).isGreaterThan(4);
        scenario.awaitCommit(later);
    }

    @Test
    void aJobThatIsStalledForEverLeavesItsMemoryToTheNextThoughASiteIsDark() {
        scenario.site("d").crash();
        FakeJob stalled = bind(job("stalled", 1).nondeterministicAt(0));

        scenario.run(job("sound", 2));

        scenario.await(() -> !scenario.view("a", stalled).getStallReason().isEmpty());
    }

    /** Each is small enough for all to stay in memory, and together they weigh more than a site starts of its own accord. */
    @Test
    void stalledJobsThatAllFitTheMemoryLetTheNextBegin() {
        for (int number = 1; number <= 6; number++) {
            bind(scenario.stripedJob("stalled-" + number, 2, List.of(2))
                    .submittedAt(number)
                    .nondeterministicAt(0));
        }

        scenario.run(scenario.stripedJob("sound", 2, List.of(2)).submittedAt(7));
    }

    @Test
    void aJobThatWasDeferredFallsQuiet() {
        FakeJob stalled = bind(job("stalled", 1).nondeterministicAt(0));
        scenario.run(job("sound", 2));
        TrafficMeter traffic = scenario.world.oracle().traffic();
        scenario.pass(33 * 60_000);
        long before = traffic.bytesOf(stalled.id());

        scenario.pass(32 * 60_000);

        assertThat(traffic.bytesOf(stalled.id()) - before).isLessThan(10_000);
    }

    @Test
    void aSiteThatMissedADeferralLearnsOfItOnItsReturn() {
        bind(job("stalled", 1).nondeterministicAt(0));
        scenario.site("d").crash();
        FakeJob sound = bind(job("sound", 2));
        scenario.await(() -> runsAt("a", sound));
        scenario.pass(2_000);
        scenario.site("c").crash();
        scenario.site("d").start();

        scenario.await(() -> runsAt("d", sound) || scenario.hasEnded(sound));

        assertThat(scenario.hasEnded(sound)).isFalse();
    }

    @Test
    void aLiarCannotHaveARunningJobDeferred() {
        FakeJob night = bind(job("night", 1));
        FakeJob later = bind(job("later", 2));
        scenario.site("d").turnByzantine();
        Heartbeat.Builder lie = Heartbeat.newBuilder();
        lie.addDeferralsBuilder().setJobId(night.id()).setAsked(9);
        lie.addJobsBuilder().setJobId(later.id()).setRunning(true);
        for (String site : List.of("a", "b", "c")) {
            scenario.world
                    .network()
                    .send(
                            scenario.site("d"),
                            site,
                            PeerMessage.newBuilder().setHeartbeat(lie).build());
        }

        scenario.await(() -> scenario.hasEnded(night));

        assertThat(scenario.attempts("a")).extracting(Attempt::getJobId).containsOnly(night.id());
    }

    /** Its sites then say that they cannot compute, which must not pass for a reason that would stall every job. */
    @Test
    void aJobThatCanNeverFitTheScratchDisksLeavesItsMemoryToTheNext() {
        limitScratchTo(60);
        FakeJob tooLarge =
                bind(scenario.stripedJob("too-large", 6, List.of(60, 2)).submittedAt(1));

        scenario.run(job("sound", 2));

        assertThat(scenario.hasEnded(tooLarge)).isFalse();
        scenario.world.nodes().forEach(node -> node.engine().scratchOutputs = OptionalInt.empty());
        scenario.awaitCommit(tooLarge);
    }

    @Test
    void jobsThatTakeTurnsOnTheScratchDisksAllCommitThoughOneIsSuspendedMeanwhile() {
        limitScratchTo(20);
        List<FakeJob> jobs = new ArrayList<>(List.of(job("later", 2)));
        IntStream.range(0, 4)
                .forEach(index -> jobs.add(scenario.job("small-" + index).submittedAt(3)));
        jobs.forEach(scenario::submit);
        scenario.await(() -> scenario.hasEnded(jobs.get(0))
                || jobs.stream()
                        .anyMatch(job -> runsAt("a", job)
                                && scenario.explanation("a", job).contains("scratch disks are full")));

        jobs.add(bind(job("earlier", 1)));

        assertThat(scenario.explanation("a", jobs.get(0))).contains("suspends");
        jobs.forEach(scenario::awaitCommit);
    }

    private void limitScratchTo(int outputs) {
        for (Node node : scenario.world.nodes()) {
            node.engine().scratchOutputs = OptionalInt.of(outputs);
            node.engine().sharesFairly = true;
        }
    }

    private FakeJob job(String id, long submittedAtMillis) {
        return scenario.stripedJob(id, 6, List.of(2)).taking(5_000).submittedAt(submittedAtMillis);
    }

    private FakeJob bind(FakeJob job) {
        scenario.submit(job);
        scenario.await(() -> scenario.world.oracle().knows(scenario.site("a"), Names.JOB + job.id()));
        scenario.pass(1_000);
        return job;
    }

    private boolean runsAt(String site, FakeJob job) {
        return scenario.site(site)
                .core()
                .jobView(job.id(), false)
                .filter(view -> !view.getEnded() && !view.getAttemptsMap().isEmpty())
                .isPresent();
    }

    private long endOf(FakeJob job) {
        return scenario.world.oracle().boundAtMillis(Names.OUTCOME + job.id());
    }
}
