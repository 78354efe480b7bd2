package io.quorate.engine.task;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.ByteString;
import io.quorate.engine.model.HashingResult;
import io.quorate.engine.model.HashingStep;
import io.quorate.engine.model.HashingStep.Range;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.store.ChunkSums;
import io.quorate.store.ChunksRead;
import io.quorate.store.FileSums;
import io.quorate.store.Inputs;
import io.quorate.store.Stamp;
import io.quorate.store.Store;
import io.quorate.store.StoredFile;
import io.quorate.store.SumsSpool;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Performs the steps of hashing a dataset. */
public final class DatasetHasher {
    /** A small file is mostly waiting: for its sync, or for the round trips that open it. */
    private static final int FILES_AT_ONCE = 8;

    private final Store store;

    private final long machineHeapBytes;

    /** For an executor. */
    DatasetHasher(Store store) {
        this(store, Runtime.getRuntime().maxMemory());
    }

    public DatasetHasher(Store store, long machineHeapBytes) {
        this.store = store;
        this.machineHeapBytes = machineHeapBytes;
    }

    public HashingResult perform(HashingStep step) {
        try {
            if (step instanceof HashingStep.ListFiles list) {
                long epochMillis = System.currentTimeMillis();
                List<StoredFile> files = list.derivedManifest().isEmpty()
                        ? store.inputs().listDelivered(list.root())
                        : store.inputs()
                                .listInherited(
                                        list.root(),
                                        store.blobs().readManifest(list.derivedManifest()),
                                        Long.MAX_VALUE);
                Map<String, ManifestFile> known =
                        list.onlyNewFiles() ? store.inputs().recallAndSync(list.root(), files) : Map.of();
                files.stream().filter(file -> !known.containsKey(file.path())).forEach(this::requireRoomFor);
                return new HashingResult.Listed(files, epochMillis, known);
            }
            if (step instanceof HashingStep.Hash hash) {
                return hash(hash);
            }
            if (step instanceof HashingStep.Index index) {
                return HashingResult.Hashed.of(index(index).stream().toList());
            }
            if (step instanceof HashingStep.DeleteSpool delete) {
                store.inputs().spool().delete(delete.spool());
                return HashingResult.Hashed.of(List.of());
            }
            if (step instanceof HashingStep.Checksum checksum) {
                // A step is repeated after a pause, even if it had ended.
                Optional<ByteString> known =
                        checksum.mayBeRecalled() ? store.inputs().recallSha256(checksum.file()) : Optional.empty();
                ByteString sha256 =
                        known.isPresent() ? known.get() : store.inputs().sha256(checksum.root(), checksum.file());
                return new HashingResult.Checksums(Map.of(checksum.file(), sha256));
            }
            if (step instanceof HashingStep.RecallChecksums recall) {
                Map<ManifestFile, ByteString> known = new HashMap<>();
                for (ManifestFile file : recall.files()) {
                    store.inputs().recallSha256(file).ifPresent(sha256 -> known.put(file, sha256));
                }
                return new HashingResult.Checksums(known);
            }
            HashingStep.StoreManifest last = (HashingStep.StoreManifest) step;
            store.hashMemory().remember(last.root(), last.manifest(), last.stamps());
            return new HashingResult.ManifestStored(
                    store.blobs().put(last.manifest().toByteString()));
        } catch (IllegalArgumentException e) {
            return new HashingResult.Failed(String.valueOf(e.getMessage()));
        } catch (IOException | RuntimeException e) {
            return new HashingResult.Failed(e.toString());
        }
    }

    /** The sums of all of a file's chunks meet in one executor. */
    private void requireRoomFor(StoredFile file) {
        long mostBytes = FileSums.longestFileBytes(machineHeapBytes);
        checkArgument(
                file.lengthBytes() <= mostBytes,
                "%s has %s GiB, and this site's machines have memory to hash a file of %s GiB; deliver it as several files",
                file.path(),
                file.lengthBytes() >> 30,
                mostBytes >> 30);
    }

    private Optional<ManifestFile> index(HashingStep.Index step) throws IOException {
        Inputs inputs = store.inputs();
        Optional<ChunkSums> sums = inputs.spool().join(step.lengthBytes(), step.reads());
        if (sums.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(
                step.syncs()
                        ? inputs.index(step.path(), step.lengthBytes(), List.of(sums.get()))
                        : inputs.indexWithoutSync(step.path(), step.lengthBytes(), sums.get()));
    }

    private HashingResult hash(HashingStep.Hash step) throws IOException {
        Inputs inputs = store.inputs();
        List<ManifestFile> files = new ArrayList<>();
        Map<String, Stamp> stamps = new HashMap<>();
        for (Inputs.HashedWhole whole : hashWhole(
                step.root(), step.ranges().stream().filter(Range::isWholeFile).toList())) {
            files.add(whole.file());
            stamps.put(whole.file().getPath(), whole.stamp());
        }
        if (!files.isEmpty()) {
            inputs.syncHashed(step.root(), files);
        }
        Map<Range, ChunksRead> parts = new HashMap<>();
        List<ChunksRead> toSpool = new ArrayList<>();
        for (Range range : step.ranges()) {
            if (!range.isWholeFile()) {
                ChunksRead read = ChunksRead.of(
                        range.offsetBytes(),
                        inputs.hashWithStamp(
                                step.root(),
                                range.path(),
                                range.offsetBytes(),
                                range.lengthBytes(),
                                new VectorHashing()));
                parts.put(range, read);
                if (SumsSpool.isWorthSpooling(read, range.fileBytes())) {
                    toSpool.add(read);
                }
            }
        }
        inputs.spool().write(step.spool(), toSpool);
        return new HashingResult.Hashed(files, parts, stamps);
    }

    private List<Inputs.HashedWhole> hashWhole(String root, List<Range> files) throws IOException {
        ExecutorService threads = files.size() > FILES_AT_ONCE
                ? Executors.newFixedThreadPool(
                        FILES_AT_ONCE,
                        new ThreadFactoryBuilder()
                                .setNameFormat("hash-%d")
                                .setDaemon(true)
                                .build())
                : MoreExecutors.newDirectExecutorService();
        try {
            List<ListenableFuture<Inputs.HashedWhole>> hashed = files.stream()
                    .map(file -> Futures.submit(
                            () -> store.inputs().hashWhole(root, file.path(), file.fileBytes(), new VectorHashing()),
                            threads))
                    .toList();
            return Futures.allAsList(hashed).get();
        } catch (ExecutionException failed) {
            Throwables.throwIfInstanceOf(failed.getCause(), IOException.class);
            Throwables.throwIfUnchecked(failed.getCause());
            throw new IOException(failed.getCause());
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while hashing the files under " + root);
        } finally {
            threads.shutdownNow();
        }
    }
}
