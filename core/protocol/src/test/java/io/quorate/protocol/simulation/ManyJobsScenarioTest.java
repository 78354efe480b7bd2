package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.core.Timing;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.JobView;
import io.quorate.protocol.wire.PeerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** More jobs have ended than a site keeps in memory. The others lose nothing by being on disk. */
class ManyJobsScenarioTest {
    private static final int JOBS = 16;
    private static final int RECENT_JOBS = 4;
    private static final Timing TIMING = new Timing(500, 4_000, 4_000, 120_000);

    private final Scenario scenario = new Scenario(new World.Shape(4, 1, 2, TIMING, 250), 2);
    private final List<FakeJob> jobs = new ArrayList<>();

    @BeforeEach
    void runManyJobs() {
        scenario.world.recentJobs = RECENT_JOBS;
        scenario.world.nodes().forEach(this::restart);
        runJobs();
    }

    @Test
    void aJobLeavesAFewSmallObjectsBehindAlsoAfterARestart() {
        Node node = scenario.site("a");
        int before = node.objectsInMemory();
        runJobs();
        int after = node.objectsInMemory();
        // Each of these jobs has code of its own, which accounts for some.
        assertThat(after - before).isLessThan(30 * JOBS);

        scenario.world.nodes().forEach(this::restart);
        scenario.pass(40_000);
        // And now what every site has announced about every job.
        assertThat(node.objectsInMemory() - after).isLessThan(15 * jobs.size());
    }

    @Test
    void aPeerThatKeepsChangingItsMindKeepsNoOldJobInMemory() {
        Node node = scenario.site("a");
        Node liar = scenario.site("d");
        liar.turnByzantine();
        int before = node.objectsInMemory();

        for (int change = 1; change <= 120; change++) {
            PeerMessage.Builder message = PeerMessage.newBuilder();
            message.getCustodyBuilder()
                    .getAnnouncementsBuilder()
                    .addItemsBuilder()
                    .setName(Names.DATASET + scenario.dataset.name())
                    .setSequence(change)
                    .setHoldsDataset(change % 2 == 0);
            scenario.world.network().send(liar, node.site(), message.build());
            scenario.pass(500);
        }

        // Each job has a ration and an alarm now.
        assertThat(node.objectsInMemory() - before).isLessThan(15 * JOBS);
    }

    @Test
    void theOldestIdStaysBoundAndItsStoryIsStillTold() {
        FakeJob oldest = jobs.get(0);
        Node node = scenario.site("a");
        Decision binding = node.core().decision(Names.JOB + oldest.id()).orElseThrow();
        JobView view = scenario.view("a", oldest);
        assertThat(view.getSentBytes()).isPositive();
        restart(node);

        scenario.submit(new FakeJob(oldest.id(), "rival", scenario.dataset, List.of(1)));
        scenario.pass(30_000);

        assertThat(node.core().decision(Names.JOB + oldest.id())).contains(binding);
        assertThat(scenario.view("a", oldest)).isEqualTo(view);
    }

    @Test
    void oldOutputThatRotsIsFoundAndRestored() {
        scenario.pass(2 * TIMING.scrubMillis());
        scenario.site("a").store().rotParts();
        scenario.site("c").store().rotParts();
        assertThat(scenario.fewestCopies()).isEqualTo(1);

        scenario.pass(TIMING.scrubMillis() + 60_000);
        assertThat(scenario.fewestCopies()).isGreaterThanOrEqualTo(2);
    }

    @Test
    void oldOutputOfASiteThatIsGoneGetsAnotherCopy() {
        Node gone = scenario.site("a");
        gone.crash();
        gone.store().loseParts();
        assertThat(scenario.fewestCopies()).isEqualTo(2);

        scenario.pass(TIMING.scrubMillis() + 60_000);
        assertThat(scenario.fewestCopies()).isEqualTo(3);
    }

    /** Its peers announced their losses once, and their signatures in the receipt say otherwise. */
    @Test
    void aJobAtRestForgetsNothingThatPeersSaidOfIt() {
        for (String site : List.of("a", "c", "d")) {
            scenario.site(site).store().full = true;
            scenario.site(site).store().loseParts();
        }
        scenario.pass(3 * TIMING.scrubMillis());

        assertThat(scenario.site("b").core().view().getCustody().getShortOutputsList())
                .hasSize(JOBS)
                .allMatch(output -> output.getCopies() == 1);
    }

    @Test
    void aJobAtRestIsWokenForWhatItPutOff() {
        scenario.world.recentJobs = 0;
        scenario.world.nodes().forEach(this::restart);

        // The third copy waits a second for the holders to learn of the commit. The next scrub is eight away.
        scenario.run(scenario.job("last").taking(10));
        scenario.pass(3_000);
        assertThat(scenario.fewestCopies()).isEqualTo(3);
    }

    @Test
    void aSiteWithAnEmptyDiskLearnsEveryJobFromItsPeersDisks() {
        Node wiped = scenario.site("a");
        wiped.crash();
        wiped.replaceJournal(new TreeMap<>());
        wiped.store().loseParts();
        wiped.start();
        scenario.await(wiped::isReady);

        assertThat(wiped.core().decidedNames("")).hasSize(2 * JOBS + 1);
        assertThat(jobs).allMatch(job -> scenario.view("a", job).getEnded());
        assertThat(scenario.fewestCopies()).isGreaterThanOrEqualTo(2);
    }

    @Test
    void aDatasetCanBeRemovedHoweverItsOldJobsHaveEnded() {
        FakeJob removedWhileRecent = scenario.job("recent");
        scenario.run(removedWhileRecent);
        scenario.world.client().removeOutput(removedWhileRecent.id());
        scenario.pass(5_000);
        scenario.world.client().removeOutput(jobs.get(0).id());
        FakeJob failed = scenario.submit(scenario.job("failed").failingAt(0, FailureKind.FAILURE_KIND_EXCEPTION));
        FakeJob cancelled = scenario.submit(scenario.job("cancelled").taking(600_000));
        scenario.world.client().cancel(cancelled.id(), false);
        scenario.await(() -> scenario.hasEnded(failed) && scenario.hasEnded(cancelled));
        runJobs();

        scenario.world.client().remove(scenario.dataset);
        scenario.pass(40_000);

        assertThat(scenario.world.nodes())
                .allMatch(node -> node.isReady()
                        && node.core()
                                .decision(Names.REMOVAL + scenario.dataset.name())
                                .isPresent());
    }

    private void runJobs() {
        for (int count = 0; count < JOBS; count++) {
            FakeJob job = scenario.job("job-" + jobs.size()).taking(10);
            jobs.add(job);
            scenario.run(job);
        }
        // Until the audits are over, and peers' rations have run out.
        scenario.pass(40_000);
    }

    private void restart(Node node) {
        node.crash();
        node.start();
        scenario.await(node::isReady);
    }
}
