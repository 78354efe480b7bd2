package io.quorate.coordinator.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.quorate.protocol.evidence.RequestRules;
import io.quorate.protocol.model.Hasher;
import io.quorate.protocol.model.Nights;
import io.quorate.protocol.model.Signer;
import io.quorate.protocol.wire.HoldingStatement;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.SurveyFiles;
import io.quorate.protocol.wire.Surveyed;
import io.quorate.store.HashMemory;
import io.quorate.store.StorePaths;
import io.quorate.store.StoredFile;
import io.quorate.transport.wire.SurveyReply;
import io.quorate.transport.wire.SurveyRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;

/** Has the engine hash a folder for a client, and signs that this site holds what was found. Thread-safe. */
final class DatasetHashing {
    private final StoreWorker worker;
    private final Signer signer;
    private final SiteFiles.Host host;
    private final Executor syncing;
    private final SyncingDataNodes dataNodes;
    private final RunningPreparations preparations;
    private final Map<SurveyFiles, Survey> surveys = new HashMap<>();

    /** The roots that the engine has just had room for, so that it need not wait until they are counted again. */
    private final Cache<String, Boolean> justPrepared = CacheBuilder.newBuilder()
            .maximumSize(Preparations.MAX_COMMANDS)
            .expireAfterWrite(Duration.ofMinutes(1))
            .build();

    /** A listing is kept as digests only, since it can be large and a survey can take hours. */
    private record Listing(ByteString digest, ByteString digestWithAges) {}

    /** Its turn comes when the survey before it has ended. Until then the engine has not heard of it. */
    private record Survey(CompletableFuture<?> turn, CompletableFuture<Surveyed> answer) {}

    DatasetHashing(StoreWorker worker, Signer signer, SiteFiles.Host host, Executor syncing) {
        this.worker = worker;
        this.signer = signer;
        this.host = host;
        this.preparations = new RunningPreparations(host::stop);
        this.syncing = syncing;
        this.dataNodes = new SyncingDataNodes(worker.store());
    }

    CompletableFuture<SurveyReply> answer(SurveyRequest request) throws IOException {
        String root = checkRoot(request.getRoot());
        SurveyFiles files = SurveyFiles.newBuilder()
                .setRoot(root)
                .setOnlyNewFiles(request.getOnlyNewFiles())
                .setPriority(request.getPriority())
                .build();
        // All machines wait for both listings, this one and the engine's.
        Optional<CompletableFuture<Surveyed>> early = Optional.empty();
        if (request.getKnownListingDigest().isEmpty() && justPrepared.asMap().remove(root) != null) {
            early = Optional.of(durableSurveyOf(files));
        }
        Listing listing = withRoomFor(root, maxBytes -> list(root, maxBytes));
        ByteString listingDigest = listing.digestWithAges();
        if (listingDigest.equals(request.getKnownListingDigest())) {
            return CompletableFuture.completedFuture(
                    SurveyReply.newBuilder().setUnchanged(true).build());
        }
        // It may be a refill, which no decision follows.
        worker.store().canary().renew();
        return (early.isPresent() ? early.get() : durableSurveyOf(files)).thenApply(surveyed -> {
            if (request.getAsListed()
                    && surveyed.getError().isEmpty()
                    && !surveyed.getListingDigest().equals(listing.digest())) {
                throw Statuses.invalid("the files under " + root
                        + " changed before they were hashed; once the delivery is complete, repeat this");
            }
            return replyTo(surveyed, listingDigest);
        });
    }

    /** Of a base's root, only the derived dataset's files, and of those only what has changed since it was last hashed. */
    CompletableFuture<SurveyReply> inherited(String root, ByteString derivedManifest, int priority) throws IOException {
        checkRoot(root);
        if (!worker.manifests()
                .withRoom(maxBytes -> worker.store()
                        .inputs()
                        .hasInherited(root, worker.manifests().read(derivedManifest, maxBytes), maxBytes))) {
            throw Statuses.notFound(
                    "this site's store has no files under " + root + " that the dataset names; refill the base first");
        }
        return durableSurveyOf(SurveyFiles.newBuilder()
                        .setRoot(root)
                        .setDerivedManifest(derivedManifest)
                        .setOnlyNewFiles(true)
                        .setPriority(priority)
                        .build())
                .thenApply(surveyed -> {
                    if (surveyed.getOpenPathsCount() > 0) {
                        throw notClosed(root, surveyed.getOpenPaths(0));
                    }
                    return replyTo(surveyed, ByteString.EMPTY);
                });
    }

    <T> T withRoomFor(String root, ManifestCache.Work<T> work) throws IOException {
        return worker.manifests()
                .withRoomToAccept(() -> host.hasDatasetUnder(root).join(), work);
    }

    static String checkRoot(String root) {
        checkArgument(
                RequestRules.isSaneRoot(root),
                "'%s' is not a path inside the store; give one relative to it, such as incoming/night-1",
                root);
        return StorePaths.checkRoot(root);
    }

    RunningPreparations preparations() {
        return preparations;
    }

    void notePrepared(String root) {
        justPrepared.put(root, true);
    }

    List<StoredFile> filesUnder(String root, long maxBytes) throws IOException {
        return requireAny(root, worker.store().inputs().listDelivered(root, maxBytes));
    }

    /** Enough to count and sample the files. Among many, the few that are still open do not matter for that. */
    List<StoredFile> lengthsUnder(String root, long maxBytes) throws IOException {
        return ManifestCache.isForMany(maxBytes)
                ? requireAny(root, worker.store().inputs().listLengths(root, maxBytes))
                : filesUnder(root, maxBytes);
    }

    private static List<StoredFile> requireAny(String root, List<StoredFile> files) {
        if (files.isEmpty()) {
            throw Statuses.notFound("this site's store has no files under " + root);
        }
        return files;
    }

    /** A file that was just written may change again and keep its stamp, so the digest changes once more as it ages. */
    private Listing list(String root, long maxBytes) throws IOException {
        long listedMillis = System.currentTimeMillis();
        List<StoredFile> files = filesUnder(root, maxBytes);
        Hasher withAges = new Hasher("quorate listing");
        for (StoredFile file : files) {
            withAges.add(file + " " + HashMemory.isSettled(file, listedMillis));
        }
        return new Listing(StoredFile.digestOf(files), withAges.finish());
    }

    /** Completes once the files would outlast a power cut. */
    private CompletableFuture<Surveyed> durableSurveyOf(SurveyFiles request) {
        return ifDurable(request.getRoot(), surveyOf(request));
    }

    /**
     * For work whose answer vouches for files under the root. It fails if a power cut could take them even once they are closed.
     * The DataNodes are asked beside the work, so their answers are usually there in time.
     */
    <T> CompletableFuture<T> ifDurable(String root, CompletableFuture<T> work) {
        if (!mayBeUnsynced(root)) {
            return work;
        }
        var unused = dataNodes.confirm();
        return work.thenCompose(answer -> dataNodes.confirm().thenApply(confirmed -> answer));
    }

    /** A cold DataNode needs a second of its machine's processor to answer, which is better spent before the scan. */
    void expectWorkUnder(String root) {
        if (mayBeUnsynced(root)) {
            var unused = dataNodes.confirm();
        }
    }

    /** Refuses to vouch for these files of the root while a writer has one open. */
    void requireClosed(String root, List<ManifestFile> files) throws IOException {
        if (files.isEmpty() || !mayBeUnsynced(root)) {
            return;
        }
        Set<String> paths = files.stream().map(ManifestFile::getPath).collect(Collectors.toSet());
        List<StoredFile> listing = worker.manifests()
                .withRoom(maxBytes -> worker.store()
                        .inputs()
                        .listBound(root, files, maxBytes, worker.manifests().hasMoreRoomThan(maxBytes)));
        for (StoredFile file : listing) {
            if (file.isAtRisk() && paths.contains(file.path())) {
                throw notClosed(root, file.path());
            }
        }
    }

    private static RuntimeException notClosed(String root, String path) {
        return Statuses.invalid("the writer of " + root + "/" + path
                + " has not closed it, so a power cut could take it; once it is closed, repeat this");
    }

    /** The site syncs an upload or a sealed file as it writes it, and a local file as it hashes it. */
    private boolean mayBeUnsynced(String root) {
        return worker.store().hasDataNodes() && !RequestRules.isUploadRoot(root) && !Nights.isRoot(root);
    }

    /**
     * A call shares only a survey that has not begun. One that has may have listed or read what is no longer there, and
     * no later listing can show that. So a root has at most one survey of each kind running, and one waiting.
     */
    private CompletableFuture<Surveyed> surveyOf(SurveyFiles request) {
        String root = request.getRoot();
        worker.uploads().touch(StorePaths.hashed(root));
        worker.uploads().enter(root);
        Survey survey;
        synchronized (surveys) {
            Survey last = surveys.get(request);
            if (last != null && !last.turn().isDone()) {
                survey = last;
            } else {
                CompletableFuture<?> turn = last == null
                        ? CompletableFuture.completedFuture(root)
                        : last.answer().handle((surveyed, failure) -> root);
                survey = new Survey(
                        turn,
                        turn.thenComposeAsync(ignored -> preparations.stopUnattended(root), syncing)
                                .thenComposeAsync(stopped -> host.survey(request), syncing));
                surveys.put(request, survey);
            }
        }
        return survey.answer()
                .whenCompleteAsync(
                        (surveyed, failure) -> {
                            synchronized (surveys) {
                                surveys.remove(request, survey);
                            }
                            worker.uploads().leave(root);
                        },
                        syncing);
    }

    /** It is signed only if the files were closed when they were listed for hashing. */
    SurveyReply replyTo(Surveyed surveyed, ByteString listingDigest) {
        if (!surveyed.getError().isEmpty()) {
            throw Status.DATA_LOSS
                    .withDescription("could not hash " + surveyed.getRoot() + ": " + surveyed.getError())
                    .asRuntimeException();
        }
        worker.uploads().touch(StorePaths.blob(surveyed.getManifestDigest()));
        SurveyReply.Builder reply = SurveyReply.newBuilder();
        if (surveyed.getOpenPathsCount() > 0) {
            reply.addAllOpenPaths(surveyed.getOpenPathsList()).setUnsignedManifestDigest(surveyed.getManifestDigest());
        } else {
            reply.setStatement(signer.sign(HoldingStatement.newBuilder()
                    .setRoot(surveyed.getRoot())
                    .setManifestDigest(surveyed.getManifestDigest())
                    .build()));
        }
        return reply.setListingDigest(listingDigest)
                .setFiles(surveyed.getFiles())
                .setTotalBytes(surveyed.getTotalBytes())
                .setReadBytes(surveyed.getTotalBytes() - surveyed.getRememberedBytes())
                .build();
    }
}
