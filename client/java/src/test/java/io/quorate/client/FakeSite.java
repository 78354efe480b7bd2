package io.quorate.client;

import com.google.protobuf.ByteString;
import io.grpc.Metadata;
import io.grpc.ServerBuilder;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.quorate.protocol.evidence.Evidence;
import io.quorate.protocol.evidence.RequestRules;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.evidence.Validity;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Levels;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.Outlines;
import io.quorate.protocol.model.Stripes;
import io.quorate.protocol.model.Unpadded;
import io.quorate.protocol.wire.ChecksumFiles;
import io.quorate.protocol.wire.Checksummed;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.HoldingStatement;
import io.quorate.protocol.wire.JobView;
import io.quorate.protocol.wire.Kept;
import io.quorate.protocol.wire.LevelView;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.PrepareFiles;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.SiteMoment;
import io.quorate.protocol.wire.SiteView;
import io.quorate.transport.wire.BlobDigests;
import io.quorate.transport.wire.BoundFile;
import io.quorate.transport.wire.BoundPlan;
import io.quorate.transport.wire.ClientServiceGrpc;
import io.quorate.transport.wire.DatesReply;
import io.quorate.transport.wire.DatesRequest;
import io.quorate.transport.wire.DescribeJobRequest;
import io.quorate.transport.wire.DownloadPiece;
import io.quorate.transport.wire.DownloadRequest;
import io.quorate.transport.wire.EpochServiceGrpc;
import io.quorate.transport.wire.FileSample;
import io.quorate.transport.wire.FileServiceGrpc;
import io.quorate.transport.wire.FolderOfJob;
import io.quorate.transport.wire.FolderView;
import io.quorate.transport.wire.ListRequest;
import io.quorate.transport.wire.LookupReply;
import io.quorate.transport.wire.LookupRequest;
import io.quorate.transport.wire.MissingFilesReply;
import io.quorate.transport.wire.MissingFilesRequest;
import io.quorate.transport.wire.Nothing;
import io.quorate.transport.wire.OfferOutline;
import io.quorate.transport.wire.OfferRequest;
import io.quorate.transport.wire.SurveyReply;
import io.quorate.transport.wire.SurveyRequest;
import io.quorate.transport.wire.UploadPiece;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** One site of a {@link FakeFederation}. A test makes it lie by replacing one of its fields. */
final class FakeSite {
    static final Instant DECIDED_AT = Instant.parse("2001-01-01T00:00:00Z");

    final Map<ByteString, ByteString> blobs = new ConcurrentHashMap<>();
    final Map<String, ByteString> parts = new ConcurrentHashMap<>();
    final Map<String, Manifest> roots = new ConcurrentHashMap<>();

    /** The paths of the files whose bound bytes pass when they are read by name. */
    final Set<String> intact = ConcurrentHashMap.newKeySet();

    final Map<ByteString, ByteString> contents = new ConcurrentHashMap<>();
    final List<String> received = new CopyOnWriteArrayList<>();
    final List<String> letGoOn = new CopyOnWriteArrayList<>();
    final AtomicInteger uploads = new AtomicInteger();

    /** Counted from 1. */
    volatile int refusedUpload;

    final AtomicInteger hashings = new AtomicInteger();
    final AtomicInteger blobQuestions = new AtomicInteger();
    final List<Integer> checkedTasks = new CopyOnWriteArrayList<>();
    final AtomicInteger waitingLookups = new AtomicInteger();
    final AtomicInteger offers = new AtomicInteger();

    /** It takes calls and never answers. */
    volatile boolean dark;

    volatile boolean isListing;

    /** It answers all but surveys, which wait until this completes. */
    volatile CompletableFuture<Boolean> hashed = CompletableFuture.completedFuture(true);

    /** It refuses a job with more. */
    volatile int mostTasks = Integer.MAX_VALUE;

    /** It refuses any job or dataset. */
    volatile boolean isFull;

    /** It objects to a dataset of which it is told another manifest. */
    volatile Optional<ByteString> onlyManifest = Optional.empty();

    volatile Optional<Status> refusal = Optional.empty();
    volatile Function<String, Optional<Decision>> lookup = this::honestLookup;
    volatile BiConsumer<List<Decision>, StreamObserver<Decision>> list = FakeSite::stream;
    volatile BiConsumer<ByteString, StreamObserver<DownloadPiece>> download =
            (bytes, out) -> stream(List.of(piece(bytes)), out);
    volatile UnaryOperator<SurveyReply> survey = UnaryOperator.identity();
    volatile Optional<Status> surveyFailure = Optional.empty();
    volatile UnaryOperator<FolderView.Builder> folderView = UnaryOperator.identity();
    volatile JobView view = JobView.getDefaultInstance();
    volatile Optional<Status> viewFailure = Optional.empty();
    volatile Kept kept = Kept.getDefaultInstance();
    volatile ClientRole role = ClientRole.OPERATE;

    /** Its moments count from one, and it turns down a request that names an earlier one than this. */
    volatile int firstTimelyMoment;

    volatile int levelInForce = Levels.FIRST;

    final AtomicInteger moments = new AtomicInteger();

    /** No request is timely without this site's moment, and the site describes itself only once another name has been bound. */
    volatile boolean isSlowAndNeeded;

    private volatile CompletableFuture<Boolean> nextBinding = new CompletableFuture<>();

    volatile Optional<Status> offerFailure = Optional.empty();
    /** What its clock shows. It dates every decision at {@link #DECIDED_AT}. */
    volatile Instant now = DECIDED_AT;

    volatile BoundPlan plan = BoundPlan.getDefaultInstance();
    volatile String doubt = "";
    volatile boolean unsaved;
    volatile boolean savedByQuorum = true;
    volatile String javaVersion = "17.0.1";

    private final FakeFederation federation;
    private final String name;

    FakeSite(FakeFederation federation, String name) {
        this.federation = federation;
        this.name = name;
    }

    /** Each site holds another set of signatures. */
    Optional<Decision> honestLookup(String registerName) {
        List<String> signers = federation.sites.keySet().stream()
                .filter(site -> !site.equals(name))
                .toList();
        return Optional.ofNullable(federation.register.get(registerName))
                .map(value -> federation.decision(value, signers));
    }

    static DownloadPiece piece(ByteString bytes) {
        return DownloadPiece.newBuilder().setData(bytes).build();
    }

    static <T> void stream(List<T> items, StreamObserver<T> out) {
        items.forEach(out::onNext);
        out.onCompleted();
    }

    /** Sends the item for as long as the client listens. */
    static <T> void flood(T item, StreamObserver<T> out) {
        ServerCallStreamObserver<T> call = (ServerCallStreamObserver<T>) out;
        call.setOnCancelHandler(() -> {});
        call.setOnReadyHandler(() -> {
            while (call.isReady()) {
                call.onNext(item);
            }
        });
    }

    ServerBuilder<?> serveOn(ServerBuilder<?> server) {
        server.addService(new EpochServiceGrpc.EpochServiceImplBase() {
            @Override
            public void showPlan(Nothing request, StreamObserver<BoundPlan> reply) {
                stream(List.of(plan), reply);
            }
        });
        return server.addService(new Questions()).addService(new Transfers()).intercept(new ServerInterceptor() {
            @Override
            public <Q, R> ServerCall.Listener<Q> interceptCall(
                    ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
                refusal.ifPresent(status -> call.close(status, new Metadata()));
                return dark || refusal.isPresent() ? new ServerCall.Listener<>() {} : next.startCall(call, headers);
            }
        });
    }

    private boolean isLate(Map<String, SiteMoment> named) {
        return named.values().stream().anyMatch(moment -> moment.getMillis() < firstTimelyMoment)
                || federation.sites.values().stream()
                        .anyMatch(site -> site.isSlowAndNeeded && !named.containsKey(site.name));
    }

    private synchronized void noteBinding() {
        nextBinding.complete(true);
        nextBinding = new CompletableFuture<>();
    }

    private final class Questions extends ClientServiceGrpc.ClientServiceImplBase {
        @Override
        public void checkOffer(OfferOutline outline, StreamObserver<Nothing> out) {
            checkedTasks.add(new Stripes(outline.getJob()).tasks());
            ByteString manifest = outline.getJob().getManifestDigest();
            if (isFull || (outline.hasJob() && new Stripes(outline.getJob()).tasks() > mostTasks)) {
                out.onError(Status.INVALID_ARGUMENT
                        .withDescription(isFull ? "no memory" : "too many tasks")
                        .asException());
            } else if (!manifest.isEmpty() && !onlyManifest.orElse(manifest).equals(manifest)) {
                out.onError(
                        Status.INVALID_ARGUMENT.withDescription("other files").asException());
            } else {
                stream(List.of(Nothing.getDefaultInstance()), out);
            }
        }

        @Override
        public void offer(OfferRequest request, StreamObserver<LookupReply> out) {
            offers.incrementAndGet();
            if (offerFailure.isPresent()) {
                out.onError(offerFailure.get().asException());
                return;
            }
            if (isFull) {
                out.onError(Status.INVALID_ARGUMENT.withDescription("no memory").asException());
                return;
            }
            Proposal.Builder value = request.getProposal().toBuilder();
            if (value.hasJob()) {
                value.getJobBuilder().addAllOrder(federation.sites.keySet());
            }
            Validity verdict = new Evidence(federation.verifier)
                    .check(value.build(), each -> Optional.ofNullable(federation.register.get(each)));
            if (!(verdict instanceof Validity.Valid)) {
                out.onError(Status.INVALID_ARGUMENT
                        .withDescription(verdict.toString())
                        .asException());
                return;
            }
            if (value.hasJob()
                    && new Stripes(Requests.submitOf(value.getJob()).getSpecification()).tasks() > mostTasks) {
                out.onError(Status.INVALID_ARGUMENT
                        .withDescription("too many tasks")
                        .asException());
                return;
            }
            if (value.hasTimely() && isLate(Requests.momentsOf(value.getTimely()))) {
                value.setLate(value.getTimely());
            }
            federation.register.computeIfAbsent(value.getName(), unused -> {
                federation.sites.values().forEach(FakeSite::noteBinding);
                return value.build();
            });
            lookup(LookupRequest.newBuilder().setName(value.getName()).build(), out);
        }

        @Override
        public void lookup(LookupRequest request, StreamObserver<LookupReply> out) {
            if (request.getWaitMillis() > 0) {
                waitingLookups.incrementAndGet();
            }
            LookupReply.Builder reply =
                    LookupReply.newBuilder().setDoubt(doubt).setUnsaved(unsaved).setSavedByQuorum(savedByQuorum);
            lookup.apply(request.getName()).ifPresent(reply::setDecision);
            stream(List.of(reply.build()), out);
        }

        @Override
        public void list(ListRequest request, StreamObserver<Decision> out) {
            list.accept(
                    federation.register.keySet().stream()
                            .filter(each -> each.startsWith(request.getNamePrefix()))
                            .flatMap(each -> honestLookup(each).stream())
                            .toList(),
                    out);
        }

        @Override
        public void dates(DatesRequest request, StreamObserver<DatesReply> out) {
            DatesReply.Builder reply = DatesReply.newBuilder().setNowEpochMillis(now.toEpochMilli());
            request.getNamesList()
                    .forEach(each -> reply.addEpochMillis(
                            federation.register.containsKey(each) ? DECIDED_AT.toEpochMilli() : 0));
            stream(List.of(reply.build()), out);
        }

        @Override
        public void describeJob(DescribeJobRequest request, StreamObserver<JobView> out) {
            viewFailure.ifPresentOrElse(status -> out.onError(status.asException()), () -> stream(List.of(view), out));
        }

        @Override
        public void describeSite(Nothing request, StreamObserver<SiteView> out) {
            if (isSlowAndNeeded) {
                var unused = nextBinding.thenRun(() -> describe(out));
            } else {
                describe(out);
            }
        }

        private void describe(StreamObserver<SiteView> out) {
            stream(
                    List.of(SiteView.newBuilder()
                            .setCaughtUp(true)
                            .setJavaVersion(javaVersion)
                            .setKept(kept)
                            .setLevel(LevelView.newBuilder().setInForce(levelInForce))
                            .setCallerRole(role.toString())
                            .setMoment(SiteMoment.newBuilder().setMillis(moments.incrementAndGet()))
                            .build()),
                    out);
        }
    }

    private final class Transfers extends FileServiceGrpc.FileServiceImplBase {
        @Override
        public void missingBlobs(BlobDigests request, StreamObserver<BlobDigests> out) {
            blobQuestions.incrementAndGet();
            List<ByteString> missing = request.getDigestsList().stream()
                    .filter(each -> !blobs.containsKey(each))
                    .toList();
            stream(List.of(BlobDigests.newBuilder().addAllDigests(missing).build()), out);
        }

        @Override
        public void missingFiles(MissingFilesRequest request, StreamObserver<MissingFilesReply> out) {
            ByteString blob = blobs.get(request.getManifestDigest());
            if (!request.getAdoptedIn().isEmpty()) {
                stream(List.of(MissingFilesReply.getDefaultInstance()), out);
                return;
            }
            if (blob == null) {
                out.onError(Status.NOT_FOUND.withDescription("no manifest").asException());
                return;
            }
            List<ManifestFile> wanted = Unpadded.parse(blob, Manifest.getDefaultInstance())
                    .orElseThrow()
                    .getFilesList();
            List<String> held = roots
                    .getOrDefault(RequestRules.uploadRoot(request.getManifestDigest()), Manifest.getDefaultInstance())
                    .getFilesList()
                    .stream()
                    .map(ManifestFile::getPath)
                    .toList();
            BitSet missing = new BitSet();
            IntStream.range(0, wanted.size())
                    .filter(index -> !held.contains(wanted.get(index).getPath()))
                    .forEach(missing::set);
            stream(
                    List.of(MissingFilesReply.newBuilder()
                            .setFiles(ByteString.copyFrom(missing.toByteArray()))
                            .build()),
                    out);
        }

        @Override
        public StreamObserver<UploadPiece> upload(StreamObserver<Nothing> out) {
            boolean refused = uploads.incrementAndGet() == refusedUpload;
            if (refused) {
                out.onError(Status.UNAVAILABLE.asException());
            }
            return new StreamObserver<>() {
                @Override
                public void onNext(UploadPiece piece) {
                    if (refused) {
                        return;
                    }
                    if (piece.hasBlob()) {
                        blobs.put(piece.getBlob(), piece.getData());
                    } else if (piece.hasDatasetFile()) {
                        ByteString digest = piece.getDatasetFile().getManifestDigest();
                        ManifestFile file = Unpadded.parse(blobs.get(digest), Manifest.getDefaultInstance())
                                .orElseThrow()
                                .getFiles(piece.getDatasetFile().getFile());
                        String root = RequestRules.uploadRoot(digest);
                        roots.merge(root, Manifests.of(List.of(file)), (earlier, unused) -> {
                            List<ManifestFile> files = new ArrayList<>(earlier.getFilesList());
                            files.removeIf(old -> old.getPath().equals(file.getPath()));
                            files.add(file);
                            return Manifests.of(files);
                        });
                        received.add(file.getPath());
                        contents.put(file.getDigest(), piece.getData());
                    }
                }

                @Override
                public void onError(Throwable cancelled) {}

                @Override
                public void onCompleted() {
                    if (!refused) {
                        stream(List.of(Nothing.getDefaultInstance()), out);
                    }
                }
            };
        }

        @Override
        public void survey(SurveyRequest request, StreamObserver<SurveyReply> out) {
            var unused = hashed.thenRun(() -> answer(request, out));
        }

        @Override
        public void sampleFiles(SurveyRequest request, StreamObserver<FileSample> out) {
            if (!isListing) {
                out.onNext(FileSample.getDefaultInstance());
                out.onCompleted();
            }
        }

        @Override
        public void prepare(PrepareFiles request, StreamObserver<SurveyReply> out) {
            if (request.getLetGoOn()) {
                letGoOn.add(request.getRoot());
                out.onNext(SurveyReply.getDefaultInstance());
                out.onCompleted();
            } else {
                survey(SurveyRequest.newBuilder().setRoot(request.getRoot()).build(), out);
            }
        }

        @Override
        public void checksum(ChecksumFiles request, StreamObserver<Checksummed> out) {
            request.getFilesList().stream()
                    .filter(file -> file.getRoot().equals(request.getRoot()) && !intact.contains(file.getPath()))
                    .findFirst()
                    .ifPresentOrElse(
                            file -> out.onError(Status.NOT_FOUND
                                    .withDescription("other bytes in " + file.getPath())
                                    .asException()),
                            () -> stream(List.of(Checksummed.getDefaultInstance()), out));
        }

        private void answer(SurveyRequest request, StreamObserver<SurveyReply> out) {
            Manifest manifest = roots.get(request.getRoot());
            if (manifest == null || surveyFailure.isPresent()) {
                out.onError(surveyFailure
                        .orElse(Status.NOT_FOUND.withDescription("no such folder"))
                        .asException());
                return;
            }
            ByteString listing = Digests.sha256(manifest.toByteString());
            if (listing.equals(request.getKnownListingDigest())) {
                stream(
                        List.of(survey.apply(
                                SurveyReply.newBuilder().setUnchanged(true).build())),
                        out);
                return;
            }
            hashings.incrementAndGet();
            blobs.put(listing, manifest.toByteString());
            HoldingStatement statement = HoldingStatement.newBuilder()
                    .setRoot(request.getRoot())
                    .setManifestDigest(Digests.sha256(manifest.toByteString()))
                    .build();
            SurveyReply reply = SurveyReply.newBuilder()
                    .setStatement(federation.signer(name).sign(statement))
                    .setListingDigest(listing)
                    .setFiles(manifest.getFilesCount())
                    .setTotalBytes(manifest.getFilesList().stream()
                            .mapToLong(ManifestFile::getLengthBytes)
                            .sum())
                    .build();
            stream(List.of(survey.apply(reply)), out);
        }

        private ByteString contentOf(BoundFile part) {
            String root = Requests.datasetOf(federation
                            .register
                            .get("dataset/" + part.getDataset())
                            .getDataset())
                    .getRoot();
            return roots.containsKey(root)
                    ? contents.get(roots.get(root).getFiles(part.getFile()).getDigest())
                    : null;
        }

        @Override
        public void describeFolder(FolderOfJob request, StreamObserver<FolderView> out) {
            String id = request.getJobId();
            FolderView.Builder reply = FolderView.newBuilder();
            lookup.apply(Names.OUTPUT_REMOVAL + id)
                    .ifPresentOrElse(
                            reply::setRemoval,
                            () -> reply.setOutcome(
                                            honestLookup(Names.OUTCOME + id).orElseThrow())
                                    .setOutline(Outlines.of(federation.specificationOf(id))));
            try {
                stream(List.of(folderView.apply(reply).build()), out);
            } catch (StatusRuntimeException failure) {
                out.onError(failure);
            }
        }

        private ByteString contentOf(DownloadRequest request) {
            if (request.hasFolderProof()) {
                FolderOfJob wanted = request.getFolderProof();
                return federation
                        .archives
                        .get(wanted.getJobId())
                        .prove(wanted.getFolder())
                        .toByteString();
            }
            if (request.hasFolderFile()) {
                return parts.get(request.getFolderFile().getJobId()
                        + request.getFolderFile().getFolder());
            }
            return request.hasBoundFile()
                    ? contentOf(request.getBoundFile())
                    : request.hasBlob()
                            ? blobs.get(request.getBlob())
                            : parts.get(request.getPart().getJobId()
                                    + request.getPart().getIndex());
        }

        @Override
        public void download(DownloadRequest request, StreamObserver<DownloadPiece> out) {
            ByteString bytes = contentOf(request);
            if (bytes == null) {
                out.onError(Status.NOT_FOUND.withDescription("not here").asException());
            } else {
                download.accept(bytes, out);
            }
        }
    }
}
