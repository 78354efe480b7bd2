package io.quorate.coordinator.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.quorate.protocol.evidence.RequestRules;
import io.quorate.protocol.model.Hasher;
import io.quorate.protocol.model.Signer;
import io.quorate.protocol.wire.HoldingStatement;
import io.quorate.protocol.wire.SurveyFiles;
import io.quorate.protocol.wire.Surveyed;
import io.quorate.store.HashMemory;
import io.quorate.store.StorePaths;
import io.quorate.store.StoredFile;
import io.quorate.transport.wire.SurveyReply;
import io.quorate.transport.wire.SurveyRequest;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Has the engine hash a folder for a client, and signs that this site holds what was found. Thread-safe. */
final class Surveys {
    private final StoreWorker worker;
    private final Signer signer;
    private final SiteFiles.Host host;
    private final Executor syncing;
    private final Map<SurveyFiles, Survey> surveys = new HashMap<>();

    /** A listing is kept as digests only, since it can be large and a survey can take hours. */
    private record Listing(ByteString digest, ByteString digestWithAges) {}

    private record Survey(long version, ByteString listing, CompletableFuture<Surveyed> answer) {}

    Surveys(StoreWorker worker, Signer signer, SiteFiles.Host host, Executor syncing) {
        this.worker = worker;
        this.signer = signer;
        this.host = host;
        this.syncing = syncing;
    }

    CompletableFuture<SurveyReply> answer(SurveyRequest request) throws IOException {
        String root = checkRoot(request.getRoot());
        Listing listing = worker.manifests().withRoom(maxBytes -> list(root, maxBytes));
        ByteString listingDigest = listing.digestWithAges();
        if (listingDigest.equals(request.getKnownListingDigest())) {
            return CompletableFuture.completedFuture(
                    SurveyReply.newBuilder().setUnchanged(true).build());
        }
        SurveyFiles files = SurveyFiles.newBuilder()
                .setRoot(root)
                .setOnlyNewFiles(request.getOnlyNewFiles())
                .build();
        return surveyOf(files, listing.digest()).thenApply(surveyed -> replyTo(surveyed, listingDigest));
    }

    static String checkRoot(String root) {
        checkArgument(
                RequestRules.isSaneRoot(root),
                "'%s' is not a path inside the store; give one relative to it, such as incoming/night-1",
                root);
        return StorePaths.checkRoot(root);
    }

    List<StoredFile> filesUnder(String root, long maxBytes) throws IOException {
        List<StoredFile> files = worker.store().inputs().listDelivered(root, maxBytes);
        if (files.isEmpty()) {
            throw Statuses.notFound("this site's store has no files under " + root);
        }
        return files;
    }

    /** A file that was just written may change again and keep its stamp, so the digest changes once more as it ages. */
    private Listing list(String root, long maxBytes) throws IOException {
        long listedMillis = System.currentTimeMillis();
        List<StoredFile> files = filesUnder(root, maxBytes);
        Hasher plain = new Hasher("quorate listing");
        Hasher withAges = new Hasher("quorate listing");
        for (StoredFile file : files) {
            plain.add(file.toString());
            withAges.add(file + " " + HashMemory.isSettled(file, listedMillis));
        }
        return new Listing(plain.finish(), withAges.finish());
    }

    /**
     * A call shares the survey that is running only if the folder still lists as it did when that one began. Otherwise
     * an {@code adopt} at the close could be answered by a survey that never saw the last files.
     */
    private CompletableFuture<Surveyed> surveyOf(SurveyFiles request, ByteString listing) {
        String root = request.getRoot();
        worker.uploads().touch(StorePaths.hashed(root));
        worker.uploads().enter(root);
        Survey survey;
        synchronized (surveys) {
            long version = worker.uploads().version(root);
            Survey last = surveys.get(request);
            if (last != null
                    && !last.answer().isDone()
                    && last.version() == version
                    && last.listing().equals(listing)) {
                survey = last;
            } else {
                CompletableFuture<?> before = last == null
                        ? CompletableFuture.completedFuture(root)
                        : last.answer().handle((surveyed, failure) -> root);
                survey =
                        new Survey(version, listing, before.thenComposeAsync(ignored -> host.survey(request), syncing));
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

    SurveyReply replyTo(Surveyed surveyed, ByteString listingDigest) {
        if (!surveyed.getError().isEmpty()) {
            throw Status.DATA_LOSS
                    .withDescription("could not hash " + surveyed.getRoot() + ": " + surveyed.getError())
                    .asRuntimeException();
        }
        worker.uploads().touch(StorePaths.blob(surveyed.getManifestDigest()));
        return SurveyReply.newBuilder()
                .setStatement(signer.sign(HoldingStatement.newBuilder()
                        .setRoot(surveyed.getRoot())
                        .setManifestDigest(surveyed.getManifestDigest())
                        .build()))
                .setListingDigest(listingDigest)
                .setFiles(surveyed.getFiles())
                .setTotalBytes(surveyed.getTotalBytes())
                .setReadBytes(surveyed.getTotalBytes() - surveyed.getRememberedBytes())
                .build();
    }
}
