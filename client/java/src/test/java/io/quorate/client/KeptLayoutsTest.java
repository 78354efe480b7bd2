package io.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.api.Parameters;
import io.quorate.protocol.model.Layouts;
import io.quorate.protocol.model.Levels;
import io.quorate.protocol.model.SmallFiles;
import io.quorate.protocol.model.Stripes;
import io.quorate.protocol.wire.Kept;
import io.quorate.protocol.wire.KeptOutputs;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Request;
import io.quorate.protocol.wire.SiteAssignment;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.SubmitJob;
import io.quorate.transport.wire.FileSample;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a submission makes of the map outputs that sites say they keep. */
class KeptLayoutsTest extends WithFakeSites {
    private static final SiteAssignment ASSIGNMENT = SiteAssignment.newBuilder()
            .addAllOrder(List.of("d", "c", "b", "a"))
            .setSharingSites(4)
            .setReadySites(4)
            .setOwners(2)
            .setKeepers(3)
            .build();

    @Test
    void anAuditPassesOverACancelledJobAndALaterRerun() {
        var unused = submit(striped("early"));
        federation.client().cancel("early");
        keep("m", 5, "a", "b", "c", "d");
        SubmitJob night = submit(striped("settled"));
        federation.sites.values().forEach(site -> site.kept = Kept.getDefaultInstance());
        assertThat(submit(striped("audit").noReuse()).getSpecification()).isEqualTo(night.getSpecification());

        unused = submit(striped("rerun"));
        Accepted audit = federation.client().submit(striped("again").noReuse(), AMPLE);
        assertThat(audit.job().getSpecification()).isEqualTo(night.getSpecification());
        assertThat(audit.warnings()).singleElement().asString().contains("that of job settled", "job rerun");
    }

    @Test
    void anAuditPrefersItsOwnClientsJobToAnEarlierOneWithAnotherSalt() {
        SubmitJob night = submit(striped("settled"));
        SubmitJob.Builder theirs = night.toBuilder().setId("analysts").setSubmittedAtMillis(1);
        theirs.getSpecificationBuilder().setFolderSalt(FakeFederation.digest("another salt"));
        Proposal own = federation.register.get("job/settled");
        Proposal.Builder other = own.toBuilder().setName("job/analysts");
        other.getJobBuilder()
                .getRequestBuilder()
                .setSigner("analyst")
                .setPayload(Request.newBuilder().setSubmitJob(theirs).build().toByteString());
        JobProgram program = new JobProgram(striped("audit").noReuse(), federation.verifier.federation());
        program.check();

        assertThat(AuditedJobs.findAmong(
                        List.of(other.build(), own), Map.of(), "client", program, night.getSpecification()))
                .containsExactly(night, theirs.build());
    }

    @Test
    void aLayoutThatOneSiteClaimsIsNotBelieved() {
        keep("bad", Long.MAX_VALUE, "a");
        assertThat(submit(striped("alone")).getSpecification().getStripes()).isZero();

        keep("good", 5, "c", "d");
        SubmitJob job = submit(striped("outvoted"));
        assertThat(job.getSpecification().getStripeStartsList()).containsExactly(ByteString.copyFromUtf8("good"));
        assertThat(job.getAssignment()).isEqualTo(ASSIGNMENT);
    }

    @Test
    void aRepeatIsTheSameJobWhateverIsKeptByThen() {
        SubmitJob before = submit(striped("before"));
        keep("m", 5, "b", "c", "d");
        liar.dark = true;
        SubmitJob during = submit(striped("during"));
        assertThat(submit(striped("before"))).isEqualTo(before);

        federation.sites.values().forEach(site -> site.kept = Kept.getDefaultInstance());
        assertThat(during.getSpecification().getStripes()).isEqualTo(2);
        assertThat(submit(striped("during"))).isEqualTo(during);
        assertFails(
                QuorateException.Kind.CONFLICT,
                "differs in: stripes",
                () -> submit(striped("during").stripes(3)));
    }

    @Test
    void anOptionThatRulesOutTheKeptMapsWinsAndIsNamed() {
        keep("m", 5, "a", "b", "c", "d");
        Map.of(
                        "differs in: parameters", striped("parameter").parameter("other", "1"),
                        "differs in: split size", striped("split").splitBytes(3),
                        "differs in: partitions", striped("partitions").partitions(2),
                        "other sites than d, c, b, a", striped("sites").prefer(List.of("a", "b")))
                .forEach((words, request) -> {
                    Accepted accepted = federation.client().submit(request, AMPLE);
                    assertThat(accepted.warnings()).singleElement().asString().contains(words);
                    assertThat(accepted.job().hasAssignment()).isFalse();
                });
    }

    @Test
    void anAuditHasThePreparedNightsLayoutAfterTheSitesHaveForgottenIt() {
        keep("m", 5, "a", "b", "c", "d");
        SubmitJob night = submit(striped("settled"));
        federation.sites.values().forEach(site -> site.kept = Kept.getDefaultInstance());

        SubmitJob audit = submit(striped("audit").noReuse());

        assertThat(audit.getSpecification()).isEqualTo(night.getSpecification());
        assertThat(audit.getNoReuse()).isTrue();
        assertThat(submit(striped("other").stripes(3).noReuse())
                        .getSpecification()
                        .getStripeStartsList())
                .isEmpty();
    }

    @Test
    void soHasOneThatRunsBeforeTheNight() {
        keep("m", 5, "a", "b", "c", "d");
        SubmitJob audit = submit(striped("audit").noReuse());

        assertThat(audit.getSpecification())
                .isEqualTo(submit(striped("settled")).getSpecification());
        assertThat(audit.hasAssignment()).isFalse();
    }

    @Test
    void anAuditPassesOverALaterPreparedJobWithOtherOptions() {
        SubmitJob night = submit(striped("settled"));
        keep("m", 5, "a", "b", "c", "d");
        var unused = submit(striped("other").stripes(2).partitions(6));

        assertThat(submit(striped("audit").noReuse()).getSpecification()).isEqualTo(night.getSpecification());
    }

    @Test
    void theAuditOfANightThatTookNoKeptLayoutTakesNone() {
        SubmitJob night = submit(striped("settled"));
        keep("m", 5, "a", "b", "c", "d");

        assertThat(submit(striped("audit").noReuse()).getSpecification()).isEqualTo(night.getSpecification());
    }

    @Test
    void aLayoutThatTheJobCannotRunInIsNotUsed() {
        keep("m", 5, "a");
        Kept.Builder twoRounds = liar.kept.toBuilder();
        twoRounds.getLayoutsBuilder(0).getSpecificationBuilder().addPartitions(1);
        federation.sites.values().forEach(site -> site.kept = twoRounds.build());

        assertThat(submit(striped("misled")).getSpecification().getPartitionsList())
                .hasSize(1);
    }

    @Test
    void aLayoutThatTheSitesHaveNoMemoryForIsNotUsed() {
        Specification plain = submit(striped("plain")).getSpecification();
        keep("m", 5, "a", "b", "c", "d");
        int keptTasks = new Stripes(submit(striped("roomy")).getSpecification()).tasks();
        federation.sites.values().forEach(site -> site.mostTasks = keptTasks - 1);

        Accepted accepted = federation.client().submit(striped("tight"), AMPLE);
        assertThat(accepted.job().getSpecification()).isEqualTo(plain);
        assertThat(accepted.warnings()).singleElement().asString().contains("kept maps are not used", "too many tasks");

        federation.sites.values().forEach(site -> site.mostTasks = 0);
        assertFails(QuorateException.Kind.REFUSED, "too many tasks", () -> submit(striped("hopeless")));
    }

    @Test
    void stripesAreCutFromWhatTheBestSuppliedSitesAllHave() {
        FileSample full = sample(Map.of("early", 90L, "growing", 50L, "late", 70L));
        FileSample behind = sample(Map.of("early", 90L, "growing", 20L));
        FileSample lie = sample(Map.of("early", 1L, "invented", Long.MAX_VALUE));

        assertThat(Preparation.commonFiles(List.of(lie, full, behind, full), 3))
                .containsExactlyInAnyOrderElementsOf(behind.getFilesList());
    }

    @Test
    void aLiarCannotShrinkTheSampleToAFewLinesWhileAnotherSiteHasNothing() {
        FileSample full = sample(Map.of("early", 1L << 30));
        FileSample fewLines = sample(Map.of("early", 300L));

        assertThat(Preparation.commonFiles(List.of(fewLines, full, sample(Map.of()), full), 3))
                .isEmpty();
        assertThat(Preparation.commonFiles(List.of(fewLines, full, full), 3)).isEmpty();
    }

    @Test
    void norCanItHoldUpASmallNightByBoasting() {
        FileSample small = sample(Map.of("early", 300L));

        assertThat(Preparation.commonFiles(List.of(sample(Map.of("early", 1L << 30)), small, small, small), 3))
                .isEqualTo(small.getFilesList());
    }

    @Test
    void theFirstFewBytesOfANightDoNotFixItsStripes() {
        List<ManifestFile> begun = sample(Map.of("early", 10L)).getFilesList();
        List<ManifestFile> ample = sample(Map.of("early", 1L << 20)).getFilesList();
        ByteString key = ByteString.copyFromUtf8("key");

        assertThat(Preparation.isPremature(List.of(ByteString.EMPTY), begun)).isTrue();
        assertThat(Preparation.isPremature(List.of(key, key), begun)).isTrue();
        assertThat(Preparation.isPremature(List.of(key, key.concat(key)), begun))
                .isFalse();
        assertThat(Preparation.isPremature(List.of(key, key), ample)).isFalse();
    }

    private static FileSample sample(Map<String, Long> lengths) {
        FileSample.Builder sample = FileSample.newBuilder();
        lengths.forEach((path, length) ->
                sample.addFiles(ManifestFile.newBuilder().setPath(path).setLengthBytes(length)));
        return sample.build();
    }

    @Test
    void aLargeSeededJobTakesItsSeedFromItsInputAndASmallOneHasNone() {
        federation.sites.values().forEach(site -> site.levelInForce = Levels.CURRENT.newest());
        Specification large = submit(seeded("large").partitions(100)).getSpecification();

        assertThat(large.getParametersList()).anyMatch(each -> each.getName().equals(Parameters.SEED));
        assertThat(submit(seeded("again").partitions(100)).getSpecification()).isEqualTo(large);
        assertThat(Layouts.seedOf(submit(seeded("small").partitions(99)).getSpecification()))
                .isEmpty();
        assertThat(Layouts.seedOf(submit(striped("plain").partitions(100)).getSpecification()))
                .isEmpty();
        assertThat(Layouts.seedOf(program(seeded("other").partitions(100)).layoutFor(1, Manifest.getDefaultInstance())))
                .isPresent()
                .isNotEqualTo(Layouts.seedOf(large));
        assertFails(
                QuorateException.Kind.REFUSED,
                Parameters.SEED,
                () -> submit(seeded("own").parameter(Parameters.SEED, "1")));
    }

    @Test
    void aPreparedSeedGoesIntoTheJobItsRepeatAndItsAudit() {
        JobProgram program = program(seeded("prepared").stripes(2).partitions(100));
        Specification layout = program.layoutToPrepare(1);
        assertThat(Layouts.seedOf(layout)).isPresent().isNotEqualTo(Layouts.seedOf(program.layoutToPrepare(1)));
        keep(layout.toBuilder().addStripeStarts(ByteString.copyFromUtf8("m")), 5, "a", "b", "c", "d");

        SubmitJob night = submit(seeded("settled"));
        federation.sites.values().forEach(site -> site.kept = Kept.getDefaultInstance());

        assertThat(night.getSpecification().getParametersList()).isEqualTo(layout.getParametersList());
        assertThat(night.getAssignment()).isEqualTo(ASSIGNMENT);
        assertThat(submit(seeded("settled"))).isEqualTo(night);
        assertThat(submit(seeded("audit").noReuse()).getSpecification()).isEqualTo(night.getSpecification());
    }

    /** A receipt shows its job's specification. */
    @Test
    @ExpectedToFail(value = "kept maps are reused only with their seed", withExceptions = AssertionError.class)
    void aLaterJobOnThatFolderDoesNotUseASeedThatAReceiptHasShown() {
        Specification layout =
                program(seeded("prepared").stripes(2).partitions(100)).layoutToPrepare(1);
        keep(layout.toBuilder().addStripeStarts(ByteString.copyFromUtf8("m")), 5, "a", "b", "c", "d");
        Optional<String> shown = Layouts.seedOf(submit(seeded("settled")).getSpecification());
        Optional<String> later = Layouts.seedOf(submit(seeded("later")).getSpecification());

        assertThat(later.filter(seed -> shown.equals(later))).isEmpty();
    }

    @Test
    void manySmallFilesAreJoinedAsThePreparationWasAllowedTo() {
        JobProgram joining = program(seeded("joining").splitBytes(8 << 20));
        Specification layout = joining.layoutToPrepare(1);
        Manifest.Builder files = Manifest.newBuilder();
        while (files.getFilesCount() < SmallFiles.LEAST_FILES) {
            assertThat(joining.with(Layouts.brief(layout), files.build())).isEqualTo(layout);
            files.addFilesBuilder().setLengthBytes(files.getFilesCount());
        }

        assertThat(joining.with(Layouts.brief(layout), files.build()).getMapBytes())
                .isEqualTo(joining.forPreparation(layout).getMapBytes())
                .isEqualTo(1 << 20);
        JobProgram apart = program(seeded("apart").separateSplits());
        assertThat(apart.with(Layouts.brief(layout), files.build()).getMapBytes())
                .isZero();
        assertThat(apart.forPreparation(layout).getMapBytes()).isZero();
    }

    private JobRequest seeded(String id) {
        return striped(id).parameter("seeded", "");
    }

    private JobProgram program(JobRequest request) {
        return new JobProgram(request, federation.verifier.federation());
    }

    private JobRequest striped(String id) {
        return JobRequest.of(id, "night", code).parameter("striped", "");
    }

    private SubmitJob submit(JobRequest request) {
        return federation.client().submit(request, AMPLE).job();
    }

    private void keep(String secondStripe, long outputs, String... sites) {
        Specification.Builder layout =
                submit(striped("model").stripes(2).partitions(6).noReuse()).getSpecification().toBuilder()
                        .addStripeStarts(ByteString.copyFromUtf8(secondStripe));
        keep(layout, outputs, sites);
    }

    private void keep(Specification.Builder layout, long outputs, String... sites) {
        Kept kept = Kept.newBuilder()
                .addLayouts(KeptOutputs.newBuilder()
                        .setSpecification(layout)
                        .setPreparedRoot(federation.client().dataset("night").root())
                        .setNote(ASSIGNMENT.toByteString())
                        .setOutputs(outputs))
                .build();
        List.of(sites).forEach(site -> federation.site(site).kept = Layouts.brief(kept));
    }
}
