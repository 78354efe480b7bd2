package io.quorate.coordinator.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.PathMarks;
import io.quorate.protocol.wire.BindDataset;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.Request;
import io.quorate.store.Store;
import io.quorate.store.StoreKey;
import io.quorate.transport.wire.Deliveries;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeliveriesTest {
    private static final Instant DUE = Instant.ofEpochMilli(100);

    private final Deliveries.Builder told = Deliveries.newBuilder()
            .setRoot("night")
            .setExpected(Deliveries.Expected.newBuilder()
                    .addGlobs("a/*")
                    .addGlobs("b/*")
                    .setDueEpochMillis(DUE.toEpochMilli()));

    private final List<Bound> datasets = new ArrayList<>();
    private final Set<String> removed = new HashSet<>();
    private final List<WatchedNight.Reader> jobs = new ArrayList<>();

    @TempDir
    Path folder;

    private Store store;
    private DeliveredBytes bytes;

    @BeforeEach
    void openStore() throws IOException {
        store = Store.open(folder.toString(), Map.of(), StoreKey.of(new byte[32]));
        bytes = new DeliveredBytes(store, DeliveredBytes.BYTES_PER_LOOK);
    }

    @AfterEach
    void closeStore() throws IOException {
        store.close();
    }

    private ManifestFile write(String root, String path, String text, long modifiedMillis) throws IOException {
        Path file = folder.resolve(root).resolve(path);
        Files.createDirectories(file.getParent());
        Files.move(Files.writeString(folder.resolve("draft"), text), file, StandardCopyOption.ATOMIC_MOVE);
        Files.setLastModifiedTime(file, FileTime.fromMillis(modifiedMillis));
        return store.inputs().index(path, text.length(), List.of(store.inputs().hash(root, path, 0, text.length())));
    }

    @CanIgnoreReturnValue
    private ManifestFile deliver(String path, String text, long modifiedMillis) throws IOException {
        return write("night", path, text, modifiedMillis).toBuilder()
                .setRoot("night")
                .build();
    }

    private ManifestFile upload(String path, String text) throws IOException {
        return write("elsewhere", path, text, 0);
    }

    private void bind(String name, String base, ManifestFile... files) throws IOException {
        BindDataset.Builder dataset = BindDataset.newBuilder()
                .setRoot(base.isEmpty() ? "night" : "elsewhere")
                .setBase(base)
                .setManifestDigest(
                        store.blobs().put(Manifests.of(List.of(files)).toByteString()));
        datasets.add(0, bound(name, dataset));
    }

    private static Bound bound(String name, BindDataset.Builder dataset) {
        Bound.Order order = new Bound.Order(
                "operator", Request.newBuilder().setBindDataset(dataset).build());
        return new Bound(Names.DATASET + name, Optional.of(DUE), Optional.of(order), Optional.empty(), List.of());
    }

    private void removeWithItsManifest(String name) {
        removed.add(name);
        datasets.replaceAll(dataset -> {
            if (!dataset.subject().equals(name)) {
                return dataset;
            }
            return bound(
                    name,
                    dataset.request().getBindDataset().toBuilder()
                            .setManifestDigest(ByteString.copyFrom(new byte[32])));
        });
    }

    private void submit(String id, String className, String dataset) {
        jobs.add(0, new WatchedNight.Reader(id, className, List.of(dataset)));
    }

    private DeliveryReport report(Instant now) {
        return WatchedNight.of(told.build(), datasets, removed, jobs, id -> !id.equals("failed"))
                .report(store, bytes, now);
    }

    private List<String> states(Instant now) {
        DeliveryReport report = report(now);
        assertThat(report.problem()).isEmpty();
        return report.deliveries().stream()
                .map(each -> each.expected() + " " + each.state() + " " + each.examples())
                .toList();
    }

    private void refuse(String... paths) {
        told.getRefusedBuilder().setPathMarks(PathMarks.pack(Stream.of(paths).mapToLong(PathMarks::of)));
    }

    @Test
    void aMissingDeliveryIsLateOnceItIsDueAndEmptyOrHiddenFilesDoNotCount() throws IOException {
        deliver("a/1", "lines", 1);
        deliver("b/1", "", 1);
        deliver("b/.2.tmp", "lines", 1);
        deliver("c", "lines", 1);

        assertThat(states(DUE.minusMillis(1))).containsExactly("b/* AWAITED []", "a/* IN []", " IN []");
        assertThat(states(DUE)).startsWith("b/* LATE []");
    }

    @Test
    void aFileThatComesOrChangesAfterTheCloseIsShownUntilACorrectionHasIt() throws IOException {
        ManifestFile kept = deliver("a/1", "lines", 1);
        ManifestFile grown = deliver("a/3", "lines", 1);
        bind("night", "", kept, deliver("a/2", "lines", 1), grown);
        deliver("a/2", "other", 200);
        deliver("a/3", "lines!", 1);
        deliver("b/1", "lines", 1);
        assertThat(states(DUE)).containsExactly("a/* AFTER_CLOSE [a/2, a/3]", "b/* AFTER_CLOSE [b/1]");

        bind("c1", "night", kept, upload("a/2", "other"), grown, upload("b/1", "lines"));
        assertThat(states(DUE)).containsExactly("a/* AFTER_CLOSE [a/3]", "b/* IN []");
    }

    @Test
    void aRefusalLastsUntilACorrectionReplacesTheFileOrTheNightsJobAcceptsIt() throws IOException {
        refuse("a/1", "b/1");
        ManifestFile bad = deliver("a/1", "wrong", 1);
        bind("night", "", bad, deliver("b/1", "wrong", 1));
        bind("c1", "night", bad, upload("b/1", "right"));
        submit("failed", WatchedNight.SETTLEMENT, "c1");
        submit("listing", "Statements", "c1");
        told.setPreparedClass("Statements");
        assertThat(states(DUE)).containsExactly("a/* REFUSED [a/1]", "b/* IN []");
        assertThat(report(DUE).result()).isEmpty();

        submit("lenient", WatchedNight.SETTLEMENT, "c1");
        submit("statements", "Statements", "c1");
        assertThat(states(DUE)).containsExactly("a/* IN []", "b/* IN []");
        assertThat(report(DUE).result()).contains("lenient");
    }

    @Test
    void withoutASettlementTheNightsJobIsTheOneThatWasPrepared() throws IOException {
        bind("night", "", deliver("a/1", "lines", 1));
        submit("own", "Own", "night");
        submit("listing", "Statements", "night");
        assertThat(report(DUE).result()).isEmpty();

        told.setPreparedClass("Own");
        assertThat(report(DUE).result()).contains("own");
    }

    @Test
    void aRefusalThatAnEarlierReleaseStoredStillShows() throws IOException {
        told.getRefusedBuilder().addPaths(deliver("a/1", "wrong", 1).getPath());

        assertThat(states(DUE)).contains("a/* REFUSED [a/1]");
    }

    @Test
    void nothingIsInIfNotAllRefusalsAreKnown() throws IOException {
        deliver("a/1", "wrong", 1);
        told.getRefusedBuilder().setIsPartial(true);

        assertThat(report(DUE).deliveries()).isEmpty();
        assertThat(report(DUE).problem()).isPresent();
    }

    @Test
    void anAdoptedFileFromABankWhoseClockIsAheadIsIn() throws IOException {
        bind("night", "", deliver("a/1", "lines", 3_600_000));

        assertThat(states(DUE)).contains("a/* IN []");
    }

    @Test
    void aFileWhoseDigestTheStoreRemembersNeedNotBeRead() throws IOException {
        ManifestFile file = deliver("a/1", "lines", 3_600_000);
        bind("night", "", file);
        store.hashMemory()
                .remember(
                        "night",
                        Manifests.of(List.of(file)),
                        Map.of("a/1", store.inputs().list("night").get(0).stamp()));
        bytes = new DeliveredBytes(store, 0);

        assertThat(states(DUE)).contains("a/* IN []");
    }

    @Test
    void aReplacedFileIsKnownByItsBytesWhateverItsTime() throws IOException {
        bind("night", "", deliver("a/1", "lines", 1), deliver("b/1", "lines", 1));
        assertThat(states(DUE)).containsExactly("a/* IN []", "b/* IN []");

        deliver("a/1", "other", 1);
        deliver("b/1", "lines", 200);
        assertThat(states(DUE)).containsExactly("a/* AFTER_CLOSE [a/1]", "b/* IN []");
    }

    @Test
    void aLargeFileIsReadInSeveralLooks() throws IOException {
        bind("night", "", deliver("a/1", "lines".repeat(500_000), 3_600_000));
        bytes = new DeliveredBytes(store, 1 << 20);

        assertThat(Stream.generate(() -> states(DUE).contains("a/* IN []")).limit(4))
                .containsExactly(false, false, true, true);
    }

    @Test
    void aLateFileThatTheNewestCorrectionLacksIsNotIn() throws IOException {
        ManifestFile early = deliver("a/1", "lines", 1);
        bind("night", "", early);
        deliver("b/1", "lines", 1);
        bind("c1", "night", early, upload("b/1", "lines"));
        bind("c2", "night", upload("a/1", "other"));

        assertThat(states(DUE)).containsExactly("b/* AFTER_CLOSE [b/1]", "a/* IN []");
    }

    @Test
    void aFileThatACorrectionDropsNoLongerCounts() throws IOException {
        ManifestFile kept = deliver("a/1", "lines", 1);
        refuse("a/2", "b/1");
        bind("night", "", kept, deliver("a/2", "wrong", 1), deliver("b/1", "wrong", 1));
        bind("c1", "night", kept);

        assertThat(states(DUE)).containsExactly("b/* LATE []", "a/* IN []");
    }

    private void correctTwice() throws IOException {
        ManifestFile kept = deliver("a/1", "lines", 1);
        bind("night", "", kept, deliver("b/1", "wrong", 1));
        ManifestFile corrected = upload("b/1", "right");
        bind("c1", "night", kept, corrected);
        bind("c2", "c1", kept, corrected, upload("a/2", "more"));
    }

    @Test
    void aCorrectedFileStaysInWhenEarlierDatasetsAreRemoved() throws IOException {
        correctTwice();
        removeWithItsManifest("c1");
        assertThat(states(DUE)).containsExactly("a/* IN []", "b/* IN []");

        removed.add("night");
        assertThat(states(DUE)).containsExactly("a/* IN []", "b/* IN []");

        deliver("b/1", "again", 200);
        assertThat(states(DUE)).containsExactly("b/* AFTER_CLOSE [b/1]", "a/* IN []");
    }

    @Test
    void withoutTheAdoptedDatasetsManifestItIsUnknownAndSoIsALateOne() throws IOException {
        correctTwice();
        removeWithItsManifest("night");
        assertThat(states(DUE)).containsExactly("b/* UNKNOWN [b/1]", "a/* IN []");

        deliver("a/3", "late", 200);
        assertThat(states(DUE)).containsExactly("a/* UNKNOWN [a/3]", "b/* UNKNOWN [b/1]");

        deliver("a/1", "changed", 200);
        assertThat(states(DUE)).containsExactly("a/* AFTER_CLOSE [a/1]", "b/* UNKNOWN [b/1]");
    }

    @Test
    void soItIsIfThatDatasetIsTooOldToBeFound() throws IOException {
        correctTwice();
        datasets.removeIf(dataset -> dataset.subject().equals("night"));

        assertThat(states(DUE)).containsExactly("b/* UNKNOWN [b/1]", "a/* IN []");
    }

    @Test
    void aRemovedDatasetIsNotTheNewest() throws IOException {
        correctTwice();
        datasets.add(0, datasets.remove(2));
        removed.add("c1");
        assertThat(report(DUE).dataset()).contains("c2");

        removed.add("c2");
        assertThat(report(DUE).dataset()).contains("night");

        removed.add("night");
        assertThat(report(DUE).dataset()).isEmpty();
    }

    @Test
    void aCorrectionIsNewerThanItsBaseWheneverTheSiteLearnedOfThem() throws IOException {
        bind("c1", "night", upload("a/1", "other"));
        bind("night", "", deliver("a/1", "lines", 1));

        assertThat(report(DUE).dataset()).contains("c1");
    }

    @Test
    void whatASiteWasToldOutlastsARestartButNotADay(@TempDir Path state) throws IOException {
        Path file = state.resolve("deliveries");
        WatchedRoots roots = new WatchedRoots(file, InstantSource.fixed(DUE));
        roots.add(told.build());
        roots.add(Deliveries.newBuilder()
                .setRoot("night")
                .setRefused(told.getRefusedBuilder().addPaths("a/1"))
                .build());
        roots.add(Deliveries.newBuilder().setRoot("only asked about").build());

        assertThat(new WatchedRoots(file, InstantSource.fixed(DUE)).all())
                .containsExactly(told.setToldEpochMillis(DUE.toEpochMilli()).build());
        assertThat(new WatchedRoots(file, InstantSource.fixed(DUE.plus(Duration.ofDays(1)))).all())
                .isEmpty();
    }

    @Test
    void onceTheSettlementIsPreparedOnlyItSaysWhichFilesAreRefused(@TempDir Path state) throws IOException {
        WatchedRoots roots = new WatchedRoots(state.resolve("deliveries"), InstantSource.fixed(DUE));

        assertThat(refusedAfter(roots, "WordCount", "a/1")).containsExactly("a/1");
        assertThat(refusedAfter(roots, "Own", "a/2")).containsExactly("a/2");
        assertThat(refusedAfter(roots, WatchedNight.SETTLEMENT, "a/3")).containsExactly("a/3");
        assertThat(refusedAfter(roots, "WordCount")).containsExactly("a/3");
        roots.add(told.build());
        assertThat(refusedAfter(roots, "WordCount", "a/1")).containsExactly("a/3");
        assertThat(refusedAfter(roots, WatchedNight.SETTLEMENT)).isEmpty();
    }

    private static List<String> refusedAfter(WatchedRoots roots, String preparedClass, String... refused)
            throws IOException {
        roots.add(Deliveries.newBuilder()
                .setRoot("night")
                .setPreparedClass(preparedClass)
                .setRefused(Deliveries.Refused.newBuilder().addAllPaths(List.of(refused)))
                .build());
        return roots.all().get(0).getRefused().getPathsList();
    }

    @Test
    void whatASiteIsToldIsCheckedAndBounded(@TempDir Path state) throws IOException {
        WatchedRoots roots = new WatchedRoots(state.resolve("deliveries"), InstantSource.fixed(DUE));
        for (int night = 0; night < 20; night++) {
            roots.add(told.setRoot("night-" + night).build());
        }

        assertThat(roots.all()).map(Deliveries::getRoot).hasSize(8).startsWith("night-19");
        for (Deliveries.Builder bad : List.of(
                told.clone().setRoot("../up"),
                told.clone().setRoot("outputs"),
                told.clone().setExpected(Deliveries.Expected.newBuilder().addGlobs("[")))) {
            assertThatThrownBy(() -> roots.add(bad.build())).isInstanceOf(IllegalArgumentException.class);
        }
    }
}
