package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.protocol.admission.QueueLimits;
import io.quorate.protocol.core.Timing;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.site.SiteCore;
import io.quorate.protocol.wire.JobBinding;
import io.quorate.protocol.wire.JobView;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.RemoveOutput;
import io.quorate.protocol.wire.Request;
import io.quorate.protocol.wire.Signed;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HousekeepingScenarioTest {
    private static final int SEEDS = Boolean.getBoolean("quorate.thorough") ? 20_000 : 300;

    private final Scenario scenario = new Scenario();

    @Test
    void everyPromiseHoldsWithOneJobAtATimeAndOutputBeingRemoved() {
        List<String> failures = new CopyOnWriteArrayList<>();
        IntStream.range(0, SEEDS).parallel().forEach(seed -> {
            try {
                new SeededRun(seed).withHousekeeping().run();
            } catch (RuntimeException | Violation cause) {
                failures.add(new Seeds.Failure(seed, cause).toString());
            }
        });
        assertThat(failures).isEmpty();
    }

    @Test
    void aJobThatWaitsLongIsNoReasonForATakeover() {
        limit(scenario, 1, 8);
        FakeJob slow = scenario.submit(scenario.job("slow").taking(7_000));
        scenario.pass(1_000);
        FakeJob queued = scenario.submit(scenario.job("queued"));
        scenario.pass(30_000);
        assertThat(scenario.view("a", queued).getWarningsList()).anyMatch(warning -> warning.contains("queue"));
        assertThat(scenario.attempts("a"))
                .allMatch(attempt -> attempt.getJobId().equals(slow.id()));

        scenario.awaitCommit(queued);
        assertThat(scenario.attempts("a")).hasSize(2 * Scenario.TASKS);
        assertThat(scenario.attempts("c")).isEmpty();
        assertThat(scenario.distrustedBy("c")).isEmpty();
    }

    @Test
    void sitesThatPickDifferentJobsDoNotWaitForEachOther() {
        limit(scenario, 1, 8);
        scenario.submit(scenario.job("first").taking(3_000));
        scenario.pass(500);
        FakeJob older = scenario.submit(scenario.job("z-older"));
        scenario.pass(500);
        FakeJob younger = scenario.submit(scenario.job("a-younger"));
        scenario.pass(500);
        // A site that restarts finds its jobs in order of name.
        restart(scenario, "b");
        scenario.awaitCommit(older);
        scenario.awaitCommit(younger);
        assertThat(scenario.attempts("c")).isEmpty();
    }

    @Test
    void aJobThatIsStalledForEverDoesNotHoldUpTheQueue() {
        limit(scenario, 1, 8);
        FakeJob stalled = scenario.submit(scenario.job("random").nondeterministicAt(0));
        scenario.pass(1_000);
        scenario.run(scenario.job("sound"));
        assertThat(scenario.hasEnded(stalled)).isFalse();
    }

    @Test
    void enginesThatAreDownDoNotEmptyTheQueue() {
        limit(scenario, 1, 8);
        List<FakeJob> jobs = List.of(scenario.job("first"), scenario.job("second"), scenario.job("third"));
        for (FakeJob job : jobs) {
            scenario.submit(job);
            scenario.pass(500);
        }
        scenario.world.nodes().forEach(Node::detachEngine);
        scenario.pass(30_000);

        JobView queued = scenario.view("a", jobs.get(2));
        assertThat(queued.getWarningsList()).anyMatch(warning -> warning.contains("queue"));
        assertThat(queued.getStallReason()).contains("can compute");
        scenario.world.nodes().forEach(Node::attachEngine);
        jobs.forEach(scenario::awaitCommit);
    }

    @Test
    void aFullQueueSaysSoAndStillAnswersAResubmission() {
        limit(scenario, 1, 1);
        FakeJob first = scenario.submit(scenario.job("first"));
        scenario.submit(scenario.job("second"));
        scenario.pass(1_000);
        FakeJob third = scenario.job("third");
        assertThat(offer(third))
                .isInstanceOfSatisfying(
                        SiteCore.NotYet.class,
                        answer -> assertThat(answer.reason()).contains("queue is full"));
        assertThat(offer(first)).isInstanceOf(SiteCore.Taken.class);
        scenario.run(third);
    }

    @Test
    void aJobWithADeadlineRunsThoughTheQueueIsFull() {
        limit(scenario, 1, 1);
        FakeJob first =
                scenario.submit(scenario.job("first").withPriority(Priority.LOW).taking(100_000));
        scenario.submit(scenario.job("second").withPriority(Priority.LOW));
        scenario.pass(1_000);

        assertThat(scenario.run(scenario.job("urgent").withDeadline(30_000))).isLessThan(30_000);
        assertThat(scenario.hasEnded(first)).isFalse();
        assertThat(offer(scenario.job("third"))).isInstanceOf(SiteCore.NotYet.class);
    }

    @Test
    void itAlsoDoesIfAHighJobHasOverfilledTheQueue() {
        limit(scenario, 1, 1);
        scenario.submit(scenario.job("first").taking(100_000));
        scenario.submit(scenario.job("second").taking(100_000));
        scenario.pass(1_000);
        scenario.submit(scenario.job("night").withPriority(Priority.HIGH).taking(100_000));
        scenario.pass(1_000);

        assertThat(scenario.world.oracle().valueOf(Names.JOB + "night")).isPresent();
        assertThat(offer(scenario.job("urgent").withDeadline(30_000))).isInstanceOf(SiteCore.Taken.class);
    }

    @Test
    void jobsWithADeadlineHaveABoundAndKeepNoHighJobOut() {
        limit(scenario, 1, 1);
        scenario.world.nodes().forEach(Node::detachEngine);
        IntStream.range(0, 31)
                .forEach(number ->
                        scenario.submit(scenario.job("bound-" + number).withDeadline(30_000)));
        scenario.pass(5_000);

        List<FakeJob> last = List.of(
                scenario.job("last-extra").withDeadline(30_000),
                scenario.job("plain"),
                scenario.job("as-if-plain").withDeadline(30_000));
        last.forEach(job -> assertThat(offer(job)).isInstanceOf(SiteCore.Taken.class));
        assertThat(offer(scenario.job("too-many").withDeadline(30_000))).isInstanceOf(SiteCore.NotYet.class);

        last.forEach(scenario::submit);
        scenario.pass(2_000);
        scenario.submit(scenario.job("night").withPriority(Priority.HIGH));
        scenario.pass(2_000);
        assertThat(scenario.world.oracle().valueOf(Names.JOB + "night")).isPresent();
    }

    @Test
    void removedOutputIsNotRestoredAndItsCodeGoesADayLater() {
        Scenario brisk = withBriskScrubs();
        FakeJob removed = brisk.job("removed");
        FakeJob kept = brisk.job("kept");
        brisk.run(removed);
        brisk.run(kept);
        brisk.world.network().cut(brisk.site("a"));
        brisk.world.client().removeOutput(removed.id());
        brisk.pass(60_000);
        brisk.world.network().reconnect(brisk.site("a"));
        restart(brisk, "b");
        brisk.pass(30 * 20_000);

        for (Node node : brisk.world.nodes()) {
            assertThat(node.store().partsOf(removed.id())).isZero();
            assertThat(node.store().holdsBlob(removed.specification().getCodeDigest()))
                    .isFalse();
            assertThat(node.store().holdsBlob(kept.specification().getCodeDigest()))
                    .isTrue();
            assertThat(node.isReady()).isTrue();
        }
        assertThat(brisk.fewestCopies()).isGreaterThanOrEqualTo(2);
        assertThat(brisk.view("c", removed).getWarningsList()).anyMatch(warning -> warning.contains("removed by"));
    }

    @Test
    void aSiteThatIsCutOffDeletesNothing() {
        Scenario brisk = withBriskScrubs();
        ByteString code = brisk.job("unheard-of").specification().getCodeDigest();
        brisk.site("a").upload(code);
        brisk.world.network().cut(brisk.site("a"));
        brisk.pass(30 * 20_000);
        assertThat(brisk.site("a").store().holdsBlob(code)).isTrue();
    }

    @Test
    void aSiteCannotHaveOutputRemoved() {
        scenario.run(scenario.job("night"));
        Request request = Request.newBuilder()
                .setAsOperator(true)
                .setRemoveOutput(RemoveOutput.newBuilder().setJobId("night"))
                .build();
        Proposal forged = Proposal.newBuilder()
                .setName(Names.OUTPUT_REMOVAL + "night")
                .setOutputRemoval(scenario.world.keys().sign("d", request))
                .build();
        assertThat(scenario.site("a").core().offer(forged, scenario.site("a").nowMillis()))
                .isInstanceOf(SiteCore.Refused.class);
    }

    private SiteCore.Answer offer(FakeJob job) {
        Signed request = scenario.world
                .keys()
                .sign(
                        Keys.CLIENT,
                        Request.newBuilder().setSubmitJob(job.request()).build());
        Proposal proposal = Proposal.newBuilder()
                .setName(Names.JOB + job.id())
                .setJob(JobBinding.newBuilder().setRequest(request))
                .build();
        return scenario.site("a").core().offer(proposal, scenario.site("a").nowMillis());
    }

    private static Scenario withBriskScrubs() {
        return new Scenario(new World.Shape(4, 1, 2, new Timing(500, 4_000, 8_000, 20_000), 250), Scenario.MAPS);
    }

    private static void limit(Scenario scenario, int running, int waiting) {
        scenario.world.queueLimits = new QueueLimits(running, waiting);
        scenario.world.federation().sites().forEach(site -> restart(scenario, site));
        scenario.pass(Timing.DEFAULT.silenceMillis());
    }

    private static void restart(Scenario scenario, String site) {
        scenario.site(site).crash();
        scenario.site(site).start();
        scenario.await(scenario.site(site)::isCaughtUp);
    }
}
