package io.quorate.coordinator.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.quorate.protocol.evidence.RequestRules;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.model.Signer;
import io.quorate.protocol.wire.HoldingStatement;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.store.StorePaths;
import io.quorate.transport.wire.SurveyReply;
import io.quorate.transport.wire.SurveyRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Signs that this site holds a derived dataset, whose files lie under several roots. Each root gets a survey,
 * which must find the manifest's files there. The dataset's own root is read whole, as after a {@code put}. Under its
 * base's roots only what has changed since it was last hashed is read, as in an {@code adopt}. Thread-safe.
 */
final class DerivedSurveys {
    private static final int MAX_NAMED_FILES = 10;

    private final StoreWorker worker;
    private final Signer signer;
    private final DatasetHashing surveys;

    DerivedSurveys(StoreWorker worker, Signer signer, DatasetHashing surveys) {
        this.worker = worker;
        this.signer = signer;
        this.surveys = surveys;
    }

    CompletableFuture<SurveyReply> answer(SurveyRequest request) throws IOException {
        String ownRoot = request.getRoot();
        ByteString digest = ByteString.fromHex(ownRoot.substring(ownRoot.indexOf('/') + 1));
        checkArgument(ownRoot.equals(StorePaths.uploadRoot(digest)), "a derived dataset's root is that of an upload");
        worker.uploads().touch(StorePaths.blob(digest));
        List<String> roots = worker.manifests().withRoom(maxBytes -> {
            Manifest manifest = worker.manifests().read(digest, maxBytes);
            checkArgument(
                    RequestRules.fitBaseRoots(Manifests.baseRoots(manifest)), "the manifest names too many roots");
            return List.copyOf(NeededFiles.byRoot(manifest, ownRoot).keySet());
        });
        SortedMap<String, CompletableFuture<SurveyReply>> replies = new TreeMap<>();
        for (String root : roots) {
            replies.put(
                    root,
                    root.equals(ownRoot)
                            ? surveys.answer(SurveyRequest.newBuilder()
                                    .setRoot(root)
                                    .setPriority(request.getPriority())
                                    .build())
                            : surveys.inherited(root, digest, request.getPriority()));
        }
        return CompletableFuture.allOf(replies.values().toArray(CompletableFuture<?>[]::new))
                .thenApply(unused -> {
                    try {
                        return worker.manifests().withRoom(maxBytes -> sign(ownRoot, digest, replies, maxBytes));
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                });
    }

    private SurveyReply sign(
            String ownRoot, ByteString digest, Map<String, CompletableFuture<SurveyReply>> replies, long maxBytes)
            throws IOException {
        Manifest manifest = worker.manifests().read(digest, maxBytes);
        long readBytes = 0;
        for (var files : NeededFiles.byRoot(manifest, ownRoot).entrySet()) {
            SurveyReply reply = replies.get(files.getKey()).join();
            ByteString found = HoldingStatement.parseFrom(reply.getStatement().getPayload())
                    .getManifestDigest();
            Set<ManifestFile> held =
                    new HashSet<>(worker.manifests().read(found, maxBytes).getFilesList());
            List<String> wrong = files.getValue().stream()
                    .filter(file -> !held.contains(file.toBuilder().clearRoot().build()))
                    .map(ManifestFile::getPath)
                    .limit(MAX_NAMED_FILES)
                    .toList();
            if (!wrong.isEmpty()) {
                String words = "its copy is missing or changed in " + String.join(", ", wrong);
                throw files.getKey().equals(ownRoot)
                        ? Status.DATA_LOSS.withDescription(words).asRuntimeException()
                        : Statuses.notFound(words + ", under " + files.getKey() + "; refill the base first");
            }
            readBytes += reply.getReadBytes();
        }
        return SurveyReply.newBuilder()
                .setStatement(signer.sign(HoldingStatement.newBuilder()
                        .setRoot(ownRoot)
                        .setManifestDigest(digest)
                        .addAllBaseRoots(Manifests.baseRoots(manifest))
                        .build()))
                .setFiles(manifest.getFilesCount())
                .setTotalBytes(manifest.getFilesList().stream()
                        .mapToLong(ManifestFile::getLengthBytes)
                        .sum())
                .setReadBytes(readBytes)
                .build();
    }
}
