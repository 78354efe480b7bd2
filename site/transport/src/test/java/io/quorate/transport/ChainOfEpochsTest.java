package io.quorate.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableSet;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import io.quorate.protocol.evidence.EpochEnd;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Epochs;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.EpochPlan;
import io.quorate.protocol.wire.Precommit;
import io.quorate.protocol.wire.Proposal;
import io.quorate.transport.wire.EpochEndPage;
import io.quorate.transport.wire.EpochEndRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The federation's file from one epoch to the next. */
class ChainOfEpochsTest {
    @TempDir
    Path folder;

    private final Map<String, Identity> identities = new HashMap<>();
    private FederationFile first;
    private EpochPlan replacement;

    @BeforeEach
    void found() {
        first = FederationFile.create(
                1, Stream.of("a", "b", "c", "d").map(this::site).toList(), List.of());
        replacement = first.planFor(Optional.of(site("e")), Optional.of("a"), 1);
    }

    @Test
    void aLaterFileIsReadBackAndHasOneFingerprintWhoeverHasSigned() {
        FederationFile second = first.after(end(3, "a", "b", "c")).orElseThrow();
        second.write(folder.resolve(FederationFile.NAME));
        FederationFile read = FederationFile.read(folder.resolve(FederationFile.NAME));

        assertThat(read.federation()).isEqualTo(second.federation());
        assertThat(read.federation().sites()).containsExactly("b", "c", "d", "e");
        assertThat(first.following(read).orElseThrow().fingerprint())
                .isEqualTo(first.after(end(3, "b", "c", "d")).orElseThrow().fingerprint())
                .isEqualTo(read.fingerprint());
        assertThat(first.after(end(3, "a", "b"))).isEmpty();
    }

    @Test
    void aFileThatLetsTheFormerSitesSignMoreFollowsFromNone() throws IOException {
        FederationFile second = first.after(end(3, "a", "b", "c")).orElseThrow();
        Path path = folder.resolve(FederationFile.NAME);
        second.write(path);
        Files.writeString(
                path,
                Files.readString(path)
                        .replace("decided = [", "decided = [\"" + Base64Text.of(Identity.randomKey()) + "\","));
        FederationFile edited = FederationFile.read(path);

        assertThat(first.following(edited)).isEmpty();
        assertThat(Succession.objectionTo(edited.federation(), second.federation()))
                .isPresent();
        assertThat(Succession.changesOnlyClients(edited, second)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 8_192, 20_000})
    void theChainComesInPages(int decisions) {
        FederationFile second = first.after(end(decisions, "a", "b", "c")).orElseThrow();

        assertThat(EpochPages.follow(first, request -> pageOf(second, request)).map(FederationFile::fingerprint))
                .contains(second.fingerprint());
    }

    @Test
    void aSiteThatSendsOtherPagesIsNotFollowed() {
        FederationFile second = first.after(end(20_000, "a", "b", "c")).orElseThrow();
        EpochEndPage page = pageOf(second, EpochEndRequest.getDefaultInstance());

        assertThat(EpochPages.follow(first, request -> page)).isEmpty();
        assertThat(EpochPages.follow(first, request -> EpochEndPage.getDefaultInstance()))
                .isEmpty();
        assertThat(EpochPages.follow(
                        first,
                        request -> pageOf(second, request).toBuilder()
                                .setDecided(0, Identity.randomKey())
                                .build()))
                .isEmpty();
    }

    @Test
    void aPlanThatCannotStandIsRefused() {
        FederationFile second = first.after(end(1, "a", "b", "c")).orElseThrow();
        Member departed = identities.get("a").member();
        SiteEntry renamed = new SiteEntry(
                new Member("z", departed.signingKey(), departed.certificate()), HostAndPort.fromParts("z", 1));

        assertThatThrownBy(() -> second.planFor(Optional.empty(), Optional.of("b"), 1))
                .hasMessageContaining("at least 4 sites");
        assertThatThrownBy(() -> second.planFor(Optional.of(site("f")), Optional.empty(), 2))
                .hasMessageContaining("at least 7 sites");
        assertThatThrownBy(() -> second.planFor(Optional.empty(), Optional.empty(), 1))
                .hasMessageContaining("changes nothing");
        assertThatThrownBy(() -> second.planFor(Optional.of(site("a")), Optional.empty(), 1))
                .hasMessageContaining("has had, a site a");
        assertThatThrownBy(() -> second.planFor(Optional.of(renamed), Optional.empty(), 1))
                .hasMessageContaining("has been in use");
        assertThatThrownBy(() -> second.withClient(departed, ClientRole.READ)).hasMessageContaining("same name");
    }

    private EpochEnd end(int decisions, String... signers) {
        ImmutableSet<ByteString> decided = Digests.sorted(IntStream.range(0, decisions)
                .mapToObj(number -> Digests.sha256(ByteString.copyFromUtf8("value " + number)))
                .toList());
        Proposal.Builder value = Proposal.newBuilder().setName(Names.ofAttempt(1, 1));
        value.getHandoverBuilder()
                .getClosingBuilder()
                .setPlan(replacement)
                .setDecidedCount(decisions)
                .setDecidedDigest(Epochs.digestOf(decided));
        Decision.Builder handover =
                Decision.newBuilder().setProposal(value.build().toByteString());
        for (String site : signers) {
            handover.addPrecommits(identities
                    .get(site)
                    .signer(first.verifier())
                    .sign(Precommit.newBuilder()
                            .setName(value.getName())
                            .setProposalSha256(Digests.sha256(handover.getProposal()))
                            .build()));
        }
        return new EpochEnd(handover.build(), decided);
    }

    private static EpochEndPage pageOf(FederationFile file, EpochEndRequest request) {
        List<EpochEndPage> pages = new ArrayList<>();
        EpochPages.answer(file, request, new StreamObserver<>() {
            @Override
            public void onNext(EpochEndPage page) {
                pages.add(page);
            }

            @Override
            public void onError(Throwable refusal) {
                throw new AssertionError(refusal);
            }

            @Override
            public void onCompleted() {}
        });
        return pages.get(0);
    }

    private SiteEntry site(String name) {
        Identity identity = identities.computeIfAbsent(name, any -> Identity.create(folder.resolve(name), name));
        return new SiteEntry(identity.member(), HostAndPort.fromParts(name, 7400));
    }
}
