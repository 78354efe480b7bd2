package io.quorate.coordinator.delivery;

import static io.grpc.Status.Code.INVALID_ARGUMENT;
import static io.grpc.Status.Code.PERMISSION_DENIED;
import static io.grpc.Status.Code.UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdCompressCtx;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.StreamObserver;
import io.quorate.protocol.core.Timing;
import io.quorate.protocol.evidence.Acknowledgements;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.model.Close;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.wire.CloseBinding;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.FileSeal;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Request;
import io.quorate.protocol.wire.Signed;
import io.quorate.store.Store;
import io.quorate.store.StoreKey;
import io.quorate.transport.Channels;
import io.quorate.transport.FederationFile;
import io.quorate.transport.Identity;
import io.quorate.transport.Members;
import io.quorate.transport.Servers;
import io.quorate.transport.SiteEntry;
import io.quorate.transport.wire.BankServiceGrpc;
import io.quorate.transport.wire.ClientServiceGrpc;
import io.quorate.transport.wire.FramesWanted;
import io.quorate.transport.wire.LookupReply;
import io.quorate.transport.wire.LookupRequest;
import io.quorate.transport.wire.NightsWanted;
import io.quorate.transport.wire.Nothing;
import io.quorate.transport.wire.OfferRequest;
import io.quorate.transport.wire.PartPiece;
import io.quorate.transport.wire.ReceiverServiceGrpc;
import io.quorate.transport.wire.SealBatch;
import io.quorate.transport.wire.SealedPart;
import io.quorate.transport.wire.SealsHeld;
import io.quorate.transport.wire.SealsOnTrial;
import io.quorate.transport.wire.SealsWanted;
import io.quorate.transport.wire.SmallFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One site's rules for banks, over TLS, whatever a bank's own client would have checked. */
class BankDeskTest {
    private static final String A = "AAAADEFF";
    private static final String B = "BBBBGB2L";
    private static final long QUOTA_BYTES = 6 * BankAccount.LEAST_CHARGE_BYTES;

    @TempDir
    Path folder;

    private final Map<String, Identity> identities = new HashMap<>();
    private final Map<String, ManagedChannel> channels = new HashMap<>();
    private final Map<String, Decision> register = new ConcurrentHashMap<>();
    private final Map<ByteString, byte[]> contents = new HashMap<>();
    private final Set<String> datasetRoots = ConcurrentHashMap.newKeySet();
    private final NightNames names = new NightNames(
            name -> CompletableFuture.completedFuture(Optional.ofNullable(register.get(name))),
            prefix -> CompletableFuture.completedFuture(register.keySet().stream()
                    .filter(name -> name.startsWith(prefix))
                    .toList()),
            root -> CompletableFuture.completedFuture(datasetRoots.contains(root)),
            () -> true);
    private FederationFile federation;
    private Members members;
    private Store store;
    private Server server;

    @BeforeEach
    void found() throws IOException {
        Stream.of("site", "operator", "reader", "of-a", "also-of-a", "of-b")
                .forEach(name -> identities.put(name, Identity.create(folder.resolve(name), name)));
        federation = FederationFile.create(
                        0,
                        List.of(new SiteEntry(identities.get("site").member(), HostAndPort.fromParts("127.0.0.1", 1))),
                        List.of(identities.get("operator").member()))
                .withClient(identities.get("reader").member(), ClientRole.READ)
                .withBank(identities.get("of-a").member(), A)
                .withBank(identities.get("also-of-a").member(), A)
                .withBank(identities.get("of-b").member(), B);
        members = new Members(federation);
        store = Store.open(folder.resolve("store").toString(), Map.of(), StoreKey.random());
        start();
    }

    @AfterEach
    void stop() {
        channels.values().forEach(ManagedChannel::shutdownNow);
        channels.clear();
        server.shutdownNow();
    }

    @Test
    void aSiteSignsOnlyForWhatItHasAdmittedReceivedAndJoined() {
        BankSeal seal = seal("of-a", file(A, "night", "day.csv", "payments"));
        assertFails(() -> send("of-a", seal), UNAVAILABLE, "has not admitted");
        desk("of-a").admitSeal(seal.signed());
        assertFails(() -> desk("of-a").acknowledgeSeal(seal.signed()), UNAVAILABLE, "lacks some");
        assertFails(() -> receiver("of-a").joinParts(seal.signed()), UNAVAILABLE, "missing");
        send("of-a", seal);
        assertFails(() -> desk("of-a").acknowledgeSeal(seal.signed()), UNAVAILABLE, "lacks some");
        receiver("of-a").joinParts(seal.signed());
        assertThat(Acknowledgements.isFor(federation.verifier(), desk("of-a").acknowledgeSeal(seal.signed()), seal))
                .isTrue();
    }

    @Test
    void smallFilesThatComeTogetherAreHeldToTheSameRules() {
        BankSeal one = seal("of-a", file(A, "night", "one.csv", "one"));
        BankSeal two = seal("of-a", file(A, "night", "two.csv", "two"));
        for (FileSeal.Builder rival : List.of(
                file(A, "night", "one.csv", "other"),
                file(A, "night", "twin.csv", "one"),
                file(A, "next", "x.csv", "x"),
                file(B, "night", "x.csv", "x"))) {
            assertFails(
                    () -> desk("operator").acknowledgeSeals(batchOf(one, seal("of-a", rival))),
                    INVALID_ARGUMENT,
                    "differ");
        }
        SmallFiles.Builder files = SmallFiles.newBuilder();
        Stream.of(one, two)
                .forEach(seal -> files.addFilesBuilder().setSeal(seal.signed()).setFrame(frameOf(one)));
        assertFails(() -> desk("of-b").admitSeals(batchOf(one, two)), PERMISSION_DENIED, "as bank " + A);
        assertFails(() -> receiver("of-a").receiveFiles(files.build()), UNAVAILABLE, "has not admitted");
        desk("of-a").admitSeals(batchOf(one, two));
        assertThatThrownBy(() -> receiver("of-a").receiveFiles(files.build()))
                .hasMessageContaining("not those that were sealed");
        assertFails(() -> desk("of-a").acknowledgeSeals(batchOf(one, two)), UNAVAILABLE, "lacks some");
        assertThat(listedFor("of-a")).isEmpty();

        files.getFilesBuilder(1).setFrame(frameOf(two));
        receiver("of-a").receiveFiles(files.build());
        List<Signed> statements =
                desk("of-a").acknowledgeSeals(batchOf(one, two)).getSignedList();
        assertThat(Acknowledgements.isFor(federation.verifier(), statements.get(1), two))
                .isTrue();
        assertThat(listedFor("of-a")).containsExactly(A + "/one.csv", A + "/two.csv");
        assertThat(receiver("of-a").hasPart(partOf(two)).getIsIntact()).isTrue();
        assertFails(
                () -> deliver("of-a", seal("of-a", file(A, "next", "x.csv", "two"))), INVALID_ARGUMENT, "duplicate");
    }

    @Test
    void aBankDeliversAndClosesOnlyAsItself() {
        FileSeal.Builder content = file(A, "night", "day.csv", "payments");
        BankSeal own = seal("of-a", content);
        assertFails(() -> desk("of-b").admitSeal(seal("of-b", content).signed()), PERMISSION_DENIED, "as bank " + A);
        assertFails(() -> desk("of-a").admitSeal(seal("of-b", content).signed()), PERMISSION_DENIED, "as bank " + A);
        assertFails(() -> deliver("operator", seal("operator", content)), PERMISSION_DENIED, "as bank " + A);
        assertFails(() -> desk("reader").admitSeal(own.signed()), PERMISSION_DENIED, "as bank " + A);
        Signed forged =
                seal("of-b", content).signed().toBuilder().setSigner("of-a").build();
        assertFails(() -> desk("operator").admitSeal(forged), PERMISSION_DENIED, "not signed");
        desk("of-a").admitSeal(own.signed());
        assertFails(() -> send("of-b", own), PERMISSION_DENIED, "as bank " + A);
        for (String other : List.of("of-b", "operator")) {
            assertFails(() -> desk(other).signClose(close(other).signed()), PERMISSION_DENIED, "as bank " + A);
        }
        deliver("also-of-a", own);
        deliver("operator", own);
    }

    @Test
    void aBankSeesOnlyItsOwnSealsAndCloses() {
        BankSeal ofA = deliver("of-a", seal("of-a", file(A, "night", "day.csv", "payments")));
        deliver("of-b", seal("of-b", file(B, "night", "day.csv", "payments")));
        assertThat(listedFor("of-b")).containsExactly(B + "/day.csv");
        assertThat(listedFor("reader")).containsExactly(A + "/day.csv", B + "/day.csv");
        FramesWanted frames = FramesWanted.newBuilder().setPart(partOf(ofA)).build();
        assertThat(receiver("operator").readFrames(frames).getFramesList()).hasSize(1);
        for (String client : List.of("of-b", "reader")) {
            assertFails(() -> receiver(client).readFrames(frames), PERMISSION_DENIED, "the role 'submit'");
        }
        ClientServiceGrpc.ClientServiceBlockingStub bank = ClientServiceGrpc.newBlockingStub(channel("of-b"));
        assertThat(bank.lookup(LookupRequest.newBuilder()
                                .setName("close/night." + B)
                                .build())
                        .getDoubt())
                .isEqualTo("asked");
        for (String name : List.of("close/night." + A, "close/" + B + "." + A, "job/night." + B, "")) {
            assertFails(
                    () -> bank.lookup(LookupRequest.newBuilder().setName(name).build()), PERMISSION_DENIED, "may only");
            OfferRequest offer = OfferRequest.newBuilder()
                    .setProposal(Proposal.newBuilder().setName(name))
                    .build();
            assertFails(() -> bank.offer(offer), PERMISSION_DENIED, "may only");
        }
        String removal = "night-removal/night";
        assertThat(bank.lookup(LookupRequest.newBuilder().setName(removal).build())
                        .getDoubt())
                .isEqualTo("asked");
        OfferRequest removing = OfferRequest.newBuilder()
                .setProposal(Proposal.newBuilder().setName(removal))
                .build();
        assertFails(() -> bank.offer(removing), PERMISSION_DENIED, "may only");
        assertFails(() -> bank.describeSite(Nothing.getDefaultInstance()), PERMISSION_DENIED, "the role 'read'");
    }

    @Test
    void ofTwoFilesThatRaceForANameOrHaveTheSameBytesTheSecondIsNotSignedFor() {
        BankSeal first = seal("of-a", file(A, "night", "day.csv", "payments"));
        BankSeal namesake = seal("of-a", file(A, "night", "day.csv", "others"));
        BankSeal twin = seal("of-a", file(A, "next", "again.csv", "payments"));
        List.of(first, namesake, twin).forEach(seal -> store("of-a", seal));
        desk("of-a").acknowledgeSeal(first.signed());
        assertFails(() -> desk("of-a").acknowledgeSeal(namesake.signed()), INVALID_ARGUMENT, "has another file");
        assertFails(() -> desk("of-a").acknowledgeSeal(twin.signed()), INVALID_ARGUMENT, "night/" + A + "/day.csv");
    }

    @Test
    void aSealThatHasLostARaceGivesWayOnlyToTheRivalInTheClose() throws IOException {
        BankSeal loser = deliver("of-a", seal("of-a", file(A, "night", "day.csv", "lost")));
        BankSeal kept = deliver("of-a", seal("of-a", file(A, "night", "kept.csv", "kept")));
        BankSeal winner = seal("also-of-a", file(A, "night", "day.csv", "won"));
        BankSeal namesake = seal("also-of-a", file(A, "night", "kept.csv", "also listed"));
        BankSeal ofCorrection = seal("of-a", file(A, "night", "late.csv", "listed"));
        assertFails(() -> desk("of-a").admitSeal(winner.signed()), INVALID_ARGUMENT, "has another file");
        bindClose(winner, kept, namesake, ofCorrection);
        deliver("of-a", seal("of-a", file(A, "night", "late.csv", "corrected").setIsCorrection(true)));
        for (BankSeal refused : List.of(namesake, ofCorrection)) {
            assertFails(() -> desk("of-a").admitSeal(refused.signed()), INVALID_ARGUMENT, "has another file");
        }

        deliver("operator", winner);
        assertThat(store.seals().held("night", loser.path()).map(BankSeal::digest))
                .contains(winner.digest());
        assertFails(() -> desk("of-a").admitSeal(loser.signed()), INVALID_ARGUMENT, "has closed night");
        deliver("of-a", seal("of-a", file(A, "next", "day.csv", "lost")));
        BankSeal again = seal("of-a", file(A, "next", "again.csv", "won"));
        assertFails(() -> desk("of-a").admitSeal(again.signed()), INVALID_ARGUMENT, "duplicate");
    }

    @Test
    void bytesMayComeAgainOnceTheyAreReplacedOrIfTheyHoldNoPayment() {
        BankSeal mistake = deliver("of-a", seal("of-a", file(A, "wrong-night", "day.csv", "payments")));
        deliver(
                "of-a",
                seal(
                        "of-a",
                        file(A, "wrong-night", "day.csv", "right").setSerial(2).setReplaces(mistake.digest())));
        deliver("of-a", mistake);
        deliver("of-a", seal("of-a", file(A, "night", "day.csv", "payments")));
        for (String name : List.of("one.csv", "two.csv")) {
            deliver(
                    "of-a",
                    seal("of-a", file(A, "night", name, "header").clearTotals().setRejectedLines(1)));
        }
        assertThat(listedFor("of-a")).containsExactly(A + "/day.csv", A + "/one.csv", A + "/two.csv");
    }

    @Test
    void theQuotaCoversAllNightsAndRestartsAndIsFreedWithANightsFolder() throws IOException {
        List<BankSeal> seals = new ArrayList<>();
        for (int night = 0; night < 7; night++) {
            seals.add(seal("of-a", file(A, "night-" + night, "day.csv", "of " + night)));
        }
        SealsOnTrial all = SealsOnTrial.newBuilder()
                .addAllSeals(seals.stream().map(BankSeal::signed).toList())
                .build();
        assertFails(() -> desk("of-a").trySeals(all), INVALID_ARGUMENT, "quota");
        seals.subList(0, 6).forEach(seal -> deliver("of-a", seal));
        assertFails(() -> deliver("of-a", seals.get(6)), INVALID_ARGUMENT, "quota");
        stop();
        start();
        assertFails(() -> deliver("of-a", seals.get(6)), INVALID_ARGUMENT, "quota");
        deliver("of-a", seals.get(5));
        deliver("of-b", seal("of-b", file(B, "night-0", "day.csv", "its own")));
        MoreFiles.deleteRecursively(
                folder.resolve("store/quorate-seals/night-0"), RecursiveDeleteOption.ALLOW_INSECURE);
        assertFails(
                () -> deliver("of-a", seal("of-a", file(A, "night-7", "day.csv", "of 0"))),
                INVALID_ARGUMENT,
                "duplicate");
        deliver("of-a", seals.get(6));
    }

    @Test
    void aCloseNamesEveryFileThatTheSiteEverSignsFor() throws IOException {
        BankSeal held = deliver("of-a", seal("of-a", file(A, "night", "held.csv", "one")));
        BankSeal late = seal("of-a", file(A, "night", "late.csv", "two"));
        BankSeal hole = seal("of-a", file(A, "night", "hole.csv", "three"));
        BankSeal correction = seal("of-a", file(A, "night", "more.csv", "four").setIsCorrection(true));
        store("of-a", late);
        assertFails(() -> desk("of-a").signClose(close("of-a", hole).signed()), INVALID_ARGUMENT, "passes over");
        Close close = close("of-a", held, hole);
        desk("of-a").signClose(close.signed());
        stop();
        start();
        assertFails(() -> desk("of-a").acknowledgeSeal(late.signed()), INVALID_ARGUMENT, "has begun to close");
        assertFails(() -> deliver("of-a", correction), UNAVAILABLE, "knows of no close");

        Proposal value = Proposal.newBuilder()
                .setClose(CloseBinding.newBuilder().setRequest(close.signed()))
                .build();
        register.put(
                close.name(),
                Decision.newBuilder().setProposal(value.toByteString()).build());
        assertFails(() -> desk("of-a").acknowledgeSeal(late.signed()), INVALID_ARGUMENT, "has closed");
        deliver("of-a", correction);
        members.follow(federation.withClient(identities.get("of-a").member(), ClientRole.REVOKED));
        deliver("operator", hole);
        assertThat(listedFor("reader")).containsExactly(A + "/held.csv", A + "/hole.csv", A + "/more.csv");
    }

    @Test
    void aBankThatKeepsAReceiverBusyKeepsNoOtherOut() throws Exception {
        BankSeal seal = seal("of-a", file(A, "night", "day.csv", "payments"));
        desk("of-a").admitSeal(seal.signed());
        for (int open = 1; open <= Receiver.PARTS_AT_ONCE; open++) {
            ReceiverServiceGrpc.newBlockingV2Stub(channel("of-a"))
                    .receivePart()
                    .write(PartPiece.newBuilder().setPart(partOf(seal)).build());
        }
        Path drafts = folder.resolve("store/drafts");
        while (!Files.exists(drafts) || MoreFiles.listFiles(drafts).size() < Receiver.PARTS_AT_ONCE) {
            Thread.sleep(10);
        }
        assertFails(() -> send("of-a", seal), Status.Code.RESOURCE_EXHAUSTED, "busy");
        deliver("of-b", seal("of-b", file(B, "night", "day.csv", "others")));
        channels.remove("of-a").shutdownNow();
        while (!MoreFiles.listFiles(drafts).isEmpty()) {
            Thread.sleep(10);
        }
        deliver("of-a", seal);
    }

    @Test
    void whatACloseListsStaysADuplicateAfterItsCorrectionAndWhatItWithdrawsDoesNot() {
        BankSeal listed = deliver("of-a", seal("of-a", file(A, "night", "day.csv", "settled")));
        BankSeal withdrawn = deliver("of-a", seal("of-a", file(A, "night", "slip.csv", "unsettled")));
        Signed close =
                sign("of-a", Close.requestFor("night", A, List.of(listed.digest()), List.of(withdrawn.digest())));
        Proposal value = Proposal.newBuilder()
                .setClose(CloseBinding.newBuilder().setRequest(close))
                .build();
        register.put(
                "close/night." + A,
                Decision.newBuilder().setProposal(value.toByteString()).build());
        FileSeal.Builder correction = file(A, "night", "day.csv", "corrected").setIsCorrection(true);
        deliver("of-a", seal("of-a", correction.setSerial(2).setReplaces(listed.digest())));
        assertFails(
                () -> deliver("of-a", seal("of-a", file(A, "next", "day.csv", "settled"))),
                INVALID_ARGUMENT,
                "duplicate");
        deliver("of-a", seal("of-a", file(A, "next", "slip.csv", "unsettled")));
        assertFails(
                () -> deliver("of-a", seal("of-a", file(A, "later", "slip.csv", "unsettled"))),
                INVALID_ARGUMENT,
                "next/");
    }

    @Test
    void aRemovedNightGoesOnceNoDatasetNeedsItWhichFreesTheQuotaAndOnlyWhatWasNeverClosed() throws IOException {
        BankSeal settled = deliver("of-a", seal("of-a", file(A, "night", "day.csv", "settled")));
        bindClose(settled);
        for (int file = 0; file < 5; file++) {
            deliver("of-a", seal("of-a", file(A, "slip", file + ".csv", "unsettled " + file)));
        }
        BankSeal next = seal("of-a", file(A, "next", "day.csv", "new"));
        assertFails(() -> deliver("of-a", next), INVALID_ARGUMENT, "quota");

        datasetRoots.add("quorate-deliveries/night");
        register.put("night-removal/night", Decision.getDefaultInstance());
        register.put("night-removal/slip", Decision.getDefaultInstance());
        NightSweeper sweeper = new NightSweeper(store, names, Timing.DEFAULT);
        sweeper.sweep(0);
        assertThat(store.seals().nights()).containsExactly("night");
        assertFails(() -> deliver("of-a", settled), INVALID_ARGUMENT, "was removed");
        assertFails(() -> desk("of-a").signClose(close("of-a").signed()), INVALID_ARGUMENT, "was removed");
        deliver("operator", settled);
        datasetRoots.clear();
        sweeper.sweep(1);
        assertThat(store.seals().nights()).isEmpty();
        assertFails(() -> deliver("operator", settled), INVALID_ARGUMENT, "was removed");

        deliver("of-a", next);
        deliver("of-a", seal("of-a", file(A, "next", "0.csv", "unsettled 0")));
        assertFails(
                () -> deliver("of-a", seal("of-a", file(A, "next", "again.csv", "settled"))),
                INVALID_ARGUMENT,
                "duplicate");
        assertFails(() -> desk("of-a").listNights(NightsWanted.getDefaultInstance()), PERMISSION_DENIED, "read");
        assertFails(() -> desk("site").admitSeal(next.signed()), PERMISSION_DENIED, "clients");
    }

    /** The first store stands for a peer's. A refill carries the files of the nights that a peer lists. */
    @Test
    void aRefilledSiteStillRefusesWhatARemovedNightHasSettled() throws IOException {
        BankSeal settled = deliver("of-a", seal("of-a", file(A, "night", "day.csv", "settled")));
        bindClose(settled);
        register.put("night-removal/night", Decision.getDefaultInstance());
        new NightSweeper(store, names, Timing.DEFAULT).sweep(0);
        List<BankSeal> carried = desk("operator").listNights(NightsWanted.getDefaultInstance()).getNightsList().stream()
                .map(night -> SealsWanted.newBuilder().setNight(night).build())
                .flatMap(wanted -> desk("operator").listSeals(wanted).getFilesList().stream())
                .map(held -> BankSeal.read(held.getSeal()).orElseThrow())
                .toList();

        stop();
        store = Store.open(folder.resolve("new-store").toString(), Map.of(), StoreKey.random());
        start();
        carried.forEach(seal -> deliver("operator", seal));

        BankSeal again = seal("of-a", file(A, "next", "again.csv", "settled"));
        assertFails(() -> deliver("of-a", again), INVALID_ARGUMENT, "duplicate");
    }

    @Test
    void aSiteWithANewStoreRefusesARemovedNightsCorrectionOfThatBankOnly() {
        BankSeal again = seal("of-a", file(A, "next", "again.csv", "corrected"));
        deliver("of-a", seal("of-a", file(A, "next", "first.csv", "others")));
        Request.Builder removal = Request.newBuilder();
        removal.getRemoveNightBuilder()
                .setNight("night")
                .addSettledBuilder()
                .setBank(A)
                .addPayments(again.payments().orElseThrow());
        Proposal value = Proposal.newBuilder()
                .setNightRemoval(sign("operator", removal.build()))
                .build();
        register.put(
                "night-removal/night",
                Decision.newBuilder().setProposal(value.toByteString()).build());
        SealsOnTrial trial = SealsOnTrial.newBuilder().addSeals(again.signed()).build();
        assertFails(() -> desk("of-a").trySeals(trial), INVALID_ARGUMENT, "duplicate: night night");
        deliver("of-b", seal("of-b", file(B, "next", "again.csv", "corrected")));
    }

    /** Two deliveries at once have left the bytes here for one night, and at other sites for another. */
    @Test
    void aSiteSignsForOneCloseOfTheSameBytesUntilTheRegisterHasDecidedOtherwise() throws IOException {
        BankSeal here = deliver("of-a", seal("of-a", file(A, "next", "day.csv", "payments")));
        BankSeal elsewhere = seal("of-a", file(A, "night", "day.csv", "payments"));
        Signed second = closeOf("next", "of-a", here).signed();
        desk("of-a").signClose(close("of-a", elsewhere).signed());
        assertFails(() -> desk("of-a").signClose(second), INVALID_ARGUMENT, "day.csv is a duplicate: night night");
        // The first close may still be bound.
        desk("of-a").signClose(close("of-a").signed());
        stop();
        start();
        assertFails(() -> desk("of-a").signClose(second), INVALID_ARGUMENT, "duplicate");
        bindClose();
        desk("of-a").signClose(second);
    }

    @Test
    void aCloseAndACorrectionOfAnotherNightNeverBothHaveTheSitesWordOnTheSameBytes() {
        bindClose();
        deliver("of-a", seal("of-a", file(A, "night", "early.csv", "one").setIsCorrection(true)));
        Close first = closeOf("next", "of-a", seal("of-a", file(A, "next", "day.csv", "one")));
        assertFails(() -> desk("of-a").signClose(first.signed()), INVALID_ARGUMENT, "duplicate: night night");
        desk("of-a")
                .signClose(closeOf("next", "of-a", seal("of-a", file(A, "next", "day.csv", "two")))
                        .signed());
        BankSeal late = seal("of-a", file(A, "night", "late.csv", "two").setIsCorrection(true));
        assertFails(() -> deliver("of-a", late), INVALID_ARGUMENT, "duplicate: night next");
    }

    @Test
    void aBankWithMoreClosedFilesThanTheFirstFilterTakesIsStillRefusedJustItsDuplicates() {
        BankSeal[] seals = IntStream.range(0, 5_000)
                .mapToObj(number ->
                        file(A, "night", number + ".csv", "of " + number).build())
                .map(content -> BankSeal.read(Signed.newBuilder()
                                .setPayload(content.toByteString())
                                .build())
                        .orElseThrow())
                .toArray(BankSeal[]::new);
        bindClose(seals);
        assertFails(
                () -> deliver("of-a", seal("of-a", file(A, "next", "day.csv", "of 7"))), INVALID_ARGUMENT, "duplicate");
        deliver("of-a", seal("of-a", file(A, "next", "day.csv", "new")));
    }

    private void bindClose(BankSeal... seals) {
        Proposal value = Proposal.newBuilder()
                .setClose(CloseBinding.newBuilder()
                        .setRequest(close("of-a", seals).signed()))
                .build();
        register.put(
                "close/night." + A,
                Decision.newBuilder().setProposal(value.toByteString()).build());
    }

    private void start() throws IOException {
        Identity site = identities.get("site");
        DeliverySettings settings = new DeliverySettings(QUOTA_BYTES, Map.of(), List.of(), true);
        server = Servers.builder(site, members, HostAndPort.fromParts("127.0.0.1", 0), 256 << 20, access -> {})
                .addService(Servers.forClients(new BankDesk(
                        store, 0, site.signer(federation.verifier()), members::file, settings, names, listed -> {})))
                .addService(Servers.forClients(new Receiver(store, 0, members::file)))
                .addService(Servers.forClients(new ClientServiceGrpc.ClientServiceImplBase() {
                    @Override
                    public void lookup(LookupRequest request, StreamObserver<LookupReply> reply) {
                        reply.onNext(LookupReply.newBuilder().setDoubt("asked").build());
                        reply.onCompleted();
                    }
                }))
                .build()
                .start();
    }

    private FileSeal.Builder file(String bank, String night, String name, String text) {
        byte[] bytes = text.getBytes(UTF_8);
        ByteString digest = Digests.sha256(BankSeal.chunkDigests(bytes, 0, bytes.length));
        contents.put(digest, bytes);
        FileSeal.Builder content = FileSeal.newBuilder()
                .setBank(bank)
                .setNight(night)
                .setName(name)
                .setSerial(1)
                .setLengthBytes(bytes.length)
                .setDigest(digest)
                .setPartBytes(BankSeal.FRAME_BYTES)
                .setPartDigests(digest)
                .setLines(1);
        content.addTotalsBuilder().setCurrency("EUR").setLines(1).setAmount("1");
        return content;
    }

    private BankSeal seal(String signer, FileSeal.Builder content) {
        return BankSeal.read(sign(signer, content.build())).orElseThrow();
    }

    private Close close(String signer, BankSeal... seals) {
        return closeOf("night", signer, seals);
    }

    private Close closeOf(String night, String signer, BankSeal... seals) {
        return Close.read(sign(
                        signer,
                        Close.requestFor(
                                night,
                                A,
                                Stream.of(seals).map(BankSeal::digest).toList(),
                                List.of(),
                                Stream.of(seals)
                                        .flatMap(seal -> seal.payments().stream())
                                        .collect(Collectors.toSet()))))
                .orElseThrow();
    }

    private Signed sign(String signer, Message message) {
        return identities.get(signer).signer(federation.verifier()).sign(message);
    }

    private BankSeal deliver(String client, BankSeal seal) {
        store(client, seal);
        assertThat(Acknowledgements.isFor(federation.verifier(), desk(client).acknowledgeSeal(seal.signed()), seal))
                .isTrue();
        return seal;
    }

    private void store(String client, BankSeal seal) {
        desk(client).admitSeal(seal.signed());
        send(client, seal);
        receiver(client).joinParts(seal.signed());
    }

    private void send(String client, BankSeal seal) {
        var call = ReceiverServiceGrpc.newBlockingV2Stub(channel(client)).receivePart();
        try {
            call.write(PartPiece.newBuilder().setPart(partOf(seal)).build());
            call.write(PartPiece.newBuilder().setFrame(frameOf(seal)).build());
            call.halfClose();
            assertThat(call.read()).isNotNull();
        } catch (StatusException failure) {
            throw failure.getStatus().asRuntimeException();
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    private List<String> listedFor(String client) {
        SealsHeld page = desk(client)
                .listSeals(SealsWanted.newBuilder().setNight("night").build());
        return page.getFilesList().stream()
                .map(held -> BankSeal.read(held.getSeal()).orElseThrow().path())
                .toList();
    }

    private static SealBatch batchOf(BankSeal one, BankSeal other) {
        return SealBatch.newBuilder()
                .addSigned(one.signed())
                .addSigned(other.signed())
                .build();
    }

    private ByteString frameOf(BankSeal seal) {
        try (ZstdCompressCtx zstd = new ZstdCompressCtx()) {
            return ByteString.copyFrom(
                    zstd.setChecksum(true).compress(contents.get(seal.content().getDigest())));
        }
    }

    private static SealedPart partOf(BankSeal seal) {
        return SealedPart.newBuilder().setSeal(seal.signed()).build();
    }

    private BankServiceGrpc.BankServiceBlockingStub desk(String client) {
        return BankServiceGrpc.newBlockingStub(channel(client));
    }

    private ReceiverServiceGrpc.ReceiverServiceBlockingStub receiver(String client) {
        return ReceiverServiceGrpc.newBlockingStub(channel(client));
    }

    private ManagedChannel channel(String client) {
        SiteEntry site =
                new SiteEntry(identities.get("site").member(), HostAndPort.fromParts("127.0.0.1", server.getPort()));
        return channels.computeIfAbsent(client, first -> Channels.toSite(identities.get(client), site));
    }

    private static void assertFails(ThrowingCallable call, Status.Code code, String words) {
        assertThatThrownBy(call)
                .hasMessageContaining(words)
                .satisfies(failure ->
                        assertThat(Status.fromThrowable(failure).getCode()).isEqualTo(code));
    }
}
