package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.core.Timing;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Expiries;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.site.Site;
import io.quorate.protocol.wire.CancelJob;
import io.quorate.protocol.wire.ExpiryCondition;
import io.quorate.protocol.wire.JobBinding;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.RemoveDataset;
import io.quorate.protocol.wire.RemoveOutput;
import io.quorate.protocol.wire.Request;
import io.quorate.protocol.wire.Signed;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A liar keeps a request on which its client has given up. */
class OldRequestScenarioTest {
    private static final List<String> SITES = List.of("a", "b", "c", "d");
    private static final long OVER_A_LIFETIME_MILLIS = 125_000;

    private Scenario scenario = new Scenario(new World.Shape(4, 1, 2, Timing.DEFAULT, 250), 2);
    private final String removal = Names.REMOVAL + scenario.dataset.name();

    enum Kind {
        DATASET,
        PRUNING,
        OUTPUT,
        CANCELLATION,
        CORRECTION
    }

    @ParameterizedTest
    @EnumSource
    void aRequestThatWasSignedLongAgoTakesNoEffect(Kind kind) {
        Signed request = sign(requestOf(kind), SITES);
        Proposal effect = Requests.effectOf(request).orElseThrow();
        scenario.pass(OVER_A_LIFETIME_MILLIS);

        for (Proposal value : List.of(effect, timely(request), effect)) {
            offerAt(SITES, value);
            scenario.pass(20_000);
        }

        assertThat(scenario.world.oracle().valueOf(effect.getName())).isEmpty();
        assertThat(awaitValue(Expiries.nameOf(request)).hasLate()).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void theSitesCarryOutARecentOneThoughItsClientAndOneOfThemAreGone(Kind kind) {
        Signed request = sign(requestOf(kind), List.of("a", "b", "c"));
        Proposal effect = Requests.effectOf(request).orElseThrow();
        scenario.site("d").crash();

        offerAt(List.of("a"), timely(request));

        Proposal.Builder bound = awaitValue(effect.getName()).toBuilder();
        if (kind == Kind.CORRECTION) {
            bound.setJob(JobBinding.newBuilder().setRequest(bound.getJob().getRequest()));
        }
        assertThat(bound.build()).isEqualTo(effect);
        if (kind == Kind.PRUNING) {
            assertThat(awaitValue(removal).getRemoval()).isEqualTo(request);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void oneThatSitesTookInTimeButCouldNotDecideIsTurnedDownForGood(int takers) {
        Signed request = sign(requestOf(Kind.DATASET), SITES);
        scenario.world.network().lossByKind.put(PeerMessage.KindCase.REGISTER, 1.0);
        offerAt(SITES.subList(0, takers), timely(request));
        scenario.pass(OVER_A_LIFETIME_MILLIS);
        scenario.world.network().lossByKind.clear();

        assertThat(awaitValue(Expiries.nameOf(request)).hasLate()).isTrue();
    }

    @Test
    void aRequestAgesWhileTheSitesArePaused() {
        Signed request = sign(requestOf(Kind.DATASET), SITES);
        scenario.world.nodes().forEach(Node::pause);
        scenario.pass(OVER_A_LIFETIME_MILLIS);
        scenario.world.nodes().forEach(Node::resume);
        offerAt(SITES, timely(request));

        assertThat(awaitValue(Expiries.nameOf(request)).hasLate()).isTrue();
    }

    @Test
    void aLiarCannotHaveARecentOneTurnedDown() {
        Signed request = sign(requestOf(Kind.DATASET), SITES);
        offerAt(SITES, timely(request).toBuilder().setLate(request).build());
        scenario.pass(3_000);
        offerAt(SITES, timely(request));

        assertThat(awaitValue(removal).getRemoval()).isEqualTo(request);
    }

    /** A slow site can put off "timely" for so long, while "late" needs only the fast ones and the liar. */
    @Test
    void aLiarWhoHadOneTurnedDownMustGiveTheNextLonger() {
        Signed first = sign(requestOf(Kind.DATASET), SITES);
        scenario.pass(15_000);
        offerAt(SITES, timely(first).toBuilder().setLate(first).build());
        assertThat(awaitValue(Expiries.nameOf(first)).hasLate()).isTrue();

        Signed second = sign(requestOf(Kind.DATASET), SITES);
        scenario.pass(30_000);
        offerAt(SITES, timely(second).toBuilder().setLate(second).build());
        scenario.pass(3_000);
        offerAt(SITES, timely(second));

        assertThat(awaitValue(Expiries.nameOf(second)).hasTimely()).isTrue();
    }

    @Test
    @ExpectedToFail(value = "no try is protected for over 40 s", withExceptions = AssertionError.class)
    void oneOfItsTriesGetsThroughThoughBindingTakesFortyFiveSeconds() {
        for (int tries = 0;
                tries < 5 && scenario.world.oracle().valueOf(removal).isEmpty();
                tries++) {
            Signed request = sign(requestOf(Kind.DATASET), SITES);
            scenario.pass(42_000);
            offerAt(SITES, timely(request).toBuilder().setLate(request).build());
            scenario.pass(3_000);
            offerAt(SITES, timely(request));
            scenario.pass(5_000);
        }

        assertThat(scenario.world.oracle().valueOf(removal)).isPresent();
    }

    @Test
    void theNamesOfRequestsTakeNoMoreMemoryThanTheyAreCountedFor() {
        Node site = scenario.site("a");
        turnDownRequests(5);
        long used = site.bytesInMemory();
        long counted = ((Site) site.core()).permanentBytes();

        turnDownRequests(100);
        long countedAfter = ((Site) site.core()).permanentBytes();

        assertThat(site.bytesInMemory() - used).isPositive().isLessThan(countedAfter - counted);
        site.crash();
        site.start();
        scenario.await(site::isCaughtUp);
        assertThat(((Site) site.core()).permanentBytes()).isEqualTo(countedAfter);
    }

    private void turnDownRequests(int count) {
        for (int number = 0; number < count; number++) {
            offerAt(SITES, timely(sign(requestOf(Kind.DATASET), List.of("d"))));
            scenario.pass(1_000);
        }
        scenario.pass(OVER_A_LIFETIME_MILLIS);
    }

    @Test
    void oneThatTooFewSitesCanJudgeIsTurnedDownWhileItsClientStillWaitsAndCanSignAgain() {
        Signed request = sign(requestOf(Kind.DATASET), SITES);
        scenario.site("c").crash();
        scenario.site("c").start();
        scenario.await(scenario.site("c")::isCaughtUp);
        scenario.site("d").crash();
        List<String> up = List.of("a", "b", "c");
        long sentMillis = scenario.nowMillis();
        offerAt(up, timely(request));

        assertThat(awaitValue(Expiries.nameOf(request)).hasLate()).isTrue();
        assertThat(scenario.nowMillis() - sentMillis).isLessThan(45_000);
        offerAt(up, timely(sign(requestOf(Kind.DATASET), up)));
        assertThat(awaitValue(removal).hasRemoval()).isTrue();
    }

    @Test
    @ExpectedToFail(value = "only a correction names moments", withExceptions = AssertionError.class)
    void aJobThatWasSignedLongAgoIsNotBound() {
        FakeJob job = scenario.job("old");
        scenario.world.define(job);
        scenario.world.nodes().forEach(node -> node.upload(job.specification().getCodeDigest()));
        Proposal binding = scenario.world.client().binding(job).build();
        scenario.pass(OVER_A_LIFETIME_MILLIS);

        offerAt(List.of("d"), binding);
        scenario.pass(20_000);

        assertThat(scenario.world.oracle().valueOf(binding.getName())).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "a request without moments has no end", withExceptions = AssertionError.class)
    void aCorrectionThatAnEarlierReleaseSignedLongAgoIsNotBound() {
        scenario.run(scenario.job("done"));
        Proposal binding = correction();
        scenario.pass(OVER_A_LIFETIME_MILLIS);

        offerAt(List.of("d"), binding);
        scenario.pass(20_000);

        assertThat(scenario.world.oracle().valueOf(binding.getName())).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "CORRECTION")
    void aRemovalThatAnEarlierReleaseSignedLongAgoTakesNoEffect(Kind kind) {
        scenario = new Scenario(Releases.OLD);
        Request.Builder request = requestOf(kind);
        Proposal effect = Requests.effectOf(sign(request, List.of())).orElseThrow();
        upgrade();
        scenario.pass(OVER_A_LIFETIME_MILLIS);

        offerAt(SITES, effect);
        scenario.pass(20_000);

        assertThat(scenario.world.oracle().valueOf(effect.getName()).filter(effect::equals))
                .isEmpty();
        assertThat(scenario.world.oracle().valueOf(removal)).isEmpty();
    }

    @Test
    void aCorrectionMayNameMomentsOnlyOnceAllSitesFollowThatRule() {
        scenario = new Scenario(Releases.OLD);
        Request.Builder request = requestOf(Kind.CORRECTION);
        Node site = scenario.site("a");
        Releases.install(site, Releases.NEW);
        scenario.await(site::isCaughtUp);
        assertThat(site.core()
                        .offer(timely(sign(request, SITES)), site.nowMillis())
                        .toString())
                .contains("needs a higher level");

        upgrade();
        offerAt(SITES, timely(sign(request, SITES)));

        assertThat(awaitValue(Names.JOB + "correction").hasJob()).isTrue();
    }

    @Test
    void aRemovalThatNamesAnotherBindingIsRefused() {
        Request.Builder request = requestOf(Kind.DATASET).setBindingDigest(Expiries.NO_READERS);
        Node site = scenario.site("a");
        assertThat(site.core()
                        .offer(timely(sign(request, SITES)), site.nowMillis())
                        .toString())
                .contains("a former dataset");

        request.setBindingDigest(Requests.digestOfBinding(awaitValue(Names.DATASET + scenario.dataset.name())));
        offerAt(SITES, timely(sign(request, SITES)));

        assertThat(awaitValue(removal).hasRemoval()).isTrue();
    }

    private void upgrade() {
        for (Node site : scenario.world.nodes()) {
            Releases.install(site, Releases.NEW);
            scenario.await(site::isCaughtUp);
        }
        scenario.await(() -> scenario.world.nodes().stream()
                .allMatch(site -> site.core().view().getLevel().getInForce() == Releases.NEW.newest()));
    }

    private Proposal correction() {
        FakeJob job = scenario.job("correction").superseding("done");
        scenario.world.define(job);
        scenario.world.nodes().forEach(node -> node.upload(job.specification().getCodeDigest()));
        return scenario.world.client().binding(job).build();
    }

    private Request.Builder requestOf(Kind kind) {
        Request.Builder request = Request.newBuilder().setAsOperator(true);
        RemoveDataset.Builder dataset = RemoveDataset.newBuilder().setName(scenario.dataset.name());
        return switch (kind) {
            case DATASET -> request.setRemoveDataset(dataset);
            case PRUNING ->
                request.setRemoveDataset(
                        dataset.setCondition(ExpiryCondition.newBuilder().setReadersChecksum(Expiries.NO_READERS)));
            case OUTPUT -> {
                scenario.run(scenario.job("done"));
                yield request.setRemoveOutput(RemoveOutput.newBuilder().setJobId("done"));
            }
            case CORRECTION -> {
                scenario.run(scenario.job("done"));
                yield Requests.read(correction().getJob().getRequest()).toBuilder();
            }
            case CANCELLATION -> {
                FakeJob job = scenario.submit(scenario.job("long").taking(3_600_000));
                var unused = awaitValue(Names.JOB + job.id());
                scenario.pass(1_000);
                yield request.setCancelJob(
                        CancelJob.newBuilder().setId(job.id()).setSpecificationDigest(Digests.of(job.specification())));
            }
        };
    }

    private Signed sign(Request.Builder request, List<String> asked) {
        asked.forEach(site ->
                request.putMoments(site, scenario.site(site).core().view().getMoment()));
        return scenario.world.keys().sign(Keys.CLIENT, request.build());
    }

    private static Proposal timely(Signed request) {
        return Proposal.newBuilder()
                .setName(Expiries.nameOf(request))
                .setTimely(request)
                .build();
    }

    private void offerAt(List<String> sites, Proposal value) {
        sites.forEach(site -> scenario.site(site).offer(value));
    }

    private Proposal awaitValue(String name) {
        scenario.await(() -> scenario.world.oracle().valueOf(name).isPresent());
        return scenario.world.oracle().valueOf(name).orElseThrow();
    }
}
