package io.quorate.client;

import static io.quorate.client.QuorateException.Kind.CONFLICT;
import static io.quorate.client.QuorateException.Kind.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Specification;
import io.quorate.transport.Busy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SubmitTest extends WithFakeSites {

    @Test
    void neitherADarkSiteNorAFalseManifestStopsASubmission() {
        liar.download = (bytes, out) -> FakeSite.flood(FakeSite.piece(bytes), out);
        assertThat(federation
                        .client()
                        .submit(request("second").splitBytes(3), AMPLE)
                        .job()
                        .getSpecification()
                        .getMaps())
                .isEqualTo(3);
        liar.dark = true;
        assertThat(federation.client().submit(request("third"), AMPLE).repeated())
                .isFalse();
    }

    @Test
    void aParameterThatStandsForAnOpenSizeDoesNotMakeARepeatAnotherJob() {
        Client client = federation.client();
        client.submit(request("sized"), AMPLE);
        client.submit(request("open").parameter("reduces", "1"), AMPLE);

        assertThat(client.submit(request("open").layoutDefault("reduces", "1"), AMPLE)
                        .repeated())
                .isTrue();
        JobRequest repeat = request("sized").layoutDefault("reduces", "1");
        assertThat(client.submit(repeat.parameter("reduces", "1"), AMPLE).repeated())
                .isTrue();
        assertFails(
                QuorateException.Kind.CONFLICT,
                "parameters",
                () -> client.submit(repeat.parameter("reduces", "0"), AMPLE));
    }

    @Test
    void dividesThePartitionsAmongTheStripesAndKeepsASmallJobInOne() {
        Client client = federation.client();
        Specification small = client.submit(request("small").parameter("striped", ""), AMPLE)
                .job()
                .getSpecification();
        Specification forced = client.submit(
                        request("forced").parameter("striped", "").partitions(6).stripes(3), AMPLE)
                .job()
                .getSpecification();

        assertThat(small.getStripes()).isZero();
        assertThat(forced.getStripes()).isEqualTo(3);
        assertThat(forced.getPartitionsList()).containsExactly(2);
        assertFails(
                QuorateException.Kind.REFUSED,
                "declares no stripe key",
                () -> client.submit(request("plain").stripes(2), AMPLE));
        assertFails(
                QuorateException.Kind.REFUSED,
                "must divide",
                () -> client.submit(request("odd").parameter("striped", "").stripes(3), AMPLE));
    }

    @Test
    void keepsAUsersJobInOneStripeIfMoreCouldChangeWhatItsTasksSee() {
        JobRequest twoRounds = request("two").parameter("striped", "").parameter("twice", "");
        JobRequest oneRound = request("one").parameter("striped", "").splitBytes(1 << 20);
        Federation sites = federation.verifier.federation();
        long bytes = 50L << 30;
        Manifest manySplits = Manifest.newBuilder()
                .addFiles(ManifestFile.newBuilder().setPath("a").setLengthBytes(bytes))
                .build();

        assertThat(new JobProgram(oneRound, sites).layoutFor(bytes).getStripes())
                .isGreaterThan(1);
        assertThat(new JobProgram(twoRounds, sites).layoutFor(bytes).getStripes())
                .isZero();
        assertThat(new JobProgram(oneRound, sites).layoutFor(bytes, manySplits))
                .extracting(Specification::getStripes, Specification::getSplitsPerMap, Specification::getMapBytes)
                .containsExactly(0, 0, 0L);
        assertThat(new JobProgram(oneRound.stripes(2), sites).layoutFor(bytes, manySplits))
                .extracting(Specification::getStripes, Specification::getSplitsPerMap, Specification::getMapBytes)
                .containsExactly(2, 0, 0L);
        assertFails(
                QuorateException.Kind.REFUSED,
                "has several rounds",
                () -> federation.client().submit(twoRounds.stripes(2), AMPLE));

        JobRequest declared = twoRounds.stripes(6).splitBytes(1 << 20).parameter("regroupable", "");
        assertThat(new JobProgram(declared, sites).layoutFor(bytes, manySplits))
                .extracting(Specification::getStripes, Specification::getSplitsPerMap, Specification::getMapBytes)
                .containsExactly(6, 6, 0L);
    }

    @Test
    void withTooFewSitesOnlyTheMissingOnesAreBlamedAndARepeatStillSucceeds() {
        List.of("c", "d").forEach(site -> federation.site(site).dark = true);
        Client client = federation.client(FakeFederation.HASTY);
        assertFails(
                QuorateException.Kind.NO_ANSWER,
                "(sites c, d: does not answer)",
                () -> client.submit(request("second"), Duration.ofSeconds(6)));
        assertThat(federation.client().submit(request("job"), AMPLE).repeated()).isTrue();
    }

    @Test
    void neitherANewIdNorARepeatIsAcknowledgedWhileTwoStoresLackTheDecision() {
        List.of("a", "b", "c", "d").forEach(site -> federation.site(site).savedByQuorum = false);
        List.of("c", "d").forEach(site -> federation.site(site).unsaved = true);
        Client client = federation.client();
        assertFails(
                QuorateException.Kind.NO_ANSWER,
                "its store has not saved it",
                () -> client.submit(request("second"), Duration.ofSeconds(6)));
        assertFails(
                QuorateException.Kind.NO_ANSWER,
                "not seen in the stores of 3 sites",
                () -> client.submit(request("second"), Duration.ofSeconds(4)));
    }

    @Test
    void aSiteThatAbstainsOnTheIdIsQuotedWhenNoDecisionComes() {
        federation
                .sites
                .values()
                .forEach(site ->
                        site.lookup = name -> name.equals("job/second") ? Optional.empty() : site.honestLookup(name));
        federation.site("b").doubt = "abstains on job/second";
        Client client = federation.client(FakeFederation.HASTY);
        assertFails(
                QuorateException.Kind.NO_ANSWER,
                "site b: abstains on job/second",
                () -> client.submit(request("second"), Duration.ofSeconds(6)));
    }

    @Test
    void waitsItsTurnForTheManifestAtSitesThatAreBusy() {
        federation.sites.values().forEach(site -> {
            var serving = site.download;
            // It is asked for once a second, so these outlast the client's patience.
            AtomicInteger refusals = new AtomicInteger(4);
            site.download = (bytes, out) -> {
                if (refusals.getAndDecrement() > 0) {
                    out.onError(Status.UNAVAILABLE.asException(Busy.trailers()));
                } else {
                    serving.accept(bytes, out);
                }
            };
        });
        assertThat(federation
                        .client(FakeFederation.HASTY)
                        .submit(request("second"), AMPLE)
                        .repeated())
                .isFalse();
    }

    @Test
    void aShortTimeoutStillLeavesTimeToFindOutWhichSitesAreMissing() {
        List.of("c", "d").forEach(site -> federation.site(site).dark = true);
        assertFails(
                QuorateException.Kind.NO_ANSWER,
                "(sites c, d: does not answer)",
                () -> federation.client().submit(request("second"), Duration.ofSeconds(4)));
    }

    @Test
    void aRepeatIsAcceptedWithOtherOptionsAndWithoutItsDataset() {
        federation.client().remove("night");
        federation.sites.values().forEach(site -> site.blobs.clear());
        assertThat(federation.client().submit(request("job").replicas(3), AMPLE).repeated())
                .isTrue();
        assertFails(REFUSED, "was removed", () -> federation.client().submit(request("second"), AMPLE));
    }

    @Test
    void anotherSpecificationConflicts() {
        assertFails(
                CONFLICT,
                "differs in: partitions",
                () -> federation.client().submit(request("job").partitions(3), AMPLE));
        assertFails(
                CONFLICT,
                "quorate get job",
                () -> federation.client().submit(JobRequest.of("job", "unknown", code), AMPLE));
    }

    @Test
    void theLoserOfARaceLearnsOfTheConflictFromItsOffer() {
        federation.client().submit(request("second"), AMPLE);
        Proposal winner = federation.register.remove("job/second");
        federation
                .sites
                .values()
                .forEach(site -> site.download = (bytes, out) -> {
                    federation.register.put(winner.getName(), winner);
                    FakeSite.stream(List.of(FakeSite.piece(bytes)), out);
                });
        assertFails(
                CONFLICT,
                "parameters",
                () -> federation.client().submit(request("second").parameter("k", "v"), AMPLE));
    }

    @Test
    void aRepeatWhoseQuickLookMissedTheBindingLearnsOfItFromItsOffer() {
        federation.client().submit(request("second"), AMPLE);
        Proposal first = federation.register.remove("job/second");
        for (FakeSite site : federation.sites.values()) {
            site.download = (bytes, out) -> {
                federation.register.put(first.getName(), first);
                FakeSite.stream(List.of(FakeSite.piece(bytes)), out);
            };
        }

        assertThat(federation.client().submit(request("second"), AMPLE).repeated())
                .isTrue();
    }

    @Test
    void aMistakeLeavesTheIdFree() {
        Map<String, JobRequest> mistakes = Map.of(
                "is not a jar", JobRequest.of("new", "night", new JobCode(input.resolve("lines"), "Job")),
                "no such file", JobRequest.of("new", "night", new JobCode(input.resolve("absent"), "Job")),
                "has no class", JobRequest.of("new", "night", new JobCode(code.jar(), Client.class.getName())),
                "there is no dataset", JobRequest.of("new", "unknown", code),
                "cannot be a job's ID", JobRequest.of("-new", "night", code),
                "whole number", request("new").parameter("limit", "many"),
                "replicas must be", request("new").replicas(0),
                "preferred site", request("new").prefer(List.of("z")),
                "there is no site", request("new").via("z"));
        mistakes.forEach((words, request) ->
                assertFails(REFUSED, words, () -> federation.client().submit(request, AMPLE)));
        assertThat(federation.register).containsOnlyKeys("dataset/night", "job/job");
    }

    @Test
    void viaSendsTheRequestToOneSiteAndTheCodeToAll() throws IOException {
        Path rates = Files.writeString(folder.resolve("rates"), "1.1");
        try (FakeFederation fresh = new FakeFederation()) {
            fresh.register.put("dataset/night", federation.register.get("dataset/night"));
            fresh.sites.values().forEach(site -> site.blobs.putAll(liar.blobs));

            fresh.client().submit(request("second").file(rates).via("c"), AMPLE);

            assertThat(fresh.sites.values())
                    .extracting(site -> site.offers.get())
                    .containsExactly(0, 0, 1, 0);
            assertThat(fresh.sites.values()).allMatch(site -> site.blobs.containsKey(FakeFederation.digest("1.1")));
        }
    }

    @Test
    void aCancelThatComesTooLateReturnsTheResult() {
        federation.client().submit(request("second"), AMPLE);
        federation.commit("job", "x", "y");
        assertThat(federation.client().cancel("job").state()).isEqualTo(JobState.COMMITTED);
        assertThat(federation.client().cancel("second").state()).isEqualTo(JobState.CANCELLED);
    }

    /** They are part of every job's identity. */
    @ParameterizedTest
    @CsvSource({
        "0,8388608,1",
        "104857600,8388608,12",
        "1073741824,33554432,32",
        "8589934592,134217728,64",
        "60000000000000,666666667,4000"
    })
    void defaultsArePinned(long totalBytes, long splitBytes, int partitions) {
        assertThat(Defaults.splitBytes(totalBytes)).isEqualTo(splitBytes);
        assertThat(Defaults.partitions(totalBytes)).isEqualTo(partitions);
    }
}
