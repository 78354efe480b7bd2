package io.quorate.client;

import static io.quorate.client.QuorateException.Kind.NO_ANSWER;
import static io.quorate.client.QuorateException.Kind.REFUSED;
import static io.quorate.client.QuorateException.Kind.UNVERIFIED;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.quorate.protocol.model.Signer;
import io.quorate.protocol.model.Stripes;
import io.quorate.protocol.wire.CancelJob;
import io.quorate.protocol.wire.Counter;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.FailureStatement;
import io.quorate.protocol.wire.JobView;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Request;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.StripeCounters;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a client takes for fact, when a site lies or is dark. */
class BeliefTest extends WithFakeSites {

    @Test
    void oneSiteWithAProofIsEnough() {
        federation.commit("job", "x", "y");
        List.of("a", "b", "c").forEach(site -> federation.site(site).dark = true);
        assertThat(federation.client().status("job").state()).isEqualTo(JobState.COMMITTED);
        assertThat(federation.client().await("job", AMPLE).map(Outcome::state)).contains(JobState.COMMITTED);
    }

    @Test
    void butNotOneThatKnowsOnlyOfItsOwnStore() {
        federation.commit("job", "x", "y");
        List.of("a", "b", "c").forEach(site -> federation.site(site).refusal = Optional.of(Status.DEADLINE_EXCEEDED));
        assertThat(federation.client().await("job", AMPLE)).isPresent();

        federation.site("d").savedByQuorum = false;
        assertThat(federation.client().await("job", Duration.ofSeconds(2))).isEmpty();
    }

    @Test
    void anOutcomeIsAcknowledgedOnlyOnceAQuorumOfStoresHoldIt() {
        federation.commit("job", "x", "y");
        List.of("a", "b", "c").forEach(site -> federation.site(site).savedByQuorum = false);
        List.of("a", "b").forEach(site -> federation.site(site).unsaved = true);
        Client client = federation.client();
        // Site d speaks for a quorum, which may be a lie.
        assertThat(client.await("job", Duration.ofSeconds(2))).isEmpty();

        federation.site("b").unsaved = false;
        assertThat(client.await("job", AMPLE).map(Outcome::state)).contains(JobState.COMMITTED);
    }

    @Test
    void twoSitesThatSpeakForAQuorumOfStoresAreEnough() {
        federation.commit("job", "x", "y");
        List.of("a", "b").forEach(site -> federation.site(site).dark = true);
        assertThat(federation.client().await("job", AMPLE).map(Outcome::state)).contains(JobState.COMMITTED);
    }

    @Test
    void aFreshDecisionThatOneSiteKnowsIsNotCalledUnknown() {
        List.of("a", "b", "c").forEach(site -> federation.site(site).lookup = name -> Optional.empty());
        AtomicInteger asked = new AtomicInteger();
        FakeSite first = federation.site("d");
        first.lookup = name -> asked.getAndIncrement() == 0 ? Optional.empty() : first.honestLookup(name);
        assertThat(federation.client().status("job").state()).isEqualTo(JobState.RUNNING);
    }

    @Test
    void anOutcomeWithTooFewSignaturesIsIgnored() {
        Decision forged = federation.decision(federation.committed("job", "x", "y"), List.of("a", "b"));
        liar.lookup = name -> Optional.of(forged);
        assertThat(federation.client().status("job").state()).isEqualTo(JobState.RUNNING);
        assertThat(federation.client().await("job", Duration.ofSeconds(1))).isEmpty();
    }

    @Test
    void aLiarCanNeitherInventNorHideACorrection() {
        Client client = federation.client();
        client.submit(request("correction").supersedes("job"), AMPLE);
        client.submit(request("unrelated"), AMPLE);
        List.of("job", "unrelated").forEach(id -> federation.commit(id, "x", "y"));
        liar.view = JobView.newBuilder()
                .addAllRelatedJobs(List.of("unrelated", "unbound", "../job"))
                .build();
        List.of("b", "c", "d")
                .forEach(site -> federation.site(site).view =
                        JobView.newBuilder().addRelatedJobs("correction").build());
        assertThat(client.standing("job").current()).containsExactly("job");

        federation.commit("correction", "x", "z");
        assertThat(client.standing("job").current()).containsExactly("correction");
    }

    @Test
    void anotherNamesDecisionIsIgnored() {
        liar.lookup = name -> liar.honestLookup("job/job");
        assertFails(REFUSED, "there is no job other", () -> federation.client().status("other"));
    }

    @Test
    void aDecisionWithoutEvidenceIsNotAResult() {
        Proposal.Builder unvoted = federation.committed("job", "x", "y").toBuilder();
        unvoted.getCommittedBuilder().removeStatements(1);
        federation.register.put("outcome/job", unvoted.build());
        assertFails(UNVERIFIED, "without evidence", () -> federation.client().await("job", AMPLE));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aClientThatWasAdmittedLaterIsNoSignOfFaultySites(boolean hasSubmitted) throws IOException {
        Signer newcomer = federation.signer("newcomer");
        if (hasSubmitted) {
            Proposal.Builder binding = federation.register.get("job/job").toBuilder();
            Request request = Request.parseFrom(binding.getJob().getRequest().getPayload());
            binding.getJobBuilder().setRequest(newcomer.sign(request));
            federation.register.put("job/job", binding.build());
            federation.commit("job", "x", "y");
        } else {
            Request request = Request.newBuilder()
                    .setCancelJob(CancelJob.newBuilder().setId("job"))
                    .build();
            federation.register.put(
                    "outcome/job",
                    Proposal.newBuilder()
                            .setName("outcome/job")
                            .setCancelled(newcomer.sign(request))
                            .build());
        }
        assertFails(
                NO_ANSWER,
                "client newcomer, whom your federation's file does not list",
                () -> federation.client().await("job", AMPLE));
    }

    @Test
    void aNameIsUnknownOnlyIfAllButFSitesSaySo() {
        federation.site("c").dark = true;
        assertFails(REFUSED, "there is no job", () -> federation.client().status("other"));
        federation.site("d").dark = true;
        assertFails(
                NO_ANSWER,
                "sites c, d: does not answer",
                () -> federation.client(FakeFederation.HASTY).status("other"));
    }

    @Test
    void aRefusalTakesFPlusOneSites() {
        Optional<Status> denied = Optional.of(Status.PERMISSION_DENIED.withDescription("not authorised"));
        liar.refusal = denied;
        assertThat(federation.client().submit(request("second"), AMPLE).job().getId())
                .isEqualTo("second");
        federation.site("b").refusal = denied;
        assertFails(REFUSED, "not authorised", () -> federation.client().submit(request("third"), AMPLE));
    }

    @Test
    void oneSitesRefusalOfAnOfferProvesNothing() {
        liar.refusal = Optional.of(Status.INVALID_ARGUMENT.withDescription("no\033[2J"));
        assertFails(
                NO_ANSWER,
                "site a: no?[2J",
                () -> federation.client().submit(request("second").via("a"), AMPLE));
    }

    @Test
    void aListSurvivesAnEndlessAStalledOrAForgedStream() {
        Decision real = liar.honestLookup("job/job").orElseThrow();
        Proposal invented = federation.register.get("job/job").toBuilder()
                .setName("job/invented")
                .build();
        List<Consumer<StreamObserver<Decision>>> lies = List.of(
                out -> FakeSite.flood(real, out),
                out -> {},
                out -> FakeSite.stream(List.of(federation.decision(invented, List.of("a", "a", "a"))), out),
                out -> FakeSite.stream(
                        List.of(liar.honestLookup("dataset/night").orElseThrow()), out));
        for (Consumer<StreamObserver<Decision>> lie : lies) {
            liar.list = (decisions, out) -> lie.accept(out);
            assertThat(federation.client().jobs())
                    .extracting(each -> each.job().getId())
                    .containsExactly("job");
        }
    }

    @Test
    void oneLiarChangesNothingInAHealthyJobsStatus() {
        JobView honest = JobView.newBuilder()
                .addAllActiveSites(List.of("b", "c"))
                .setReducesAgreed(1)
                .setSentBytes(10)
                .addCounters(Counter.newBuilder().setName("lines").setValue(2))
                .build();
        federation.sites.values().forEach(site -> site.view = honest);
        liar.view = JobView.newBuilder()
                .setEnded(true)
                .setStallReason("all is lost")
                .addActiveSites("a")
                .setMapsAgreed(Integer.MAX_VALUE)
                .setReducesAgreed(-1)
                .setDisputes(7)
                .setSentBytes(Long.MAX_VALUE)
                .putAttempts("d", 1_000)
                .addCounters(Counter.newBuilder().setName("lines").setValue(3))
                .addWarnings("forged\nline")
                .build();

        JobStatus status = federation.client().status("job");

        assertThat(status.state()).isEqualTo(JobState.RUNNING);
        assertThat(status.activeSites()).containsExactly("b", "c");
        assertThat(status.maps().agreed()).isZero();
        assertThat(status.reduces().agreed()).isOne();
        assertThat(status.disputes()).isZero();
        assertThat(status.crossSiteBytes()).isEqualTo(30);
        assertThat(status.attempts()).containsEntry("d", 0L);
        assertThat(status.counters()).isEmpty();
        assertThat(status.warnings()).containsExactly("according to site a alone: forged line");
    }

    @Test
    void countersKeepTheNamesThatWereCertified() {
        federation.signedCounters = List.of(
                Counter.newBuilder().setName("late\nfee").setValue(200).build(),
                Counter.newBuilder().setName("late fee").setValue(2).build());
        Proposal.Builder outcome = federation.committed("job", "x", "y").toBuilder();
        outcome.getCommittedBuilder().addCounters(StripeCounters.newBuilder().addAllTotals(federation.signedCounters));
        federation.register.put(outcome.getName(), outcome.build());

        assertThat(federation.client().status("job").counters()).isEqualTo(Map.of("late\nfee", 200L, "late fee", 2L));
    }

    @Test
    void theTotalsInAnOutcomeNeedNoSitesView() {
        federation.signedCounters =
                List.of(Counter.newBuilder().setName("lines").setValue(2).build());
        Proposal.Builder outcome = federation.committed("job", "x", "y").toBuilder();
        outcome.getCommittedBuilder().addCounters(StripeCounters.newBuilder().addAllTotals(federation.signedCounters));
        federation.register.put(outcome.getName(), outcome.build());
        federation.sites.values().forEach(site -> site.view = JobView.getDefaultInstance());

        JobStatus status = federation.client().status("job");
        assertThat(status.counters()).isEqualTo(Map.of("lines", 2L));
        assertThat(status.warnings()).isEmpty();
    }

    @Test
    void aJobWithTooManyCountersIsNamedAndToldWhatToDo() {
        FailureStatement statement = FailureStatement.newBuilder()
                .setJobId("greedy")
                .setKind(FailureKind.FAILURE_KIND_TOO_MANY_COUNTERS)
                .build();
        Stripes stripes = new Stripes(
                Specification.newBuilder().setMaps(1).addPartitions(1).build());

        assertThat(Failure.of(stripes, new TreeMap<>(Map.of("a", statement, "b", statement)))
                        .summary())
                .contains("job greedy has too many counters", "256 KiB", "Emit such figures as output");
    }

    /** As in an outcome from before outcomes held the totals. */
    @Test
    void oneSiteThatHasTheSignedCountersIsEnoughAndNoOtherTotalsAreBelieved() {
        Counter lines = Counter.newBuilder().setName("lines").setValue(2).build();
        federation.signedCounters = List.of(lines);
        federation.commit("job", "x", "y");
        federation.sites.values().forEach(site -> site.view = JobView.getDefaultInstance());
        liar.view =
                JobView.newBuilder().addCounters(lines.toBuilder().setValue(3)).build();
        Client client = federation.client();
        Outcome outcome = client.await("job", AMPLE).orElseThrow();
        assertThat(client.counters(outcome)).isEmpty();
        JobStatus withoutCounters = client.status("job");
        assertThat(withoutCounters.counters()).isEmpty();
        assertThat(withoutCounters.warnings()).singleElement().asString().contains("the job has counters");

        federation.site("b").view = JobView.newBuilder().addCounters(lines).build();
        assertThat(client.counters(outcome)).contains(new TreeMap<>(Map.of("lines", 2L)));
        assertThat(client.status("job").counters()).isEqualTo(Map.of("lines", 2L));
        assertThat(client.status("job").warnings()).isEmpty();
    }

    @Test
    void fPlusOneSitesCanCallAJobStalled() {
        List.of("b", "c")
                .forEach(site -> federation.site(site).view =
                        JobView.newBuilder().setStallReason("map 3 is disputed").build());
        liar.view = JobView.newBuilder().setStallReason("something else").build();
        JobStatus status = federation.client().status("job");
        assertThat(status.state()).isEqualTo(JobState.STALLED);
        assertThat(status.reason()).contains("map 3 is disputed");
    }

    @Test
    void withTooFewSitesAStatusSaysWhichAreMissing() {
        List.of("c", "d").forEach(site -> federation.site(site).dark = true);
        JobStatus status = federation.client(FakeFederation.HASTY).status("job");
        assertThat(status.state()).isEqualTo(JobState.STALLED);
        assertThat(status.reason().orElseThrow()).contains("sites c, d", "it takes 3");
    }

    @Test
    void progressIsReportedUntilTheOutcomeIsProven() {
        liar.dark = true;
        Optional<Outcome> outcome =
                federation.client().await("job", AMPLE, status -> federation.commit("job", "x", "y"));
        assertThat(outcome.map(Outcome::state)).contains(JobState.COMMITTED);
    }

    @Test
    void warnsOfDifferentMajorVersionsOfJava() {
        liar.javaVersion = "17.0.9";
        assertThat(federation.client().sites().javaWarning()).isEmpty();
        liar.javaVersion = "25";
        assertThat(federation.client().sites().javaWarning().orElseThrow()).contains("site a: Java 25");
    }
}
