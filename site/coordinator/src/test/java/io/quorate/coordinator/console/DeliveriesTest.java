package io.quorate.coordinator.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.store.StoredFile;
import io.quorate.transport.wire.Deliveries;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class DeliveriesTest {
    private static final Instant DUE = Instant.ofEpochMilli(100);

    private final Deliveries.Builder told = Deliveries.newBuilder()
            .setRoot("night")
            .setExpected(Deliveries.Expected.newBuilder()
                    .addGlobs("a/*")
                    .addGlobs("b/*")
                    .setDueEpochMillis(DUE.toEpochMilli()));

    private static StoredFile file(String path, long lengthBytes, long modifiedMillis) {
        return new StoredFile(path, lengthBytes, modifiedMillis, "");
    }

    private static Manifest manifest(String root, String... pathsOfFiveBytes) {
        return Manifests.of(Stream.of(pathsOfFiveBytes)
                .map(path -> ManifestFile.newBuilder()
                        .setPath(path)
                        .setRoot(root)
                        .setLengthBytes(5)
                        .build())
                .toList());
    }

    private static List<String> states(DeliveredFiles files, boolean hasResult, Instant now) {
        return files.deliveries(hasResult, now).stream()
                .map(each -> each.expected() + " " + each.state() + " " + each.examples())
                .toList();
    }

    @Test
    void aMissingDeliveryIsLateOnceItIsDueAndEmptyOrHiddenFilesDoNotCount() {
        DeliveredFiles files = new DeliveredFiles(
                told.build(), List.of(file("a/1", 5, 1), file("b/1", 0, 1), file("b/.2.tmp", 5, 1), file("c", 5, 1)));

        assertThat(states(files, false, DUE.minusMillis(1))).containsExactly("b/* AWAITED []", "a/* IN []", " IN []");
        assertThat(states(files, false, DUE)).startsWith("b/* LATE []");
    }

    @Test
    void aFileThatComesOrChangesAfterTheCloseIsShownUntilACorrectionHasIt() {
        List<StoredFile> listing =
                List.of(file("a/1", 5, 1), file("a/2", 5, 200), file("a/3", 6, 1), file("b/1", 5, 1));
        DeliveredFiles closed = new DeliveredFiles(told.build(), listing);
        DeliveredFiles corrected = new DeliveredFiles(told.build(), listing);
        corrected.addDataset("uploads/1", manifest("", "a/2", "b/1"), Instant.ofEpochMilli(300));
        List.of(closed, corrected).forEach(files -> files.addDataset("night", manifest("", "a/1", "a/2", "a/3"), DUE));

        assertThat(states(closed, true, DUE)).containsExactly("a/* AFTER_CLOSE [a/2, a/3]", "b/* AFTER_CLOSE [b/1]");
        assertThat(states(corrected, true, DUE)).containsExactly("a/* AFTER_CLOSE [a/3]", "b/* IN []");
    }

    @Test
    void aRefusalLastsUntilACorrectionDropsTheFileOrAJobAcceptsIt() {
        told.getRefusedBuilder().addPaths("a/1").addPaths("b/1");
        DeliveredFiles files = new DeliveredFiles(told.build(), List.of(file("a/1", 5, 1), file("b/1", 5, 1)));
        files.addDataset(
                "uploads/1",
                manifest("night", "a/1").toBuilder()
                        .mergeFrom(manifest("", "b/1"))
                        .build(),
                DUE);
        files.addDataset("night", manifest("", "a/1", "b/1"), DUE);

        assertThat(states(files, false, DUE)).containsExactly("a/* REFUSED [a/1]", "b/* IN []");
        assertThat(states(files, true, DUE)).containsExactly("a/* IN []", "b/* IN []");
    }

    @Test
    @ExpectedToFail(
            value = "the sender's time is compared with that of the binding",
            withExceptions = AssertionError.class)
    void anAdoptedFileFromABankWhoseClockIsAheadIsIn() {
        DeliveredFiles files = new DeliveredFiles(told.build(), List.of(file("a/1", 5, 3_600_000)));
        files.addDataset("night", manifest("", "a/1"), DUE);

        assertThat(states(files, true, DUE)).contains("a/* IN []");
    }

    @Test
    @ExpectedToFail(value = "a file counts if any dataset of the root has it", withExceptions = AssertionError.class)
    void aLateFileThatTheNewestCorrectionLacksIsNotIn() {
        DeliveredFiles files = new DeliveredFiles(told.build(), List.of(file("a/1", 5, 1), file("b/1", 5, 200)));
        files.addDataset("uploads/2", manifest("", "a/1"), Instant.ofEpochMilli(400));
        files.addDataset("uploads/1", manifest("", "a/1", "b/1"), Instant.ofEpochMilli(300));
        files.addDataset("night", manifest("", "a/1"), DUE);

        assertThat(states(files, true, DUE)).contains("b/* AFTER_CLOSE [b/1]");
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
