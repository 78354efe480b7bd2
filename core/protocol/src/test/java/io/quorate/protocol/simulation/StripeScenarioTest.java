package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.quorate.protocol.evidence.JobOutput;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.JobBinding;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.PeerView;
import io.quorate.protocol.wire.ResultStatement;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.StripeView;
import io.quorate.protocol.wire.VoteBatch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A job's stripes are voted on and certified apart, and still make one result. */
class StripeScenarioTest {
    private static final List<Integer> PARTITIONS = List.of(2, 1);

    private Scenario scenario = new Scenario();

    @ParameterizedTest
    @CsvSource({"1, 6, 2, 2", "1, 6, 3, 2", "1, 6, 4, 2", "1, 4, 4, 2", "1, 6, 4, 3", "2, 7, 3, 3", "2, 7, 7, 3"})
    void withoutAFaultEachTaskRunsAtItsOwnersOnly(int faults, int stripes, int sharing, int replicas) {
        scenario = new Scenario(World.Shape.of(faults, 2), Scenario.MAPS);
        FakeJob job = scenario.stripedJob("job", stripes, PARTITIONS)
                .sharedBy(sharing)
                .withReplicas(replicas);
        scenario.run(job);

        List<Integer> runs = scenario.world.federation().sites().stream()
                .flatMap(site -> scenario.tasksRunAt(site).stream())
                .toList();
        assertThat(IntStream.range(0, job.stripes().tasks()).map(task -> Collections.frequency(runs, task)))
                .containsOnly(replicas);
        assertThat(scenario.view("a", job).getActiveSitesList()).hasSize(sharing);
    }

    @Test
    void aSitesStripesShareOneScan() {
        FakeJob job = scenario.submit(scenario.stripedJob("job", 6, PARTITIONS));
        scenario.awaitAttempts("a", 1);

        assertThat(scenario.attempts("a").subList(0, 3).stream().map(Attempt::getTask))
                .containsExactly(0, job.stripes().jobTask(2, 0), job.stripes().jobTask(4, 0));
    }

    @Test
    void aSiteThatIsDarkFromTheStartOwnsNoStripe() {
        scenario.world.network().cut(scenario.site("b"));
        scenario.pass(10_000);
        FakeJob job = unplacedJob("job", scenario.dataset);
        scenario.run(job);

        assertSharedEvenlyWithout("b", job);
    }

    @Test
    void norDoesASiteThatHoldsNoInput() {
        FakeDataset dataset = FakeDataset.of("partial", "other", Scenario.MAPS);
        scenario.world.client().adopt(dataset, List.of("a", "b", "d"));
        scenario.pass(5_000);
        FakeJob job = unplacedJob("job", dataset);
        scenario.run(job);

        assertSharedEvenlyWithout("c", job);
    }

    @Test
    void aSiteThatLiesInEveryStripeGetsOneDemeritAndNoStripeOfTheNextJob() {
        scenario.afflictAll("a", Machine.Defect.FLIPS_BITS);
        scenario.run(scenario.stripedJob("first", 6, PARTITIONS));
        assertThat(scenario.site("b").core().view().getPeersList().stream().map(PeerView::getDemerits))
                .containsExactly(1, 0, 0);

        FakeJob next = unplacedJob("next", scenario.dataset);
        scenario.run(next);
        assertThat(binding(next).getSharingSites()).isEqualTo(3);
        assertThat(binding(next).getOrder(3)).isEqualTo("a");
    }

    @Test
    void aCertifiedStripeIsNotRedoneWhenItsSignerGoesDarkAndEverythingRestarts() {
        FakeJob job = scenario.stripedJob("job", 6, List.of(4, 4)).sharedBy(2).countingIn(task -> true);
        scenario.submit(job);
        scenario.await(() -> List.of("b", "c", "d").stream().allMatch(site -> isCertified(site, job, 0)));
        // A view can be ahead of the journal, which takes a few milliseconds to sync.
        scenario.pass(100);
        scenario.world.network().cut(scenario.site("a"));
        scenario.site("b").detachEngine();
        scenario.engine("b").forgetEverything();
        scenario.site("b").attachEngine();
        scenario.pass(2_000);
        for (String site : List.of("b", "c", "d")) {
            scenario.site(site).crash();
            scenario.engine(site).forgetEverything();
            scenario.site(site).start();
        }
        scenario.awaitCommit(job);

        assertThat(stripesRunAt("c", job)).isNotEmpty().doesNotContain(0);
        assertThat(stripesRunAt("d", job)).isNotEmpty().doesNotContain(0);
        assertThat(scenario.tasksRunAt("b")).containsOnlyOnce(0);
        assertThat(new JobOutput(scenario.outcome(job).getCommitted()).witnesses(0))
                .containsExactly("a", "b");
        assertThat(scenario.view("b", job).getStripes(0).getCountersList()).isEqualTo(job.counterTotals(0));
    }

    /** No standby would ever take over here, since each of them sees its own stripe certified. */
    @Test
    void aLiarThatLeavesEachSiteShortOfAnotherStripeCausesNoWork() {
        Liar liar = scenario.site("a").turnByzantine();
        liar.withheld.addAll(List.of(Liar.Withheld.STATEMENTS, Liar.Withheld.REGISTER));
        liar.withholdsIn =
                (site, stripe) -> stripe == 2 * List.of("b", "c", "d").indexOf(site);
        FakeJob job = scenario.stripedJob("job", 6, PARTITIONS);
        scenario.run(job);

        for (String site : List.of("b", "c", "d")) {
            assertThat(stripesRunAt(site, job)).hasSize(3);
        }
    }

    /** The copies arrive first, and would otherwise take the place of the last stripe's own statements. */
    @Test
    void aStatementCountsInNoStripeButItsOwn() {
        Node liar = scenario.site("d");
        liar.turnByzantine().withheld.addAll(List.of(Liar.Withheld.STATEMENTS, Liar.Withheld.REGISTER));
        scenario.world.oracle().onSigning = (signer, message) -> {
            if (message instanceof ResultStatement statement && statement.getStripe() == 0) {
                PeerMessage.Builder copy = PeerMessage.newBuilder();
                copy.getVotingBuilder()
                        .setJobId("job")
                        .setStripe(5)
                        .setResultStatement(scenario.world.keys().sign(signer.site(), statement));
                List.of("a", "b", "c").forEach(site -> scenario.world.network().send(liar, site, copy.build()));
            }
        };
        scenario.run(scenario.stripedJob("job", 6, List.of(4, 4)).sharedBy(2));

        assertThat(scenario.tasksRunAt("c")).isEmpty();
    }

    @Test
    void aFailureInOneStripeFailsTheJob() {
        FakeJob job = scenario.stripedJob("job", 6, PARTITIONS);
        job.failingAt(job.stripes().jobTask(3, Scenario.MAPS), FailureKind.FAILURE_KIND_EXCEPTION);

        assertThat(scenario.outcome(scenario.submit(job)).hasFailed()).isTrue();
        assertThat(scenario.explanation("a", job)).contains("Reduce 0 of round 1 of stripe 3 failed alike");
    }

    /** 16 GiB in 256 maps make 5 GB of intermediate data. */
    @Test
    void linksCarryUnderAThousandthOfTheStandardNightsIntermediateData() {
        scenario = new Scenario(World.Shape.of(1, 4), 256);
        FakeJob job =
                scenario.stripedJob("job", 6, List.of(8, 1, 1)).taking(170).writing(3_200_000, 2_000);
        scenario.run(job);

        assertThat(scenario.world.oracle().traffic().bytesOf(job.id())).isLessThan(job.intermediateBytes() / 1_000);
    }

    /** So the 545,000 tasks of the largest job planned for take under 200 MB. */
    @Test
    void anAgreedTaskTakesUnder350Bytes() {
        scenario = new Scenario(World.Shape.of(1, 50), 3_000);
        FakeJob job = scenario.stripedJob("job", 6, PARTITIONS).sharedBy(2).countingIn(task -> true);
        long before = scenario.site("a").bytesInMemory();
        scenario.submit(job);
        scenario.awaitAttempts("a", 6 * 3_000 + 1);

        assertThat(scenario.site("a").bytesInMemory() - before)
                .isLessThan(350L * job.stripes().tasks());
    }

    /** The default heap accepts 700,000 tasks, so a liar must not be able to make each take a kilobyte. */
    @Test
    void anAgreedTaskTakesUnder600BytesThoughALiarVotesAgainstEveryOne() {
        scenario = new Scenario(World.Shape.of(1, 50), 3_000);
        Node liar = scenario.site("d");
        liar.turnByzantine();
        FakeJob job = scenario.stripedJob("job", 6, PARTITIONS).sharedBy(2);
        long before = scenario.site("a").bytesInMemory();
        scenario.submit(job);
        scenario.awaitAttempts("a", 6 * 3_000 + 1);
        ByteString key = Digests.jobKey(job.id(), job.specificationDigest());
        for (List<Integer> tasks : Lists.partition(
                IntStream.range(0, job.stripes().tasks()).boxed().toList(), 1_000)) {
            VoteBatch.Builder votes = VoteBatch.newBuilder().setJobKey(key);
            List<ByteString> seals = new ArrayList<>();
            PeerMessage.Builder message = PeerMessage.newBuilder();
            for (int task : tasks) {
                for (int error = 1; error <= 4; error++) {
                    votes.addTasks(task);
                    seals.add(Digests.seal("d", key, task, job.output(task, error)));
                }
                message.getVotingBuilder().addRevealsBuilder().setTask(task).setResult(job.output(task, 5));
            }
            votes.setSeals(ByteString.copyFrom(ByteString.copyFrom(seals).toByteArray()));
            message.getVotingBuilder()
                    .setJobId(job.id())
                    .addBatches(scenario.world.keys().sign("d", votes.build()));
            scenario.world.network().send(liar, "a", message.build());
        }
        scenario.pass(1_000);

        assertThat(scenario.view("a", job).getDisputes()).isGreaterThan(6 * 2_900);
        assertThat(scenario.site("a").bytesInMemory() - before)
                .isLessThan(600L * job.stripes().tasks());
    }

    private void assertSharedEvenlyWithout(String absent, FakeJob job) {
        for (String site : scenario.world.federation().sites()) {
            assertThat(stripesRunAt(site, job)).hasSize(site.equals(absent) ? 0 : 4);
        }
        assertThat(scenario.view("a", job).getStripesList().stream().map(stripe -> stripe.getOrder(3)))
                .containsOnly(absent);
    }

    private static FakeJob unplacedJob(String id, FakeDataset dataset) {
        Specification striped = Specification.newBuilder().setStripes(6).build();
        return new FakeJob(id, id, dataset, PARTITIONS, dataset.splitBytes(), striped);
    }

    private JobBinding binding(FakeJob job) {
        return scenario.world
                .oracle()
                .valueOf(Names.JOB + job.id())
                .orElseThrow()
                .getJob();
    }

    private boolean isCertified(String site, FakeJob job, int stripe) {
        return scenario.site(site)
                .core()
                .jobView(job.id(), false)
                .map(view -> view.getStripes(stripe))
                .filter(StripeView::getCertified)
                .isPresent();
    }

    private List<Integer> stripesRunAt(String site, FakeJob job) {
        return scenario.tasksRunAt(site).stream()
                .map(job.stripes()::stripeOf)
                .distinct()
                .toList();
    }
}
