package io.quorate.coordinator.delivery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdCompressCtx;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.grpc.Server;
import io.quorate.protocol.core.Level;
import io.quorate.protocol.core.Timing;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.Close;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Levels;
import io.quorate.protocol.wire.CloseBinding;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.EpochPlan;
import io.quorate.protocol.wire.FileSeal;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.SealedFilesState;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.StoreEvent;
import io.quorate.store.SealedParts;
import io.quorate.store.Store;
import io.quorate.store.StoreKey;
import io.quorate.transport.FederationFile;
import io.quorate.transport.Identity;
import io.quorate.transport.Members;
import io.quorate.transport.SealCount;
import io.quorate.transport.Servers;
import io.quorate.transport.SiteEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What site a says of itself, while its three peers serve their lists over TLS. */
class SealWatchTest {
    private static final String BANK = "AAAADEFF";
    private static final List<String> SITES = List.of("a", "b", "c", "d");
    private static final String READY = "ready";

    @TempDir
    Path folder;

    private final Map<String, Identity> identities = new HashMap<>();
    private final Map<String, Store> stores = new HashMap<>();
    private final Map<String, Server> servers = new ConcurrentHashMap<>();
    private final Map<String, Integer> ports = new ConcurrentHashMap<>();
    private final Map<ByteString, String> texts = new HashMap<>();
    private final Map<String, Decision> register = new ConcurrentHashMap<>();
    private final NightNames names = new NightNames(
            name -> CompletableFuture.completedFuture(Optional.ofNullable(register.get(name))),
            prefix -> CompletableFuture.completedFuture(register.keySet().stream()
                    .filter(name -> name.startsWith(prefix))
                    .toList()),
            root -> CompletableFuture.completedFuture(false),
            () -> true);
    private final Level level = new Level(Levels.CURRENT);
    private FederationFile federation;
    private SealWatch watch;
    private SealedFilesState state = SealedFilesState.getDefaultInstance();
    private long nowMillis;

    @BeforeEach
    void found() throws IOException {
        Stream.of("a", "b", "c", "d", "operator", "bank")
                .forEach(name -> identities.put(name, Identity.create(folder.resolve("keys-" + name), name)));
        List<SiteEntry> sites = SITES.stream()
                .map(site -> entryOf(site, 1 + SITES.indexOf(site)))
                .toList();
        federation = FederationFile.create(
                        1, sites, List.of(identities.get("operator").member()))
                .withBank(identities.get("bank").member(), BANK);
        level.raiseTo(Levels.CURRENT.newest());
        for (String site : SITES) {
            stores.put(site, Store.open(folder.resolve(site).toString(), Map.of(), StoreKey.random()));
            serve(site);
        }
    }

    @AfterEach
    void stop() {
        servers.values().forEach(Server::shutdownNow);
    }

    @Test
    void aWipedSiteNeedsAFileThatOnlyTwoOthersHoldUntilItHasItAgain() throws IOException {
        BankSeal seal = deliver(file("day.csv", "one"), "b", "c");
        start();
        assertThat(state()).startsWith("restoring");
        assertThat(look()).startsWith("needs input").contains(BANK + "/day.csv", "only 2", "dataset refill a");
        store(seal, "a");
        assertThat(look()).isEqualTo(READY);
    }

    @Test
    void itNeedsNoneThatThreeOthersHoldButACopyThatIsSilentOrLostDoesNotCount() throws IOException {
        deliver(file("day.csv", "one"), "b", "c", "d");
        start();
        assertThat(look()).isEqualTo(READY);

        servers.get("d").shutdownNow();
        start();
        assertThat(look()).contains("only 2");
        serve("d");
        assertThat(look()).isEqualTo(READY);

        delete("d", "night/parts");
        start();
        assertThat(look()).contains("only 2");
    }

    @Test
    void aSiteApprovesNoPlanThatLeavesAFileWhichItLacksWithTooFewHolders() throws IOException {
        BankSeal seal = deliver(file("day.csv", "one"), "b", "c", "d");
        EpochPlan.Builder plan = EpochPlan.newBuilder().setFaults(1);

        assertThat(counts().whyNotToApprove(plan.build())).isEmpty();
        assertThat(counts().whyNotToApprove(plan.clone().setLeaving("a").build()))
                .isEmpty();
        assertThat(counts().whyNotToApprove(plan.clone().setFaults(2).build())).isPresent();
        assertThat(counts().whyNotToApprove(plan.setLeaving("d").build()).orElseThrow())
                .contains(BANK + "/day.csv", "dataset refill a");
        store(seal, "a");
        assertThat(counts().whyNotToApprove(plan.build())).isEmpty();
    }

    /** If b lies, c's word alone would be left, which proves no acknowledgement. */
    @Test
    void aLeaverApprovesOnlyOnceThreeOthersHoldEachFileThatNoCloseNames() throws IOException {
        BankSeal seal = deliver(file("day.csv", "one"), "a", "b", "c");
        EpochPlan plan = EpochPlan.newBuilder().setFaults(1).setLeaving("a").build();
        assertThat(counts().whyNotToApprove(plan))
                .hasValueSatisfying(reason -> assertThat(reason).contains(BANK + "/day.csv", "only b, c"));

        close(List.of(seal.digest()), List.of());
        assertThat(counts().whyNotToApprove(plan)).isEmpty();

        BankSeal late = deliver(file("late.csv", "two").setIsCorrection(true), "a", "b", "c");
        assertThat(counts().whyNotToApprove(plan)).isPresent();
        store(late, "d");
        assertThat(counts().whyNotToApprove(plan)).isEmpty();
    }

    /** Sites a, b and d signed for it just before d's leave was announced. Site c had counted already, and b will deny it. */
    @Test
    void aFileThatWasAcknowledgedDuringAChangeHoldsUpEvenASiteThatHasIt() throws IOException {
        BankSeal seal = deliver(file("day.csv", "one"), "a", "b", "d");
        EpochPlan plan = EpochPlan.newBuilder().setFaults(1).setLeaving("d").build();
        assertThat(counts().whyNotToApprove(plan))
                .hasValueSatisfying(reason -> assertThat(reason).contains(BANK + "/day.csv", "only a, b"));

        store(seal, "c");
        assertThat(counts().whyNotToApprove(plan)).isEmpty();
    }

    @Test
    void oneSitesWordIsNoLossUnlessAnotherIsSilentOrACloseListsTheFile() throws IOException {
        BankSeal seal = deliver(file("day.csv", "one"), "b");
        deliver(file("other.csv", "two"), "a", "b", "c");
        start();
        assertThat(look()).isEqualTo(READY);

        servers.get("d").shutdownNow();
        start();
        assertThat(look()).contains("day.csv", "only 1");

        serve("d");
        close(List.of(seal.digest()), List.of());
        assertThat(look()).contains("day.csv", "only 1");
    }

    @Test
    void silenceNeverMakesItReady() {
        servers.get("c").shutdownNow();
        servers.get("d").shutdownNow();
        start();
        assertThat(List.of(look(), look(), look())).allMatch(words -> words.startsWith("restoring"));
    }

    @Test
    void whatWasReplacedWithdrawnOrRemovedIsNotNeeded() throws IOException {
        BankSeal first = deliver(file("day.csv", "one"), "b", "c");
        BankSeal second = deliver(file("day.csv", "two").setSerial(2).setReplaces(first.digest()), "a", "b", "c");
        start();
        assertThat(look()).isEqualTo(READY);

        BankSeal slip = deliver(file("slip.csv", "three"), "b", "c");
        close(List.of(second.digest()), List.of(first.digest(), slip.digest()));
        start();
        assertThat(look()).isEqualTo(READY);

        deliver(file("late.csv", "four").setIsCorrection(true), "b", "c");
        start();
        assertThat(look()).contains("late.csv");
        register.put("night-removal/night", Decision.getDefaultInstance());
        assertThat(look()).isEqualTo(READY);
    }

    @Test
    void aDeliveryUnderWayIsNoLossButAFolderThatGoesUnderTheRunningSiteIs() throws IOException {
        start();
        assertThat(look()).isEqualTo(READY);
        deliver(file("day.csv", "one"), "a", "b", "c");
        deliver(file("on-its-way.csv", "two"), "b", "c");
        nowMillis += Timing.DEFAULT.scrubMillis();
        assertThat(look()).isEqualTo(READY);
        delete("a", "night");
        assertThat(look()).contains("day.csv");
    }

    @Test
    void theHourlyCheckFindsALostPartAndAReplacedStoreIsDoubtedAtOnce() throws IOException {
        BankSeal seal = deliver(file("day.csv", "one"), "a", "b", "c");
        start();
        assertThat(look()).isEqualTo(READY);
        delete("a", "night/parts");
        nowMillis += Timing.DEFAULT.scrubMillis();
        assertThat(look()).contains("day.csv");
        store(seal, "a");
        assertThat(look()).isEqualTo(READY);

        delete("a", "");
        watch.note(StoreEvent.newBuilder().setReplaced(true).build());
        assertThat(state()).startsWith("restoring");
        assertThat(look()).contains("day.csv");
    }

    private NightCounts counts() {
        return new NightCounts(
                stores.get("a"),
                names,
                () -> federation,
                identities.get("a"),
                () -> SITES.stream()
                        .skip(1)
                        .map(site -> entryOf(site, ports.get(site)))
                        .toList());
    }

    private void start() {
        state = SealedFilesState.getDefaultInstance();
        watch = new SealWatch(counts(), level, Timing.DEFAULT, now -> state = now);
    }

    private String look() {
        nowMillis += 60_000;
        watch.look(nowMillis);
        return state();
    }

    private String state() {
        if (!state.getRestoring().isEmpty()) {
            return "restoring: " + state.getRestoring();
        }
        return state.getNeedsInput().isEmpty() ? READY : "needs input: " + state.getNeedsInput();
    }

    private void serve(String site) throws IOException {
        Members members = new Members(federation);
        BankDesk desk = new BankDesk(
                stores.get(site),
                0,
                identities.get(site).signer(federation.verifier()),
                members::file,
                new DeliverySettings(Long.MAX_VALUE, Map.of(), List.of(), true),
                names,
                listed -> {});
        Server server = Servers.builder(
                        identities.get(site), members, HostAndPort.fromParts("127.0.0.1", 0), 256 << 20, access -> {})
                .addService(Servers.forClients(desk))
                .build()
                .start();
        servers.put(site, server);
        ports.put(site, server.getPort());
    }

    private SiteEntry entryOf(String site, int port) {
        return new SiteEntry(identities.get(site).member(), HostAndPort.fromParts("127.0.0.1", port));
    }

    private FileSeal.Builder file(String name, String text) {
        byte[] bytes = text.getBytes(UTF_8);
        ByteString digest = Digests.sha256(BankSeal.chunkDigests(bytes, 0, bytes.length));
        texts.put(digest, text);
        return FileSeal.newBuilder()
                .setBank(BANK)
                .setNight("night")
                .setName(name)
                .setSerial(1)
                .setLengthBytes(bytes.length)
                .setDigest(digest)
                .setPartBytes(BankSeal.FRAME_BYTES)
                .setPartDigests(digest);
    }

    private BankSeal deliver(FileSeal.Builder content, String... sites) throws IOException {
        BankSeal seal = BankSeal.read(sign(content.build())).orElseThrow();
        for (String site : sites) {
            store(seal, site);
        }
        return seal;
    }

    private void store(BankSeal seal, String site) throws IOException {
        Store store = stores.get(site);
        store.seals().admit(seal);
        try (SealedParts.Intake intake = store.sealedParts().receive(seal, 0);
                ZstdCompressCtx zstd = new ZstdCompressCtx()) {
            intake.add(zstd.setChecksum(true)
                    .compress(texts.get(seal.content().getDigest()).getBytes(UTF_8)));
            intake.finish();
        }
        store.sealedParts().join(seal);
        store.seals().hold(seal);
        if (site.equals("a") && watch != null) {
            watch.note(new SealCount.Listed(seal, true));
        }
    }

    private void close(List<ByteString> seals, List<ByteString> leftOut) {
        Proposal value = Proposal.newBuilder()
                .setClose(CloseBinding.newBuilder().setRequest(sign(Close.requestFor("night", BANK, seals, leftOut))))
                .build();
        register.put(
                "close/night." + BANK,
                Decision.newBuilder().setProposal(value.toByteString()).build());
    }

    private Signed sign(Message message) {
        return identities.get("bank").signer(federation.verifier()).sign(message);
    }

    private void delete(String site, String path) throws IOException {
        MoreFiles.deleteRecursively(
                folder.resolve(site).resolve("quorate-seals").resolve(path), RecursiveDeleteOption.ALLOW_INSECURE);
    }
}
