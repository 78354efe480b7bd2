package io.quorate.coordinator.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.quorate.protocol.admission.HeapBudget;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.model.Corrections;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Ed25519;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.protocol.wire.BindDataset;
import io.quorate.protocol.wire.CutStripes;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.HoldingStatement;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.Part;
import io.quorate.protocol.wire.PrepareFiles;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Purge;
import io.quorate.protocol.wire.ReadPiece;
import io.quorate.protocol.wire.Request;
import io.quorate.protocol.wire.StoreCommand;
import io.quorate.protocol.wire.StoreEvent;
import io.quorate.protocol.wire.StoredItem;
import io.quorate.protocol.wire.StoredPart;
import io.quorate.protocol.wire.SurveyFiles;
import io.quorate.protocol.wire.Surveyed;
import io.quorate.protocol.wire.WritePiece;
import io.quorate.store.InputFile;
import io.quorate.store.Outputs;
import io.quorate.store.Store;
import io.quorate.store.StoreKey;
import io.quorate.store.StorePaths;
import io.quorate.store.StoredFile;
import io.quorate.transport.wire.BlobDigests;
import io.quorate.transport.wire.BoundFile;
import io.quorate.transport.wire.DatasetFile;
import io.quorate.transport.wire.DownloadRequest;
import io.quorate.transport.wire.FileServiceGrpc;
import io.quorate.transport.wire.MissingFilesRequest;
import io.quorate.transport.wire.PartOfJob;
import io.quorate.transport.wire.SurveyReply;
import io.quorate.transport.wire.SurveyRequest;
import io.quorate.transport.wire.UploadPiece;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SiteFilesTest implements SiteFiles.Host {
    private static final ByteString KEY = ByteString.copyFrom(new byte[32]);
    private static final SignatureVerifier NOTARY = new SignatureVerifier(
            new Federation(KEY, 0, ImmutableSortedMap.of("a", Ed25519.publicKeyOf(KEY)), ImmutableSortedMap.of()),
            new Ed25519());

    private final BlockingQueue<StoreEvent> events = new LinkedBlockingQueue<>();
    private final BlockingQueue<CompletableFuture<Surveyed>> surveys = new LinkedBlockingQueue<>();
    private final BlockingQueue<CompletableFuture<EngineEvent>> preparations = new LinkedBlockingQueue<>();
    private final BlockingQueue<Long> stopped = new LinkedBlockingQueue<>();
    private final Set<ByteString> storedBlobs = ConcurrentHashMap.newKeySet();
    private final Map<String, Decision> decisions = new ConcurrentHashMap<>();

    @TempDir
    Path folder;

    private volatile ClientRole role = ClientRole.SUBMIT;
    private volatile String boundRoot = "";
    private HeapBudget heap = HeapBudget.STANDARD;
    private Store store;
    private StoreWorker worker;
    private Server server;
    private ManagedChannel channel;

    @BeforeEach
    void serve() throws IOException {
        serveWithReserve(0);
    }

    private void serveWithReserve(long reserveBytes) throws IOException {
        serve(Store.open(folder.toString(), Map.of(), StoreKey.of(new byte[32])).usedBy(KEY, "a"), reserveBytes);
    }

    private void serve(Store served, long reserveBytes) throws IOException {
        store = served;
        worker = new StoreWorker(store, heap, events::add);
        InetAddress loopback = InetAddress.getLoopbackAddress();
        server = NettyServerBuilder.forAddress(new InetSocketAddress(loopback, 0))
                .addService(new SiteFiles(worker, NOTARY.signer("a", KEY), this, reserveBytes))
                .build()
                .start();
        channel = Grpc.newChannelBuilderForAddress(
                        loopback.getHostAddress(), server.getPort(), InsecureChannelCredentials.create())
                .build();
    }

    @AfterEach
    void stop() throws InterruptedException {
        EndlessDisk.rest.countDown();
        channel.shutdownNow();
        server.shutdownNow().awaitTermination();
        worker.close();
    }

    @Test
    void aManifestAndItsFilesAreStoredByOneStream() throws Exception {
        List<ManifestFile> files = IntStream.range(0, 40)
                .mapToObj(number -> fileOf("f%02d".formatted(number)))
                .toList();
        ByteString manifest = Manifests.of(files).toByteString();
        ByteString digest = Digests.sha256(manifest);
        BlobDigests asked = BlobDigests.newBuilder().addDigests(digest).build();
        assertThat(blocking().missingBlobs(asked)).isEqualTo(asked);

        List<UploadPiece.Builder> pieces = new ArrayList<>();
        pieces.add(UploadPiece.newBuilder().setBlob(digest).setData(manifest.substring(0, 9)));
        pieces.add(UploadPiece.newBuilder().setData(manifest.substring(9)));
        IntStream.range(0, 40)
                .forEach(file ->
                        pieces.add(filePiece(digest, file, files.get(file).getPath())));
        upload(pieces);

        assertThat(storedBlobs).containsExactly(digest);
        assertThat(blocking().missingBlobs(asked).getDigestsList()).isEmpty();
        assertThat(store.inputs().list(StorePaths.uploadRoot(digest))).hasSize(40);
        assertThat(download(DownloadRequest.newBuilder().setBlob(digest))).isEqualTo(manifest);
    }

    @Test
    void aCopyOfAJobsOutputIsServedOnlyIntactAndOnlyToAClientThatMaySubmit() throws Exception {
        ByteString digest = put(fileOf("part-r-00000"));
        bind(BindDataset.newBuilder()
                .setName("totals")
                .setManifestDigest(digest)
                .setFromJob("job"));
        DownloadRequest.Builder request =
                DownloadRequest.newBuilder().setBoundFile(BoundFile.newBuilder().setDataset("totals"));
        assertThat(download(request).toStringUtf8()).isEqualTo("part-r-00000");

        TestSite.flipBit(folder.resolve(StorePaths.uploadRoot(digest)).resolve("part-r-00000"), 0);
        assertFails(() -> download(request), Status.Code.DATA_LOSS);
        role = ClientRole.READ;
        assertFails(() -> download(request), Status.Code.PERMISSION_DENIED);
    }

    @Test
    void aFileGoesUnderAnAncestorsRootOnlyAsABindingSays() throws Exception {
        String ancestor = StorePaths.uploadRoot(KEY);
        ByteString derived = store.blobs()
                .put(Manifests.of(List.of(
                                fileOf("f0").toBuilder().setRoot(ancestor).build(),
                                fileOf("f1").toBuilder().setRoot("inbox").build()))
                        .toByteString());
        MissingFilesRequest request =
                MissingFilesRequest.newBuilder().setManifestDigest(derived).build();
        assertThat(blocking().missingFiles(request).getFiles().toByteArray()).containsExactly(1);
        assertFails(() -> upload(List.of(boundPiece(0, "f0"))), Status.Code.UNAVAILABLE);

        bind(BindDataset.newBuilder().setName("corrected").setManifestDigest(derived));
        assertFails(() -> upload(List.of(boundPiece(0, "xx"))), Status.Code.INVALID_ARGUMENT);
        assertFails(() -> upload(List.of(boundPiece(1, "f1"))), Status.Code.INVALID_ARGUMENT);
        upload(List.of(boundPiece(0, "f0")));
        assertThat(folder.resolve(ancestor).resolve("f0")).hasContent("f0");
        assertThat(blocking().missingFiles(request).getFiles()).isEmpty();
    }

    @Test
    void anOperatorRestoresOnlyTheAdoptedFilesThatAreAbsentAndOnlyWhileTheirDatasetLasts() throws Exception {
        ByteString derived = store.blobs()
                .put(Manifests.of(Stream.of(".lock", "f1", "f2", "f3")
                                .map(name -> fileOf(name).toBuilder()
                                        .setRoot("inbox")
                                        .build())
                                .toList())
                        .toByteString());
        bind(BindDataset.newBuilder().setName("corrected").setManifestDigest(derived));
        Path inbox = Files.createDirectories(folder.resolve("inbox"));
        Files.writeString(inbox.resolve("f2"), "tonight's");
        MissingFilesRequest request =
                MissingFilesRequest.newBuilder().setAdoptedIn("corrected").build();
        assertThat(blocking().missingFiles(request).getFiles().toByteArray()).containsExactly(0b1010);
        Path next = Files.writeString(inbox.resolve("next-night"), "");
        assertThatThrownBy(() -> blocking().missingFiles(request)).hasMessageContaining("since it has next-night");
        Files.delete(next);

        role = ClientRole.OPERATE;
        assertFails(() -> upload(List.of(boundPiece(0, ".lock"))), Status.Code.INVALID_ARGUMENT);
        assertFails(() -> upload(List.of(boundPiece(1, "xx"))), Status.Code.INVALID_ARGUMENT);
        upload(List.of(boundPiece(1, "f1"), boundPiece(2, "f2")));
        decisions.put("removal/corrected", Decision.getDefaultInstance());
        assertFails(() -> upload(List.of(boundPiece(3, "f3"))), Status.Code.INVALID_ARGUMENT);

        assertThat(inbox.toFile().list()).containsExactlyInAnyOrder("f1", "f2");
        assertThat(inbox.resolve("f1")).hasContent("f1");
        assertThat(inbox.resolve("f2")).hasContent("tonight's");
    }

    @ParameterizedTest
    @CsvSource({
        "f0,false,''",
        "f0,false,f0 has rotted",
        "f0 and a late line,true,''",
        "xx and a late line,true,f0 has changed"
    })
    void aCorrectionIsSignedForOnceTheBoundBytesOfItsBaseAreRead(String content, boolean onlyNewFiles, String error)
            throws Exception {
        assertSignedOnceRead(surveyCorrection(content, onlyNewFiles), error);
    }

    private void assertSignedOnceRead(Future<SurveyReply> reply, String error) throws Exception {
        CompletableFuture<EngineEvent> reading = preparations.poll(10, TimeUnit.SECONDS);
        assertThat(reading).isNotNull();
        assertThat(reply).isNotDone();
        EngineEvent.Builder read = EngineEvent.newBuilder();
        read.getChecksummedBuilder().setError(error);
        reading.complete(read.build());

        if (error.isEmpty()) {
            assertThat(reply.get().hasStatement()).isTrue();
        } else {
            assertThatThrownBy(reply::get).hasMessageContaining("NOT_FOUND: " + error);
        }
    }

    @Test
    void aNewCorrectionReadsNoUnchangedFileOfItsBaseAndRefusesAChangedOne() throws Exception {
        assertThat(surveyCorrection("f0", true).get().hasStatement()).isTrue();
        assertThatThrownBy(surveyCorrection("xx", true)::get).hasMessageContaining("missing or changed in f0");
        assertThat(preparations).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"xx,''", "f,''", "xx,f0 is damaged elsewhere too"})
    void aRepairedFileOfTheBaseCountsIfItReadsAsBound(String content, String error) throws Exception {
        try (InputFile file = store.inputs().open("inbox", fileOf("f0"))) {
            file.repair(0, ByteString.copyFromUtf8("f0"));
        }

        Future<SurveyReply> reply = askAboutCorrection(content, true);

        assertSignedOnceRead(reply, error);
    }

    /** The survey finds this content in the base's one file. */
    private Future<SurveyReply> surveyCorrection(String content, boolean onlyNewFiles) throws Exception {
        ByteString found = store.blobs()
                .put(Manifests.of(List.of(
                                fileOf(content).toBuilder().setPath("f0").build()))
                        .toByteString());
        Future<SurveyReply> reply = askAboutCorrection(content, onlyNewFiles);
        surveys.take()
                .complete(Surveyed.newBuilder()
                        .setRoot("inbox")
                        .setManifestDigest(found)
                        .build());
        return reply;
    }

    private Future<SurveyReply> askAboutCorrection(String content, boolean onlyNewFiles) throws Exception {
        Files.writeString(Files.createDirectories(folder.resolve("inbox")).resolve("f0"), content);
        ByteString derived = store.blobs()
                .put(Manifests.of(List.of(
                                fileOf("f0").toBuilder().setRoot("inbox").build()))
                        .toByteString());
        return FileServiceGrpc.newFutureStub(channel)
                .survey(SurveyRequest.newBuilder()
                        .setRoot(StorePaths.uploadRoot(derived))
                        .setDerived(true)
                        .setOnlyNewFiles(onlyNewFiles)
                        .build());
    }

    private static UploadPiece.Builder boundPiece(int file, String content) {
        return UploadPiece.newBuilder()
                .setBoundFile(BoundFile.newBuilder().setDataset("corrected").setFile(file))
                .setData(ByteString.copyFromUtf8(content));
    }

    @Test
    void anUploadDoesNotTakeTheReserve() throws Exception {
        stop();
        serveWithReserve(Long.MAX_VALUE);
        ByteString digest = Digests.sha256(KEY);

        assertThatThrownBy(() ->
                        upload(List.of(UploadPiece.newBuilder().setBlob(digest).setData(KEY))))
                .hasMessageContaining("less than its reserve");
        assertThat(store.blobs().exists(digest)).isFalse();
    }

    @Test
    void aStoreThatIsShortOfItsReserveStillTakesAJobsCodeButNoDataset() throws Exception {
        long freeBytes = store.freeBytes();
        stop();
        serveWithReserve(2 * freeBytes);
        ByteString code = Digests.sha256(KEY);
        ByteString dataset =
                store.blobs().put(Manifests.of(List.of(fileOf("f"))).toByteString());

        upload(List.of(UploadPiece.newBuilder().setBlob(code).setData(KEY)));

        assertThat(store.blobs().isIntact(code)).isTrue();
        assertThatThrownBy(() -> upload(List.of(filePiece(dataset, 0, "f"))))
                .hasMessageContaining("less than its reserve");
        assertThat(store.inputs().list(StorePaths.uploadRoot(dataset))).isEmpty();
    }

    @Test
    void uploadsThatAreNotWhatTheyClaimAreRefusedForGood() throws Exception {
        ByteString digest = store.blobs()
                .put(Manifests.of(List.of(fileOf("../out"), fileOf("f"))).toByteString());
        List<UploadPiece.Builder> wrong = List.of(
                UploadPiece.newBuilder().setData(KEY),
                UploadPiece.newBuilder().setBlob(KEY).setData(KEY),
                UploadPiece.newBuilder().setBlob(KEY.substring(1)),
                filePiece(KEY, 0, "f"),
                filePiece(digest, 0, "../out"),
                filePiece(digest, 1, "g"),
                filePiece(digest, 2, "f"));
        for (UploadPiece.Builder piece : wrong) {
            assertFails(() -> upload(List.of(piece)), Status.Code.INVALID_ARGUMENT);
        }
        assertThat(storedBlobs).isEmpty();
        assertThat(folder.resolve("uploads")).doesNotExist();
    }

    @Test
    void aDiskThatRefusesWritesIsNeverReportedAsSaved() throws Exception {
        Files.createFile(folder.resolve("blobs"));
        assertFails(
                () -> upload(List.of(
                        UploadPiece.newBuilder().setBlob(Digests.sha256(KEY)).setData(KEY))),
                Status.Code.UNAVAILABLE);
        assertThat(storedBlobs).isEmpty();

        worker.perform(StoreCommand.newBuilder()
                .setId(7)
                .setWrite(WritePiece.newBuilder()
                        .setItem(StoredItem.newBuilder().setBlob(Digests.sha256(KEY)))
                        .setData(KEY)
                        .setLast(true))
                .build());
        StoreEvent event = events.take();
        assertThat(event.getId()).isEqualTo(7);
        assertThat(event.hasError()).isTrue();
    }

    @Test
    void aPurgeKeepsTheRepairsOfADatasetWhoseManifestIsDamaged() throws Exception {
        ManifestFile shared = fileOf("f");
        ByteString removed = store.blobs().put(Manifests.of(List.of(shared)).toByteString());
        ByteString kept =
                store.blobs().put(Manifests.of(List.of(shared, fileOf("g"))).toByteString());
        Path repair = folder.resolve("repairs/" + Digests.hex(shared.getDigest()) + "/0");
        Files.createDirectories(repair.getParent());
        Files.createFile(repair);
        StoreCommand purge = StoreCommand.newBuilder()
                .setPurge(Purge.newBuilder().setManifestDigest(removed).addKeptManifests(kept))
                .build();

        Files.writeString(folder.resolve(StorePaths.blob(kept)), "rot");
        worker.perform(purge);
        assertThat(events.take().getIntact()).isTrue();
        assertThat(repair).exists();

        // A site that never had the other dataset has no use for the repair.
        Files.delete(folder.resolve(StorePaths.blob(kept)));
        worker.perform(purge);
        assertThat(events.take().getIntact()).isTrue();
        assertThat(repair).doesNotExist();
    }

    @Test
    void aSurveySignsWhatTheEngineFoundAndKeepsTheFilesFromDeletionMeanwhile() throws Exception {
        String root = StorePaths.uploadRoot(KEY);
        Files.createFile(Files.createDirectories(folder.resolve(root)).resolve("f"));
        Future<SurveyReply> reply = FileServiceGrpc.newFutureStub(channel)
                .survey(SurveyRequest.newBuilder().setRoot(root).build());
        CompletableFuture<Surveyed> engine = surveys.take();

        worker.perform(StoreCommand.newBuilder()
                .setPurge(Purge.newBuilder().setManifestDigest(KEY).setDeleteUpload(true))
                .build());
        assertThat(events.take().getIntact()).isFalse();
        assertThat(folder.resolve(root).resolve("f")).exists();

        engine.complete(
                Surveyed.newBuilder().setRoot(root).setManifestDigest(KEY).build());
        assertThat(NOTARY.openFromSite(reply.get().getStatement(), HoldingStatement.getDefaultInstance()))
                .contains(HoldingStatement.newBuilder()
                        .setRoot(root)
                        .setManifestDigest(KEY)
                        .build());
    }

    @Test
    void moreFilesThanASiteAcceptsAreCheckedAndRefilledOnceTheyAreBound() throws Exception {
        stop();
        heap = new HeapBudget(3 << 20, 1 << 30);
        serve();
        List<ManifestFile> files = IntStream.range(1_000, 2_000)
                .mapToObj(number -> fileOf("f" + number))
                .toList();
        ByteString digest = store.blobs().put(Manifests.of(files).toByteString());
        String root = StorePaths.uploadRoot(digest);
        Path upload = Files.createDirectories(folder.resolve(root));
        for (ManifestFile file : files) {
            Files.writeString(upload.resolve(file.getPath()), file.getPath());
        }
        SurveyRequest survey = SurveyRequest.newBuilder().setRoot(root).build();
        MissingFilesRequest missing =
                MissingFilesRequest.newBuilder().setManifestDigest(digest).build();
        assertThatThrownBy(() -> blocking().missingFiles(missing)).hasMessageContaining("larger heap");
        assertThatThrownBy(() -> blocking().survey(survey)).hasMessageContaining("larger heap");

        boundRoot = root;
        StoreCommand.Builder check = StoreCommand.newBuilder();
        check.getCheckInputBuilder().setRoot(root).setManifestDigest(digest);
        worker.perform(check.build());
        StoreEvent checked = events.take();
        assertThat(checked.hasInputChecked()).as(checked.getError()).isTrue();
        assertThat(checked.getInputChecked().getMissingBytes()).isZero();
        assertThat(blocking().missingFiles(missing).getFiles().toByteArray()).isEmpty();
        Future<SurveyReply> reply = FileServiceGrpc.newFutureStub(channel).survey(survey);
        surveys.take()
                .complete(Surveyed.newBuilder()
                        .setRoot(root)
                        .setManifestDigest(digest)
                        .build());
        assertThat(reply.get().hasStatement()).isTrue();
    }

    @Test
    void aDeliveryWithAnOpenFileIsNotSignedFor() throws Exception {
        Files.writeString(Files.createDirectories(folder.resolve("inbox")).resolve("bank"), "bank");
        Future<SurveyReply> reply = FileServiceGrpc.newFutureStub(channel)
                .survey(SurveyRequest.newBuilder().setRoot("inbox").build());

        surveys.take()
                .complete(Surveyed.newBuilder()
                        .setRoot("inbox")
                        .setManifestDigest(KEY)
                        .addOpenPaths("bank")
                        .build());

        assertThat(reply.get().hasStatement()).isFalse();
        assertThat(reply.get().getOpenPathsList()).containsExactly("bank");
        assertThat(reply.get().getUnsignedManifestDigest()).isEqualTo(KEY);
    }

    @Test
    void anotherSitesStoreTakesNoUploadAndIsNotSignedFor() throws Exception {
        SurveyRequest request = SurveyRequest.newBuilder().setRoot("inbox").build();
        Files.createFile(Files.createDirectories(folder.resolve("inbox")).resolve("bank"));
        Future<SurveyReply> begun = FileServiceGrpc.newFutureStub(channel).survey(request);
        CompletableFuture<Surveyed> engine = surveys.take();
        Store south = Store.open(folder.toString(), Map.of(), StoreKey.of(new byte[32]));
        south.owner().mark(KEY, "south");
        south.canary().renew();
        engine.complete(Surveyed.newBuilder().setManifestDigest(KEY).build());

        ByteString digest = Digests.sha256(KEY);
        List<ThrowingCallable> calls = List.of(
                begun::get,
                () -> upload(List.of(UploadPiece.newBuilder().setBlob(digest).setData(KEY))),
                () -> blocking()
                        .missingBlobs(
                                BlobDigests.newBuilder().addDigests(digest).build()),
                () -> blocking().survey(request));
        for (ThrowingCallable call : calls) {
            assertThatThrownBy(call).hasMessageContaining("belongs to site south");
        }
        assertThat(south.blobs().exists(digest)).isFalse();
        assertThat(south.canary().takeLoss()).isFalse();
    }

    @Test
    void aSurveyThatBeganBeforeTheLastFileCameAnswersNoLaterCall() throws Exception {
        SiteFiles files = new SiteFiles(worker, NOTARY.signer("a", KEY), this, 0);
        SurveyRequest request = SurveyRequest.newBuilder().setRoot("inbox").build();
        BlockingQueue<Long> answers = new LinkedBlockingQueue<>();
        StreamObserver<SurveyReply> caller = new StreamObserver<>() {
            @Override
            public void onNext(SurveyReply reply) {
                answers.add(reply.getFiles());
            }

            @Override
            public void onError(Throwable failure) {
                answers.add(-1L);
            }

            @Override
            public void onCompleted() {}
        };
        Files.createFile(Files.createDirectories(folder.resolve("inbox")).resolve("early"));
        files.survey(request, caller);
        CompletableFuture<Surveyed> first = surveys.take();
        Files.createFile(folder.resolve("inbox/last"));
        files.survey(request, caller);

        first.complete(Surveyed.newBuilder().setManifestDigest(KEY).setFiles(1).build());
        assertThat(answers.take()).isEqualTo(1);
        CompletableFuture<Surveyed> second = surveys.poll(1, TimeUnit.MINUTES);
        assertThat(second).isNotNull();
        second.complete(Surveyed.newBuilder().setManifestDigest(KEY).setFiles(2).build());
        assertThat(answers.take()).isEqualTo(2);
    }

    @Test
    void aSurveyThatHasBegunAnswersNoLaterCallThoughTheFolderListsAsBefore() throws Exception {
        DatasetHashing calls = new DatasetHashing(worker, NOTARY.signer("a", KEY), this, Runnable::run);
        SurveyRequest request = SurveyRequest.newBuilder().setRoot("inbox").build();
        Files.createFile(Files.createDirectories(folder.resolve("inbox")).resolve("bank"));
        List<CompletableFuture<SurveyReply>> replies =
                List.of(calls.answer(request), calls.answer(request), calls.answer(request));

        surveys.remove()
                .complete(
                        Surveyed.newBuilder().setManifestDigest(KEY).setFiles(6).build());
        assertThat(surveys).hasSize(1);
        surveys.remove()
                .complete(
                        Surveyed.newBuilder().setManifestDigest(KEY).setFiles(7).build());

        assertThat(replies).extracting(reply -> reply.join().getFiles()).containsExactly(6L, 7L, 7L);
        assertThat(surveys).isEmpty();
    }

    @Test
    void aSiteSignsForAnAdoptionOnlyWhatTheFolderHadWhenTheCallArrived() throws Exception {
        DatasetHashing calls = new DatasetHashing(worker, NOTARY.signer("a", KEY), this, Runnable::run);
        SurveyRequest request =
                SurveyRequest.newBuilder().setRoot("inbox").setAsListed(true).build();
        Files.createFile(Files.createDirectories(folder.resolve("inbox")).resolve("early"));
        Files.createFile(folder.resolve("inbox/moved-aside"));
        List<StoredFile> both = store.inputs().list("inbox");
        Surveyed.Builder found = Surveyed.newBuilder().setManifestDigest(KEY);

        CompletableFuture<SurveyReply> lacking = calls.answer(request);
        surveys.remove()
                .complete(found.setListingDigest(StoredFile.digestOf(both.subList(0, 1)))
                        .build());
        CompletableFuture<SurveyReply> whole = calls.answer(request);
        surveys.remove()
                .complete(found.setListingDigest(StoredFile.digestOf(both)).build());

        assertFails(lacking::join, Status.Code.INVALID_ARGUMENT);
        assertThat(whole.join().hasStatement()).isTrue();
    }

    @Test
    void aFolderIsNotHashedAgainForAClientThatKnowsItsListing() throws Exception {
        Path file = Files.createDirectories(folder.resolve("inbox")).resolve("bank");
        Files.setLastModifiedTime(Files.writeString(file, "old"), FileTime.fromMillis(0));
        SurveyRequest.Builder request = SurveyRequest.newBuilder().setRoot("inbox");
        Future<SurveyReply> first = FileServiceGrpc.newFutureStub(channel).survey(request.build());
        surveys.take().complete(Surveyed.newBuilder().setManifestDigest(KEY).build());
        request.setKnownListingDigest(first.get().getListingDigest());

        assertThat(blocking().survey(request.build()).getUnchanged()).isTrue();
        assertThat(surveys).isEmpty();

        Files.setLastModifiedTime(Files.writeString(file, "longer"), FileTime.fromMillis(0));
        Future<SurveyReply> second = FileServiceGrpc.newFutureStub(channel).survey(request.build());
        surveys.take().complete(Surveyed.newBuilder().setManifestDigest(KEY).build());
        assertThat(second.get().hasStatement()).isTrue();
    }

    @Test
    void aSurveyOfABadOrEmptyRootNeverReachesTheEngine() {
        Map.of(
                        "../x",
                        Status.Code.INVALID_ARGUMENT,
                        "blobs",
                        Status.Code.INVALID_ARGUMENT,
                        "none",
                        Status.Code.NOT_FOUND)
                .forEach((root, code) -> assertFails(
                        () -> blocking()
                                .survey(SurveyRequest.newBuilder().setRoot(root).build()),
                        code));
        assertThat(surveys).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"BK02-2027-01-05T00:30:00.csv,true", "a\\b,true", "'a\tb',true", "../a,false", "/a,false"})
    void stripesAreCutFromAnyFileThatADeliveryMayHold(String path, boolean isAccepted) throws Exception {
        CutStripes.Builder request = CutStripes.newBuilder().setRoot("inbox");
        request.addFilesBuilder().setPath(path).setLengthBytes(1);
        request.getSpecificationBuilder()
                .setCodeDigest(store.blobs().put(ByteString.copyFromUtf8("jar")))
                .setClassName("Job")
                .setSplitBytes(1)
                .addPartitions(1);

        if (isAccepted) {
            Future<?> reply = FileServiceGrpc.newFutureStub(channel).cut(request.build());
            assertThat(preparations.poll(10, TimeUnit.SECONDS)).isNotNull();
            assertThat(reply).isNotDone();
        } else {
            assertFails(() -> blocking().cut(request.build()), Status.Code.INVALID_ARGUMENT);
        }
    }

    @Test
    void aPreparationThatIsLetGoOnOutlastsItsCallerUntilTheNextSurvey() throws Exception {
        Files.writeString(Files.createDirectories(folder.resolve("inbox")).resolve("bank"), "line");
        PrepareFiles.Builder request = PrepareFiles.newBuilder().setRoot("inbox");
        request.getSpecificationBuilder()
                .setCodeDigest(store.blobs().put(ByteString.copyFromUtf8("jar")))
                .setClassName("Job")
                .setSplitBytes(1)
                .addPartitions(1);
        Future<SurveyReply> call = FileServiceGrpc.newFutureStub(channel).prepare(request.build());
        CompletableFuture<EngineEvent> preparing = preparations.poll(1, TimeUnit.MINUTES);

        var unused = blocking()
                .prepare(PrepareFiles.newBuilder()
                        .setRoot("inbox")
                        .setLetGoOn(true)
                        .build());
        call.cancel(true);
        assertThat(stopped.poll(300, TimeUnit.MILLISECONDS)).isNull();

        var unusedSurvey = FileServiceGrpc.newFutureStub(channel)
                .survey(SurveyRequest.newBuilder().setRoot("inbox").build());
        assertThat(stopped.poll(1, TimeUnit.MINUTES)).isNotNull();
        assertThat(surveys).as("before the preparation has kept its work").isEmpty();
        preparing.complete(EngineEvent.getDefaultInstance());
        assertThat(surveys.poll(1, TimeUnit.MINUTES)).isNotNull();
    }

    @Test
    void aClientCannotQueueMalformedOrEndlessPreparations() throws Exception {
        Files.writeString(Files.createDirectories(folder.resolve("inbox")).resolve("bank"), "line");
        PrepareFiles.Builder request = PrepareFiles.newBuilder().setRoot("inbox");
        assertFails(() -> blocking().prepare(request.build()), Status.Code.INVALID_ARGUMENT);
        request.getSpecificationBuilder()
                .setCodeDigest(store.blobs().put(ByteString.copyFromUtf8("jar")))
                .setClassName("Job")
                .setSplitBytes(1)
                .addPartitions(1);

        for (int call = 0; call < Preparations.MAX_COMMANDS; call++) {
            Future<SurveyReply> interrupted =
                    FileServiceGrpc.newFutureStub(channel).prepare(request.build());
            assertThat(preparations.poll(1, TimeUnit.MINUTES)).isNotNull();
            assertThat(stopped).isEmpty();
            interrupted.cancel(true);
            assertThat(stopped.poll(1, TimeUnit.MINUTES))
                    .as("the command that was stopped")
                    .isNotNull();
        }
        assertFails(
                () -> blocking().withDeadlineAfter(1, TimeUnit.MINUTES).prepare(request.build()),
                Status.Code.UNAVAILABLE);
        assertThat(preparations).isEmpty();
    }

    @Test
    void onlyAGoodCopyOfACommittedPartIsServed() throws Exception {
        byte[] bytes = new byte[5_000_000];
        new Random(1).nextBytes(bytes);
        Part part = storePart(ByteString.copyFrom(bytes));
        storePart(ByteString.copyFromUtf8("outvoted"));
        DownloadRequest.Builder request =
                DownloadRequest.newBuilder().setPart(PartOfJob.newBuilder().setJobId("job"));
        assertFails(() -> download(request), Status.Code.UNAVAILABLE);

        commit(part);
        assertThat(Digests.sha256(download(request))).isEqualTo(part.getSha256());

        TestSite.flipBit(
                folder.resolve(
                        store.outputs().findIntact("job", 0, part).orElseThrow().path()),
                4_999_999);
        assertFails(() -> download(request), Status.Code.DATA_LOSS);
        assertThat(events.take().getBadCopy()).isEqualTo("job");

        storePart(ByteString.copyFrom(bytes));
        assertThat(Digests.sha256(download(request))).isEqualTo(part.getSha256());
    }

    @Test
    void aManifestThatCannotBeReadIsAskedForAgain() throws Exception {
        ByteString digest = store.blobs().put(Manifests.of(List.of(fileOf("f"))).toByteString());
        stop();
        serve(LostBlocks.storeAt(folder), 0);
        assertFails(
                () -> blocking()
                        .missingFiles(MissingFilesRequest.newBuilder()
                                .setManifestDigest(digest)
                                .build()),
                Status.Code.NOT_FOUND);
    }

    @Test
    void aDownloadBeginsBeforeTheWholeItemHasBeenRead() throws Exception {
        ByteString bytes = ByteString.copyFrom(new byte[5_000_000]);
        commit(storePart(bytes));
        ByteString blob = store.blobs().put(bytes);
        serveFromEndlessDisk();
        for (DownloadRequest.Builder request : List.of(
                DownloadRequest.newBuilder().setPart(PartOfJob.newBuilder().setJobId("job")),
                DownloadRequest.newBuilder().setBlob(blob))) {
            assertThat(blocking()
                            .withDeadlineAfter(30, TimeUnit.SECONDS)
                            .download(request.build())
                            .next()
                            .getData())
                    .isNotEmpty();
        }
    }

    @Test
    void aPeerGetsAPieceBeforeTheWholeItemHasBeenRead() throws Exception {
        ByteString bytes = ByteString.copyFrom(new byte[5_000_000]);
        StoredPart.Builder part = StoredPart.newBuilder().setJobId("job").setPart(storePart(bytes));
        ByteString blob = store.blobs().put(bytes);
        serveFromEndlessDisk();
        for (StoredItem.Builder item : List.of(
                StoredItem.newBuilder().setPart(part), StoredItem.newBuilder().setBlob(blob))) {
            worker.perform(StoreCommand.newBuilder()
                    .setRead(ReadPiece.newBuilder().setPeer("b").setItem(item))
                    .build());
            assertThat(events.poll(30, TimeUnit.SECONDS)).isNotNull().matches(StoreEvent::hasPiece);
        }
    }

    @Test
    void damageThatIsFoundAfterAPeerHasHadItsPieceStartsAScrub() throws Exception {
        Part part = storePart(ByteString.copyFrom(new byte[5_000_000]));
        TestSite.flipBit(
                folder.resolve(store.outputs().find("job", 0, part).get(0).path()), 0);
        worker.perform(StoreCommand.newBuilder()
                .setRead(ReadPiece.newBuilder()
                        .setPeer("b")
                        .setItem(StoredItem.newBuilder()
                                .setPart(StoredPart.newBuilder().setJobId("job").setPart(part))))
                .build());
        StoreEvent event = events.take();
        assertThat(event.hasBadCopy() ? event : events.poll(30, TimeUnit.SECONDS))
                .isEqualTo(StoreEvent.newBuilder().setBadCopy("job").build());
    }

    @Test
    void aBlobFromAPeerDoesNotWaitWhileALargePartIsReadBack() throws Exception {
        serveFromEndlessDisk();
        ByteString large = ByteString.copyFrom(new byte[5_000_000]);
        ByteString small = ByteString.copyFromUtf8("code");
        StoredPart.Builder part = StoredPart.newBuilder()
                .setJobId("job")
                .setPart(Part.newBuilder().setSha256(Digests.sha256(large)).setLengthBytes(large.size()));
        write(
                1,
                WritePiece.newBuilder()
                        .setItem(StoredItem.newBuilder().setPart(part))
                        .setData(large));
        write(1, WritePiece.newBuilder().setLast(true));
        assertThat(events.take().getIntact()).isTrue();
        write(
                2,
                WritePiece.newBuilder()
                        .setItem(StoredItem.newBuilder().setBlob(Digests.sha256(small)))
                        .setData(small)
                        .setLast(true));
        assertThat(events.poll(30, TimeUnit.SECONDS))
                .isEqualTo(StoreEvent.newBuilder().setId(2).setIntact(true).build());

        EndlessDisk.rest.countDown();
        assertThat(events.take())
                .isEqualTo(StoreEvent.newBuilder().setId(1).setIntact(true).build());
    }

    private void write(long transfer, WritePiece.Builder piece) {
        worker.perform(StoreCommand.newBuilder()
                .setId(transfer)
                .setWrite(piece.setTransfer(transfer))
                .build());
    }

    private void serveFromEndlessDisk() throws Exception {
        stop();
        EndlessDisk.rest = new CountDownLatch(1);
        serve(EndlessDisk.storeAt(folder), 0);
    }

    private void commit(Part part) {
        Proposal.Builder outcome = Proposal.newBuilder();
        outcome.getCommittedBuilder().addResultsBuilder().addParts(part);
        decisions.put(
                Names.OUTCOME + "job",
                Decision.newBuilder()
                        .setProposal(outcome.build().toByteString())
                        .build());
    }

    @Override
    public CompletableFuture<Optional<Decision>> decision(String name) {
        return CompletableFuture.completedFuture(Optional.ofNullable(decisions.get(name)));
    }

    @Override
    public CompletableFuture<Corrections.Standing> standingOf(String jobId) {
        return CompletableFuture.completedFuture(new Corrections.Standing(List.of(), List.of(), List.of()));
    }

    @Override
    public ClientRole callerRole() {
        return role;
    }

    @Override
    public CompletableFuture<?> blobStored(ByteString digest) {
        return CompletableFuture.completedFuture(storedBlobs.add(digest));
    }

    @Override
    public CompletableFuture<Surveyed> survey(SurveyFiles request) {
        CompletableFuture<Surveyed> answer = new CompletableFuture<>();
        surveys.add(answer);
        return answer;
    }

    @Override
    public CompletableFuture<EngineEvent> ask(long request, EngineCommand command) {
        CompletableFuture<EngineEvent> answer = new CompletableFuture<>();
        preparations.add(answer);
        return answer;
    }

    @Override
    public CompletableFuture<Boolean> hasDatasetUnder(String root) {
        return CompletableFuture.completedFuture(root.equals(boundRoot));
    }

    @Override
    public void stop(long request) {
        stopped.add(request);
    }

    /** Takes files from {@link #fileOf}, in order. Returns the manifest's digest. */
    private ByteString put(ManifestFile... files) throws Exception {
        ByteString digest = store.blobs().put(Manifests.of(List.of(files)).toByteString());
        upload(IntStream.range(0, files.length)
                .mapToObj(file -> filePiece(digest, file, files[file].getPath()))
                .toList());
        return digest;
    }

    private void bind(BindDataset.Builder dataset) {
        dataset.setRoot(StorePaths.uploadRoot(dataset.getManifestDigest()));
        Proposal.Builder binding = Proposal.newBuilder();
        binding.getDatasetBuilder()
                .getRequestBuilder()
                .setPayload(Request.newBuilder().setBindDataset(dataset).build().toByteString());
        decisions.put(
                Names.DATASET + dataset.getName(),
                Decision.newBuilder()
                        .setProposal(binding.build().toByteString())
                        .build());
    }

    /** A file that holds its own path. */
    private static ManifestFile fileOf(String path) {
        ByteString content = ByteString.copyFromUtf8(path);
        return ManifestFile.newBuilder()
                .setPath(path)
                .setLengthBytes(content.size())
                .setDigest(Digests.sha256(Digests.sha256(content)))
                .build();
    }

    private static UploadPiece.Builder filePiece(ByteString manifest, int file, String content) {
        return UploadPiece.newBuilder()
                .setDatasetFile(
                        DatasetFile.newBuilder().setManifestDigest(manifest).setFile(file))
                .setData(ByteString.copyFromUtf8(content));
    }

    private Part storePart(ByteString bytes) throws IOException {
        try (Outputs.PartWriter writer = store.outputs().create("job", 0)) {
            bytes.writeTo(writer);
            return writer.finish(Digests.sha256(bytes));
        }
    }

    private FileServiceGrpc.FileServiceBlockingStub blocking() {
        return FileServiceGrpc.newBlockingStub(channel);
    }

    private void upload(List<UploadPiece.Builder> pieces) throws InterruptedException, StatusException {
        var call = FileServiceGrpc.newBlockingV2Stub(channel).upload();
        for (UploadPiece.Builder piece : pieces) {
            call.write(piece.build());
        }
        call.halfClose();
        assertThat(call.read()).isNotNull();
    }

    private ByteString download(DownloadRequest.Builder request) {
        List<ByteString> pieces = new ArrayList<>();
        blocking().download(request.build()).forEachRemaining(piece -> pieces.add(piece.getData()));
        return ByteString.copyFrom(pieces);
    }

    private static void assertFails(ThrowingCallable call, Status.Code code) {
        assertThatThrownBy(call)
                .satisfies(failure ->
                        assertThat(Status.fromThrowable(failure).getCode()).isEqualTo(code));
    }
}
