package io.quorate.protocol.evidence;

import static io.quorate.protocol.evidence.Paperwork.digest;
import static io.quorate.protocol.evidence.Paperwork.submit;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Archive;
import io.quorate.protocol.core.JournalKeys;
import io.quorate.protocol.core.Outbox;
import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Ed25519;
import io.quorate.protocol.model.Expiries;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.RetiredKeys;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.protocol.model.Signer;
import io.quorate.protocol.register.KeyChange;
import io.quorate.protocol.wire.CancelJob;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Receipt;
import io.quorate.protocol.wire.RemoveDataset;
import io.quorate.protocol.wire.RemoveOutput;
import io.quorate.protocol.wire.Request;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.SiteMoment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What still counts once site b has replaced its key, or the client's role has changed. */
class ChangedMembersTest {
    private final Paperwork papers = new Paperwork("ours");
    private final Federation before = papers.verifier.federation();
    private final Proposal dataset = papers.dataset("in", "a", "c", "d");
    private final Proposal job = papers.job(submit("job"));
    private final Proposal outcome = papers.committed("job");
    private final Receipt receipt =
            Receipts.of(papers.decide(job, "a", "b", "c"), papers.decide(outcome, "b", "c", "d"));

    @Test
    void anOldReceiptOutlivesASitesKeyAndItsClient() {
        assertThat(Receipts.verify(replaced(job, outcome), receipt)).isInstanceOf(Receipts.Proven.class);
        assertThat(Receipts.verify(withRole(ClientRole.REVOKED), receipt)).isInstanceOf(Receipts.Proven.class);
    }

    @Test
    void aRetiredKeyProvesNoDecisionThatIsNotListed() {
        assertThat(Receipts.verify(replaced(job), receipt)).isInstanceOf(Receipts.Rejected.class);
        Decision rival = papers.decide(papers.job(submit("job").setReplicas(3)), "a", "b", "c");
        assertThat(Decisions.open(papers.verifier, rival)).isPresent();
        assertThat(Decisions.open(replaced(job, outcome), rival)).isEmpty();
    }

    @Test
    void aSiteWillNotStartOnAFileThatVoidsAReceipt() {
        Recovered journal = new Recovered(new TreeMap<>(Map.of(
                JournalKeys.DECISIONS + "job/job",
                        papers.decide(job, "a", "c", "d").toByteString(),
                JournalKeys.DECISIONS + "outcome/job",
                        papers.decide(outcome, "a", "c", "d").toByteString())));
        Archive archive = new Archive(journal, new Outbox());
        Signer signer = message -> papers.sign("a", message);

        assertThat(KeyChange.examine(replaced(job), signer, journal, archive).toString())
                .contains("does not list the decision on outcome/job");
        assertThat(KeyChange.examine(replaced(job, outcome), signer, journal, archive))
                .isInstanceOf(KeyChange.Fit.class);
    }

    @Test
    void aThiefAndOneLiarCannotCertifyAResult() {
        assertThat(judge(papers.verifier, outcome)).isInstanceOf(Validity.Valid.class);
        assertThat(judge(replaced(job), outcome)).isInstanceOf(Validity.Invalid.class);
        Receipt withoutThiefInRegister = receipt.toBuilder()
                .setOutcome(papers.decide(outcome, "a", "c", "d"))
                .build();
        assertThat(Receipts.verify(replaced(job), withoutThiefInRegister)).isInstanceOf(Receipts.Rejected.class);
    }

    @ParameterizedTest
    @CsvSource({"REVOKED, false, false", "READ, false, false", "SUBMIT, true, false", "OPERATE, true, true"})
    void sitesSupportOnlyWhatTheClientsRoleAllows(ClientRole role, boolean submits, boolean operates) {
        Proposal removal = Proposal.newBuilder()
                .setName("removal/night")
                .setRemoval(papers.sign(
                        "client",
                        Request.newBuilder()
                                .setAsOperator(true)
                                .setRemoveDataset(RemoveDataset.newBuilder().setName("night"))
                                .build()))
                .build();
        SignatureVerifier verifier = withRole(role);

        assertThat(Stream.of(dataset, job, cancelledBy("client"), removal, cancelledBy("other")))
                .map(proposal -> judge(verifier, proposal) instanceof Validity.Valid)
                .containsExactly(submits, submits, submits, operates, operates);
        assertThat(judge(verifier, job) instanceof Validity.Invalid invalid && invalid.lacksOnlyAuthority())
                .isEqualTo(!submits);
        assertThat(judge(verifier, outcome))
                .as("a revoked client's job still ends")
                .isInstanceOf(Validity.Valid.class);
    }

    @Test
    void whatAClientSignedBeforeItBecameAnOperatorGainsNothingByThat() {
        Request.Builder request = Request.newBuilder();
        CancelJob.Builder cancel =
                CancelJob.newBuilder().setId("job").setSpecificationDigest(Digests.of(Paperwork.SPECIFICATION));
        Proposal cancelled = Proposal.newBuilder()
                .setName("outcome/job")
                .setCancelled(papers.sign("other", request.setCancelJob(cancel).build()))
                .build();
        Proposal removal = Proposal.newBuilder()
                .setName("removal/night")
                .setRemoval(papers.sign(
                        "other",
                        request.setRemoveDataset(RemoveDataset.newBuilder().setName("night"))
                                .build()))
                .build();
        Proposal outputRemoval = Proposal.newBuilder()
                .setName(Names.OUTPUT_REMOVAL + "job")
                .setOutputRemoval(papers.sign(
                        "other",
                        request.setRemoveOutput(RemoveOutput.newBuilder().setJobId("job"))
                                .build()))
                .build();
        SignatureVerifier verifier = withRole(ClientRole.OPERATE);

        for (Proposal kept : List.of(cancelled, removal, outputRemoval)) {
            assertThat(judge(verifier, kept))
                    .isInstanceOfSatisfying(
                            Validity.Invalid.class,
                            invalid -> assertThat(invalid.reason()).contains("not signed under the role"));
            assertThat(Decisions.open(verifier, papers.decide(kept, "a", "b", "c")))
                    .as("a decision from before requests named a role")
                    .contains(kept);
        }
        assertThat(Receipts.verify(
                        verifier, Receipts.of(receipt.getBinding(), papers.decide(cancelled, "a", "b", "c"))))
                .isInstanceOf(Receipts.Proven.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPruningThatWasDecidedIsFinishedThoughItsClientIsRevoked(boolean namesMoments) {
        Request.Builder request = Request.newBuilder().setAsOperator(true);
        request.getRemoveDatasetBuilder().setName("night").getConditionBuilder().setNonce("1");
        if (namesMoments) {
            request.putMoments("a", SiteMoment.getDefaultInstance());
        }
        Signed signed = papers.sign("client", request.build());
        Proposal timely = Proposal.newBuilder()
                .setName(Expiries.nameOf(signed))
                .setTimely(signed)
                .build();
        Proposal expired = Requests.effectOf(signed).orElseThrow();
        Proposal.Builder removal =
                Proposal.newBuilder().setName("removal/night").setRemoval(signed);
        Map<String, Proposal> decided = new HashMap<>(Map.of(dataset.getName(), dataset));
        Function<Proposal, Validity> judge = value ->
                new Evidence(withRole(ClientRole.REVOKED)).check(value, name -> Optional.ofNullable(decided.get(name)));

        assertThat(judge.apply(namesMoments ? timely : expired)).isInstanceOf(Validity.Invalid.class);
        if (namesMoments) {
            decided.put(timely.getName(), timely);
            assertThat(judge.apply(expired)).isInstanceOf(Validity.Valid.class);
        }
        decided.put(expired.getName(), expired);
        assertThat(judge.apply(removal.build())).isInstanceOf(Validity.Valid.class);

        request.getRemoveDatasetBuilder().clearCondition();
        assertThat(judge.apply(removal.setRemoval(papers.sign("client", request.build()))
                        .build()))
                .isNotInstanceOf(Validity.Valid.class);
    }

    private Proposal cancelledBy(String client) {
        CancelJob.Builder cancel =
                CancelJob.newBuilder().setId("job").setSpecificationDigest(Digests.of(Paperwork.SPECIFICATION));
        return Proposal.newBuilder()
                .setName("outcome/job")
                .setCancelled(papers.sign(
                        client,
                        Request.newBuilder()
                                .setAsOperator(!client.equals("client"))
                                .setCancelJob(cancel)
                                .build()))
                .build();
    }

    private Validity judge(SignatureVerifier verifier, Proposal proposal) {
        Map<String, Proposal> decided =
                Map.of(dataset.getName(), dataset, job.getName(), job, outcome.getName(), outcome);
        return new Evidence(verifier).check(proposal, name -> Optional.ofNullable(decided.get(name)));
    }

    private SignatureVerifier withRole(ClientRole role) {
        return new SignatureVerifier(
                new Federation(
                        before.id(),
                        1,
                        before.siteKeys(),
                        ImmutableSortedMap.of(
                                "client",
                                before.clientKeys().get("client"),
                                "other",
                                Ed25519.publicKeyOf(digest("other"))),
                        ImmutableSortedMap.of("client", role, "other", role),
                        RetiredKeys.NONE),
                new Ed25519());
    }

    private SignatureVerifier replaced(Proposal... listed) {
        SortedMap<String, ByteString> keys = new TreeMap<>(before.siteKeys());
        ByteString former = keys.put("b", Ed25519.publicKeyOf(digest("b's second key")));
        RetiredKeys retired = new RetiredKeys(
                ImmutableListMultimap.of("b", former),
                Stream.of(listed)
                        .map(value -> Digests.sha256(value.toByteString()))
                        .collect(ImmutableSet.toImmutableSet()));
        return new SignatureVerifier(
                new Federation(
                        before.id(),
                        1,
                        ImmutableSortedMap.copyOfSorted(keys),
                        before.clientKeys(),
                        before.clientRoles(),
                        retired),
                new Ed25519());
    }
}
