package io.quorate.coordinator.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.quorate.protocol.evidence.Limits;
import io.quorate.protocol.evidence.RequestRules;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.model.Signer;
import io.quorate.protocol.wire.ChecksumFiles;
import io.quorate.protocol.wire.HoldingStatement;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.store.StorePaths;
import io.quorate.transport.wire.SurveyReply;
import io.quorate.transport.wire.SurveyRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Signs that this site holds a derived dataset, whose files lie under several roots. Each root gets a survey,
 * which must find the manifest's files there. The dataset's own root is read whole, as after a {@code put}. Under its
 * base's roots the request says whether unchanged files are read again. Of a delivered file that has grown, the bound
 * bytes count, and an inherited file with repairs is read through them, as for jobs. Thread-safe.
 */
final class DerivedSurveys {
    private static final int MAX_NAMED_FILES = 10;

    private final StoreWorker worker;
    private final Signer signer;
    private final DatasetHashing surveys;
    private final FileChecksums checksums;

    DerivedSurveys(StoreWorker worker, Signer signer, DatasetHashing surveys, FileChecksums checksums) {
        this.worker = worker;
        this.signer = signer;
        this.surveys = surveys;
        this.checksums = checksums;
    }

    CompletableFuture<SurveyReply> answer(SurveyRequest request) throws IOException {
        String ownRoot = request.getRoot();
        ByteString digest = ByteString.fromHex(ownRoot.substring(ownRoot.indexOf('/') + 1));
        checkArgument(ownRoot.equals(StorePaths.uploadRoot(digest)), "a derived dataset's root is that of an upload");
        worker.uploads().touch(StorePaths.blob(digest));
        List<String> roots = surveys.withRoomFor(ownRoot, maxBytes -> {
            Manifest manifest = worker.manifests().read(digest, maxBytes);
            checkArgument(
                    RequestRules.fitBaseRoots(Manifests.baseRoots(manifest)), "the manifest names too many roots");
            Set<ByteString> repaired = worker.store().inputs().repairedFiles(manifest);
            return NeededFiles.byRoot(manifest, ownRoot).entrySet().stream()
                    .filter(files -> files.getKey().equals(ownRoot)
                            || !files.getValue().stream().allMatch(file -> repaired.contains(file.getDigest())))
                    .map(Map.Entry::getKey)
                    .toList();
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
                            : inherited(root, digest, request));
        }
        return CompletableFuture.allOf(replies.values().toArray(CompletableFuture<?>[]::new))
                .thenApply(unused -> {
                    try {
                        return worker.manifests().withRoom(maxBytes -> compare(request, digest, replies, maxBytes));
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                })
                .thenCompose(compared -> sign(compared, request.getPriority()));
    }

    /** A store with checksums of its own refuses to read a damaged file. A refill must hear that it is the base's. */
    private CompletableFuture<SurveyReply> inherited(String root, ByteString digest, SurveyRequest request)
            throws IOException {
        return surveys.inherited(root, digest, request.getPriority()).exceptionallyCompose(failure -> {
            Status status = Status.fromThrowable(failure);
            return CompletableFuture.failedFuture(
                    status.getCode() == Status.Code.DATA_LOSS && !request.getOnlyNewFiles()
                            ? Statuses.notFound(status.getDescription())
                            : failure);
        });
    }

    /** What the site may sign, once it has read the bound bytes of the files for which the surveys cannot vouch. */
    private record Compared(HoldingStatement statement, SurveyReply.Builder reply, List<ChecksumFiles> unread) {}

    private CompletableFuture<SurveyReply> sign(Compared compared, int priority) {
        CompletableFuture<?> read = CompletableFuture.completedFuture(true);
        for (ChecksumFiles batch : compared.unread()) {
            read = read.thenCompose(unused ->
                    checksums.answer(batch.toBuilder().setPriority(priority).build()));
        }
        return read.thenApply(unused ->
                compared.reply().setStatement(signer.sign(compared.statement())).build());
    }

    private Compared compare(
            SurveyRequest request,
            ByteString digest,
            Map<String, CompletableFuture<SurveyReply>> replies,
            long maxBytes)
            throws IOException {
        Manifest manifest = worker.manifests().read(digest, maxBytes);
        String ownRoot = request.getRoot();
        long readBytes = 0;
        List<ChecksumFiles> unread = new ArrayList<>();
        Set<ByteString> repaired = worker.store().inputs().repairedFiles(manifest);
        for (var files : NeededFiles.byRoot(manifest, ownRoot).entrySet()) {
            Optional<SurveyReply> reply =
                    Optional.ofNullable(replies.get(files.getKey())).map(CompletableFuture::join);
            Map<String, ManifestFile> held = reply.isPresent() ? filesFound(reply.get(), maxBytes) : Map.of();
            boolean isInherited = !files.getKey().equals(ownRoot);
            boolean isDelivered = !RequestRules.isUploadRoot(files.getKey());
            Map<Boolean, List<ManifestFile>> mayReadAsBound = files.getValue().stream()
                    .filter(file -> !file.toBuilder().clearRoot().build().equals(held.get(file.getPath())))
                    .collect(Collectors.partitioningBy(file -> (isInherited && repaired.contains(file.getDigest()))
                            || (isDelivered
                                    && held.getOrDefault(file.getPath(), file).getLengthBytes()
                                            > file.getLengthBytes())));
            // A base's survey goes by stamps, which rot does not change.
            boolean readsAll = !request.getOnlyNewFiles() && isInherited;
            for (List<ManifestFile> batch : Lists.partition(
                    readsAll ? files.getValue() : mayReadAsBound.get(true), Limits.MAX_CHECKSUMMED_FILES)) {
                unread.add(ChecksumFiles.newBuilder()
                        .setRoot(files.getKey())
                        .addAllFiles(batch)
                        .build());
            }
            List<String> wrong = mayReadAsBound.get(false).stream()
                    .map(ManifestFile::getPath)
                    .limit(MAX_NAMED_FILES)
                    .toList();
            if (!wrong.isEmpty()) {
                String words = "its copy is missing or changed in " + String.join(", ", wrong);
                throw files.getKey().equals(ownRoot)
                        ? Status.DATA_LOSS.withDescription(words).asRuntimeException()
                        : Statuses.notFound(words + ", under " + files.getKey()
                                + (isDelivered
                                        ? "; refill the base first, by delivering those files there as they were"
                                        : "; refill the base first"));
            }
            readBytes += reply.map(SurveyReply::getReadBytes).orElse(0L);
        }
        HoldingStatement statement = HoldingStatement.newBuilder()
                .setRoot(ownRoot)
                .setManifestDigest(digest)
                .addAllBaseRoots(Manifests.baseRoots(manifest))
                .build();
        SurveyReply.Builder reply = SurveyReply.newBuilder()
                .setFiles(manifest.getFilesCount())
                .setTotalBytes(manifest.getFilesList().stream()
                        .mapToLong(ManifestFile::getLengthBytes)
                        .sum())
                .setReadBytes(readBytes);
        return new Compared(statement, reply, unread);
    }

    private Map<String, ManifestFile> filesFound(SurveyReply reply, long maxBytes) throws IOException {
        ByteString found =
                HoldingStatement.parseFrom(reply.getStatement().getPayload()).getManifestDigest();
        return Maps.uniqueIndex(worker.manifests().read(found, maxBytes).getFilesList(), ManifestFile::getPath);
    }
}
