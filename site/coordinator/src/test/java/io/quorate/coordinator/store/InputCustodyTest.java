package io.quorate.coordinator.store;

import static io.quorate.coordinator.store.TestFederation.FILE_BYTES;
import static io.quorate.coordinator.store.TestFederation.MAPS;
import static io.quorate.protocol.model.Manifests.CHUNK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.CustodyMessage;
import io.quorate.protocol.wire.DamagedInput;
import io.quorate.protocol.wire.Fetch;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.StoreEvent;
import io.quorate.protocol.wire.Surveyed;
import io.quorate.store.HashMemory;
import io.quorate.store.InputFile;
import io.quorate.store.StoredFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InputCustodyTest {
    /** Gives each sender a share of 250 KB: three chunks. */
    private static final long INTERMEDIATE_BYTES = 100_000_000;

    private TestFederation federation;
    private TestSite a;
    private Path file;
    private byte[] original;

    @BeforeEach
    void adopt(@TempDir Path folder) throws IOException {
        federation = new TestFederation(folder);
        federation.adopt("night");
        a = federation.site("a");
        file = a.folder.resolve("in/f1");
        original = Files.readAllBytes(file);
    }

    @Test
    void aHolderThatDidNotSignTheBindingBecomesKnown() throws IOException {
        federation.run(2_000);
        assertThat(a.custody().holds("d", "night")).isTrue();
        assertThat(a.custody().view().getDatasets(0).getHoldersList()).containsExactly("a", "b", "c", "d");
    }

    @Test
    void aSiteThatHasNotLookedAtItsStoreDoesNotCallItselfAHolder() throws IOException {
        federation.run(2_000);
        Files.delete(file);
        for (Path blob : a.files("blobs")) {
            Files.delete(blob);
        }

        a.restart();

        assertThat(a.custody().view().getDatasets(0).getHoldersList()).doesNotContain("a");
    }

    @Test
    void aCopyInWhichHashingFoundOtherBytesIsNotCalledWhole() throws IOException {
        federation.run(2_000);
        damage(2);
        // The engine remembers the digests that it finds when it hashes a folder.
        ManifestFile changed = a.store
                .inputs()
                .index("f1", FILE_BYTES, List.of(a.store.inputs().hash("in", "f1", 0, FILE_BYTES)));
        a.store
                .hashMemory()
                .remember(
                        "in",
                        Manifests.of(List.of(changed)),
                        HashMemory.stampsOf("in", a.store.inputs().list("in"), 0));
        a.survey("in");
        federation.run(2_000);
        assertThat(a.custody().view().getDatasets(0).getProblem()).contains("other bytes in f1");
        assertThat(federation.site("b").custody().view().getDatasets(0).getHoldersList())
                .doesNotContain("a");

        Files.write(file, original);
        a.survey("in");
        federation.run(2_000);
        assertThat(a.custody().view().getDatasets(0).getHoldersList()).contains("a");
    }

    @Test
    void aLongerFileCountsOnlyIfItStillHasTheBoundBytes() throws IOException {
        Files.write(file, Bytes.concat(original, new byte[1]));
        assertWholeAfterARestart();

        Files.write(file, Bytes.concat(new byte[1], original));
        a.survey("in");
        federation.run(2_000);

        assertThat(a.custody().view().getDatasets(0).getHoldersList()).doesNotContain("a");
    }

    @Test
    void filesThatAreDeliveredToANewDiskCountOnlyOnceTheyHaveBeenRead() throws IOException {
        for (Path index : a.files("indexes")) {
            Files.delete(index);
        }
        a.restart();
        federation.run(20_000);
        assertThat(federation.site("b").custody().view().getDatasets(0).getHoldersList())
                .doesNotContain("a");

        a.survey("in");

        assertWholeAfterARestart();
    }

    @Test
    void thePeriodicCheckOpensAFileThatHasChangedSinceItWasHashed() throws IOException {
        federation.run(2_000);
        Files.write(file, new byte[FILE_BYTES]);

        federation.run(TestFederation.TIMING.scrubMillis());

        assertThat(a.custody().view().getDatasets(0).getHoldersList()).doesNotContain("a");
    }

    @Test
    void aRefillThatCouldNotHashTheFilesHasTheCopyCheckedAtOnce() throws IOException {
        federation.run(2_000);
        Files.delete(file);

        a.custody()
                .surveyed(
                        Surveyed.newBuilder()
                                .setRoot("in")
                                .setError("cannot read f1")
                                .build(),
                        federation.nowMillis);
        federation.run(1_000);

        assertThat(a.custody().view().getDatasets(0).getHoldersList()).doesNotContain("a");
    }

    @Test
    void soHasOneThatWentByChecksums() throws IOException {
        federation.run(2_000);
        ManifestFile bound = a.store
                .inputs()
                .index("f1", FILE_BYTES, List.of(a.store.inputs().hash("in", "f1", 0, FILE_BYTES)));
        damage(2);
        assertThatThrownBy(() -> a.store.inputs().sha256("in", bound)).hasMessageContaining("was changed");

        a.custody().onStoreEvent(StoreEvent.newBuilder().setRereadRoot("in").build(), federation.nowMillis);
        federation.run(1_000);

        assertThat(a.custody().view().getDatasets(0).getHoldersList()).doesNotContain("a");
    }

    /** So little is cut off that a job's budget would mend it, but no job runs. */
    @Test
    void aCopyWithASmallGapServesJobsButCountsForNobodysReadiness() throws IOException {
        federation.run(2_000);
        cutOffAByte(a);
        assertThat(a.custody().view().getNeedsInput()).isEmpty();
        assertThat(federation.site("d").custody().holds("a", "night")).isTrue();
        assertThat(a.custody().view().getDatasets(0).getProblem()).contains("missing, in ", "f1");
        assertThat(a.custody().view().getDatasets(0).getHoldersList()).containsExactly("b", "c", "d");

        TestSite b = federation.site("b");
        cutOffAByte(b);
        assertThat(b.custody().view().getNeedsInput()).contains("only 2 of its peers");

        Files.write(file, original);
        a.survey("in");
        federation.run(20_000);
        assertThat(b.custody().view().getNeedsInput()).isEmpty();
        assertThat(b.custody().view().getDatasets(0).getHoldersList()).containsExactly("a", "c", "d");
    }

    /** A listing enters a folder only once, under the name that it meets first. */
    @Test
    void linksThatAreAddedLaterHideNoFile() throws IOException {
        for (TestSite site : federation.sites()) {
            Path bank = Files.createDirectories(site.folder.resolve("in/bank"));
            Files.writeString(bank.resolve("payments"), "paid\n");
        }
        federation.bind("linked", "in");
        for (int link = 0; link < 100; link++) {
            Files.createSymbolicLink(a.folder.resolve("in/latest-" + link), Path.of("bank"));
        }

        assertWholeAfterARestart();
    }

    @Test
    void norDoesALateFolderThatCannotBeListed() throws Exception {
        // An empty file is never read, so it may as well be gone.
        for (TestSite site : federation.sites()) {
            Files.createFile(site.folder.resolve("in/empty"));
        }
        federation.bind("with-an-empty-file", "in");
        Files.delete(a.folder.resolve("in/empty"));
        String deep = ("x".repeat(200) + "/").repeat(25);
        try {
            inRoot("mkdir", "-p", "late/" + deep);
            assertWholeAfterARestart();
        } finally {
            inRoot("rm", "-r", "late");
        }
    }

    @Test
    void aDeliveredFileThatNoJobReadsMayBeRenamed() throws IOException {
        for (TestSite site : federation.sites()) {
            Files.write(site.folder.resolve("in/.late"), original);
        }
        federation.bind("with-a-hidden-file", "in");
        Files.move(a.folder.resolve("in/.late"), a.folder.resolve("in/late"));

        assertWholeAfterARestart();
    }

    private void inRoot(String... command) throws Exception {
        ProcessBuilder process =
                new ProcessBuilder(command).directory(file.getParent().toFile());
        assertThat(process.start().waitFor()).isZero();
    }

    private void assertWholeAfterARestart() throws IOException {
        a.restart();
        federation.run(60_000);
        assertThat(a.custody().view().getDatasetsList())
                .allMatch(dataset -> dataset.getProblem().isEmpty()
                        && dataset.getHoldersList().contains("a"));
    }

    @Test
    void aRepairThatWasLostFillsNoGap() throws IOException {
        startJob(INTERMEDIATE_BYTES, MAPS - 1);
        Files.write(file, Arrays.copyOf(original, FILE_BYTES - 1));
        report((FILE_BYTES - 1) / CHUNK_BYTES);
        federation.run(5_000);
        assertThat(a.custody().view().getDatasets(0).getProblem()).isEmpty();

        for (Path repair : a.files("repairs")) {
            Files.write(repair, new byte[0]);
        }
        a.restart();
        federation.run(5_000);
        assertThat(a.custody().view().getDatasets(0).getProblem()).contains("f1");
    }

    private void cutOffAByte(TestSite site) throws IOException {
        Files.write(site.folder.resolve("in/f1"), Arrays.copyOf(original, FILE_BYTES - 1));
        site.restart();
        federation.run(20_000);
    }

    @Test
    void changedAndCutOffChunksAreRepairedFromSeveralPeersWithinTheirShares() throws IOException {
        startJob(INTERMEDIATE_BYTES, MAPS - 1);
        damage(2, 3, 4, 9, 11, 12);
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), FILE_BYTES - 200));
        report(2);
        federation.run(5_000);

        assertRepaired();
        assertThat(federation.sites()).allMatch(site -> site.sentBytes < INTERMEDIATE_BYTES / 400);
    }

    @Test
    void aRepairWaitsForTheBudgetToAccrue() throws IOException {
        startJob(INTERMEDIATE_BYTES / 4, MAPS / 2);
        damage(2);
        report(2);
        federation.run(120_000);
        assertThat(a.repairedJobs).isEmpty();
        assertThat(a.custody().cannotServe("job")).isEmpty();
        assertThat(federation.sentBytes()).isLessThan(CHUNK_BYTES);

        federation.accrue("job", INTERMEDIATE_BYTES / 2, MAPS - 1);
        federation.run(3_000);
        assertRepaired();
    }

    @Test
    void aSiteDoesNotWaitForBudgetThatOnlyTheBlockedMapWouldBring() throws IOException {
        startJob(33_000_000, MAPS - 1);
        damage(2);
        report(2);
        federation.run(2_500);
        assertThat(a.custody().cannotServe("job")).get().asString().contains("no peer");
    }

    @Test
    void aLostIndexIsFetchedBeforeTheChunks() throws IOException {
        startJob(INTERMEDIATE_BYTES, MAPS - 1);
        damage(7);
        Files.delete(a.folder.resolve(
                "indexes/" + Digests.hex(federation.file("night", 1).getDigest())));
        report(0);
        federation.run(5_000);
        assertRepaired();
    }

    @Test
    void peersThatSendWrongBytesOrNoneArePassedOver() throws IOException {
        startJob(INTERMEDIATE_BYTES, MAPS - 1);
        federation.site("b").lie = TestFederation::garble;
        federation.site("c").lie = message -> Optional.empty();
        damage(2, 3);
        report(2);
        federation.run(20_000);

        assertRepaired();
        assertThat(a.incidents).anyMatch(text -> text.contains("discarded a copy from site b"));
    }

    @Test
    void damageBeyondTheBudgetMakesTheSiteStepAsideUntilItIsRefilled() throws IOException {
        startJob(INTERMEDIATE_BYTES, MAPS - 1);
        damage(IntStream.range(0, 12).toArray());
        report(0);
        federation.run(2_000);

        assertThat(a.custody().cannotServe("job")).get().asString().contains("f1", "budget");
        assertThat(a.custody().inputRemedy("job")).get().asString().contains("dataset adopt");
        assertThat(federation.sentBytes()).isLessThan(CHUNK_BYTES);
        assertThat(federation.site("d").custody().holds("a", "night")).isFalse();

        a.restart();
        federation.site("d").restart();
        federation.run(10_000);
        assertThat(a.custody().view().getDatasets(0).getProblem()).contains("f1");
        assertThat(federation.site("d").custody().holds("a", "night")).isFalse();

        Files.write(file, original);
        a.survey("in");
        federation.run(2_000);
        assertThat(a.custody().cannotServe("job")).isEmpty();
        assertThat(federation.site("d").custody().holds("a", "night")).isTrue();
    }

    @Test
    void aRepairThatNoPeerWillServeEndsInSteppingAside() throws IOException {
        startJob(INTERMEDIATE_BYTES, MAPS - 1);
        for (TestSite site : federation.sites()) {
            TestSite.flipBit(site.folder.resolve("in/f1"), 0);
        }
        report(0);
        federation.run(20_000);
        assertThat(a.custody().cannotServe("job")).get().asString().contains("no peer");
    }

    @ParameterizedTest
    @CsvSource({"5000, false", "5000, true", "4000000, true"})
    void aSiteSoonHoldsAgainWhatWasOnlyAwayForAWhile(long awayMillis, boolean isJobOpen) throws IOException {
        if (isJobOpen) {
            startJob(INTERMEDIATE_BYTES, 0);
        }
        Files.delete(file);
        a.restart();
        federation.run(awayMillis);
        assertThat(federation.site("d").custody().holds("a", "night")).isFalse();

        Files.write(file, original);
        federation.run(Math.min(40_000, 2 * awayMillis));
        assertThat(federation.site("d").custody().holds("a", "night")).isTrue();
    }

    @Test
    void aMissingFileIsAnnouncedAtStartEvenOverALossyNetwork() throws IOException {
        federation.lossRate = 0.5;
        Files.delete(file);
        a.restart();
        federation.run(300_000);
        assertThat(federation.sites()).noneMatch(site -> site.custody().holds("a", "night"));

        federation.lossRate = 0;
        federation.run(60_000);
        long settled = federation.sentBytes();
        federation.run(2 * TestFederation.TIMING.scrubMillis());
        assertThat(federation.sentBytes()).isEqualTo(settled);
    }

    @Test
    void aGreedyPeerCannotDrawMoreThanTheShareEvenAcrossRestarts() throws IOException {
        startJob(INTERMEDIATE_BYTES, MAPS);
        for (int round = 0; round < 3; round++) {
            for (int chunk = 0; chunk < 24; chunk++) {
                Fetch.Builder fetch = Fetch.newBuilder()
                        .setJobId("job")
                        .setChunk(DamagedInput.newBuilder().setChunk(chunk));
                federation.send(
                        "d", "a", CustodyMessage.newBuilder().setFetch(fetch).build());
            }
            federation.run(1_000);
            a.restart();
            federation.accrue("job", INTERMEDIATE_BYTES, MAPS);
        }
        assertThat(a.sentBytes).isBetween(3L * CHUNK_BYTES, INTERMEDIATE_BYTES / 400);
    }

    @Test
    void codeIsFetchedWithoutBudgetFromWhicheverPeerHasItRight() throws IOException {
        List<ByteString> code = List.of(federation.site("c").store.blobs().put(federation.code));
        federation.site("b").store.blobs().put(federation.code);
        federation.site("b").lie = TestFederation::garble;
        federation.lossRate = 0.1;

        assertThat(a.custody().requireBlobs(code, federation.nowMillis)).isFalse();
        federation.run(60_000);
        assertThat(a.custody().requireBlobs(code, federation.nowMillis)).isTrue();
        assertThat(a.store.blobs().read(code.get(0))).isEqualTo(federation.code);
    }

    @Test
    void aRunningJobsCodeIsFetchedAgainWhenItRots() throws IOException {
        startJob(0, 0);
        ByteString digest = Digests.sha256(federation.code);
        TestSite.flipBit(a.folder.resolve("blobs/" + Digests.hex(digest)), 0);
        federation.run(40_000);
        assertThat(a.store.blobs().isIntact(digest)).isTrue();
    }

    @Test
    void aRemovedUploadStaysWhileAJobOrAnotherNameNeedsItAndAdoptedFilesAlwaysStay() throws IOException {
        String root = federation.put("first", "night");
        federation.put("second", "night");
        federation.submit("job", "second");
        federation.remove("night");
        federation.remove("first");
        federation.remove("second");
        federation.run(60_000);
        assertThat(a.files(root)).hasSize(2);
        assertThat(a.files("indexes")).hasSize(2);

        federation.cancel("job");
        federation.run(20_000);
        assertThat(a.files(root)).isEmpty();
        assertThat(a.files("indexes")).isEmpty();
        assertThat(a.files("in")).hasSize(2);
    }

    @Test
    void filesThatASiteHasSignedForAgainOutliveTheirOldNameWhileTheNewOneMayBeBound() throws IOException {
        String root = federation.put("first", "night");
        TestSite b = federation.site("b");
        a.survey(root);
        federation.remove("first");
        b.survey(root);
        federation.run(60_000);
        b.restart();
        federation.run(60_000);
        assertThat(a.files(root)).hasSize(2);
        assertThat(b.files(root)).hasSize(2);
        assertThat(federation.site("c").files(root)).isEmpty();

        federation.run(3 * TestFederation.TIMING.scrubMillis());
        assertThat(a.files(root)).isEmpty();
    }

    @Test
    void aRemovedBaseStaysUntilWhatWasDerivedFromItIsRemovedToo() throws IOException {
        String root = federation.put("base", "night");
        federation.decide(federation.derive("corrected", "base"));
        federation.remove("night");
        federation.remove("base");
        federation.run(2 * TestFederation.TIMING.scrubMillis());
        assertThat(a.files(root)).hasSize(2);
        assertThat(a.files("indexes")).hasSize(1);
        assertThat(a.store.leftovers().beyond(a.lastTidy)).doesNotContain(root);
        assertThat(a.custody().holds("a", "corrected")).isTrue();

        federation.remove("corrected");
        federation.run(2 * TestFederation.TIMING.scrubMillis());
        assertThat(a.files(root)).isEmpty();
    }

    @Test
    void aRemovedBaseStaysWhileADerivedDatasetIsOpenInTheRegister() throws IOException {
        String root = federation.put("base", "night");
        federation.undecided.add(federation.derive("corrected", "base").build());
        federation.remove("base");
        federation.run(60_000);
        assertThat(a.files(root)).hasSize(2);
    }

    @Test
    void aSiteThatIsCutOffKeepsARemovedBaseSinceItMayHaveMissedADerivedDataset() throws IOException {
        String root = federation.put("base", "night");
        federation.remove("base");
        List.of("b", "c").forEach(site -> federation.site(site).up = false);
        federation.run(60_000);
        assertThat(a.files(root)).hasSize(2);

        List.of("b", "c").forEach(site -> federation.site(site).up = true);
        federation.run(TestFederation.TIMING.scrubMillis());
        assertThat(a.files(root)).isEmpty();
    }

    @Test
    void aFileThatRottedUnderItsStampIsReadAgainBeforeTheSiteSignsForItAgain() throws IOException {
        startJob(INTERMEDIATE_BYTES, MAPS - 1);
        damage(2);
        List<StoredFile> listing = a.store.inputs().list("in");
        Manifest sound = Manifests.of(List.of(federation.file("night", 0), federation.file("night", 1)));
        a.store.hashMemory().remember("in", sound, HashMemory.stampsOf("in", listing, 0));
        // On any other file system nothing is remembered, so every file is read again.
        boolean remembers = List.of("ext3", "ext4", "xfs")
                .contains(Files.getFileStore(a.folder).type());
        assertThat(a.store.hashMemory().recall("in", listing)).hasSize(remembers ? 2 : 0);

        report(2);
        federation.run(5_000);
        assertThat(a.store.hashMemory().recall("in", listing)).containsOnlyKeys(remembers ? List.of("f0") : List.of());
    }

    @Test
    void aDerivedDatasetIsRepairedAndCheckedWhereItsFilesLie() throws IOException {
        federation.decide(federation.derive("corrected", "night"));
        federation.submit("job", "corrected");
        federation.accrue("job", INTERMEDIATE_BYTES, MAPS - 1);
        damage(2);
        a.custody().inputDamaged("job", DamagedInput.newBuilder().setChunk(2).build(), federation.nowMillis);
        federation.run(5_000);
        assertThat(a.repairedJobs).containsExactly("job");
        assertThat(a.files("repairs")).hasSize(1);

        Files.delete(file);
        a.restart();
        federation.run(2_000);
        assertThat(a.custody().holds("a", "corrected")).isFalse();

        Files.write(file, original);
        a.survey("in");
        federation.run(2_000);
        assertThat(a.custody().holds("a", "corrected")).isTrue();
    }

    private void startJob(long intermediateBytes, int mapsAgreed) throws IOException {
        federation.submit("job", "night");
        federation.accrue("job", intermediateBytes, mapsAgreed);
    }

    private void damage(int... chunks) throws IOException {
        for (int chunk : chunks) {
            TestSite.flipBit(file, (long) chunk * CHUNK_BYTES + 1);
        }
    }

    private void report(int chunk) {
        a.custody()
                .inputDamaged(
                        "job",
                        DamagedInput.newBuilder().setFile(1).setChunk(chunk).build(),
                        federation.nowMillis);
    }

    private void assertRepaired() throws IOException {
        assertThat(a.custody().cannotServe("job")).isEmpty();
        assertThat(a.repairedJobs).containsExactly("job");
        byte[] read = new byte[FILE_BYTES];
        try (InputFile input = a.store.inputs().open("in", federation.file("night", 1))) {
            input.read(0, read, 0, read.length);
        }
        assertThat(read).isEqualTo(original);
    }
}
