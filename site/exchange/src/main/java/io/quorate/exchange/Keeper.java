package io.quorate.exchange;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes outputs outlast the process, finds them again, and voids them. Thread-safe. */
final class Keeper {
    private static final Logger LOG = LoggerFactory.getLogger(Keeper.class);

    /** A power cut loses no more than one such file. */
    private static final long FILE_BYTES = 1L << 30;

    /** A disk reads blocks of this size at nearly its full speed. */
    private static final long LARGE_BLOCK_BYTES = 256 * 1024;

    /** So many files of like size become one. After a hundred preparations, a byte has been written three times at most. */
    private static final int FILES_IN_A_MERGE = 8;

    private final Store store;
    private final ExecutorService thread = Executors.newSingleThreadExecutor(Monitors.daemons("keeper"));

    /** So many of {@link Store#voids} have reached the disks. */
    private volatile long durableVoids;

    Keeper(Store store) {
        this.store = store;
    }

    /** Deletes whatever else is in the folder. */
    void recover(Disk disk) throws IOException {
        Files.createDirectories(disk.folder);
        Set<Path> unknown = new HashSet<>(MoreFiles.listFiles(disk.folder));
        for (Path path : List.copyOf(unknown)) {
            Long number = Longs.tryParse(MoreFiles.getNameWithoutExtension(path));
            if (number != null && path.equals(Catalogue.pathOf(disk, number))) {
                try {
                    Catalogue catalogue = Catalogue.read(disk, number);
                    store.recover(catalogue.file(), catalogue.entries());
                    unknown.remove(path);
                    unknown.remove(catalogue.file().path());
                } catch (IOException e) {
                    LOG.warn("The outputs in {} are dropped, and will be made again: {}", path, e.toString());
                }
            }
        }
        for (Path path : unknown) {
            MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        if (!unknown.isEmpty()) {
            // A catalogue that came back could name what has been voided since, or a later file of its number.
            disk.syncFolder();
        }
    }

    CompletableFuture<Void> keep(Map<OutputId, ByteString> labels) {
        List<Output> outputs = store.label(labels);
        CompletableFuture<Void> done = new CompletableFuture<>();
        thread.execute(() -> {
            try {
                write(outputs);
                done.complete(null);
            } catch (IOException | RuntimeException | OutOfMemoryError e) {
                done.completeExceptionally(e);
                return;
            }
            mergeSmallFiles();
        });
        return done;
    }

    private void write(List<Output> outputs) throws IOException {
        for (List<Output> batch = store.awaitBatchOf(outputs, FILE_BYTES);
                !batch.isEmpty();
                batch = store.awaitBatchOf(outputs, FILE_BYTES)) {
            Disk disk = store.diskFor(store.nextFileNumber());
            if (!store.dropUnlessRoom(batch, disk)) {
                store.move(batch, disk);
                writeCatalogues();
            }
        }
        writeCatalogues();
    }

    /** Blocks if an output with a label has been deleted, and a disk does not say so yet. */
    void makeVoidsDurable() throws IOException {
        if (store.voids() > durableVoids) {
            try {
                writeCatalogues();
            } catch (IOException e) {
                if (store.voids() > durableVoids) {
                    throw e;
                }
            }
        }
    }

    /** A catalogue that cannot be written is removed, which needs no space. Its outputs then only do not last. */
    private synchronized void writeCatalogues() throws IOException {
        long voids = store.voids();
        IOException failure = null;
        boolean allVoid = true;
        for (Catalogue catalogue : store.takeRelabelled()) {
            OutputFile file = catalogue.file();
            boolean written = false;
            try {
                if (!catalogue.entries().isEmpty()) {
                    catalogue.write();
                    written = true;
                }
            } catch (IOException | OutOfMemoryError e) {
                failure = new IOException("cannot write a catalogue in " + file.disk.folder, e);
                store.catalogueFailed(file);
            }
            try {
                if (!written) {
                    Files.deleteIfExists(Catalogue.pathOf(file.disk, file.number));
                }
                file.disk.syncFolder();
            } catch (IOException e) {
                failure = e;
                written = false;
                allVoid = false;
                store.catalogueFailed(file);
            }
            for (Catalogue.Entry entry : catalogue.entries()) {
                Output output = store.find(entry.id());
                if (output != null) {
                    output.keptLabel = written ? entry.label() : null;
                }
            }
        }
        durableVoids = allVoid ? voids : durableVoids;
        if (failure != null) {
            throw failure;
        }
    }

    /** Many small preparations would leave a reduce a small block in each one's file. Those that read early copies need no file. */
    private void mergeSmallFiles() {
        try {
            for (List<Output> batch = nextMerge(); !batch.isEmpty(); batch = nextMerge()) {
                Disk disk = store.diskFor(store.nextFileNumber());
                if (!disk.hasRoomFor(
                        batch.stream().mapToLong(output -> output.bytes).sum())) {
                    return;
                }
                store.move(store.markMoving(batch), disk);
                writeCatalogues();
            }
        } catch (IOException e) {
            LOG.info("Kept outputs stay in their small files: {}", e.toString());
        }
    }

    private List<Output> nextMerge() {
        ListMultimap<Integer, List<Output>> bySize =
                MultimapBuilder.treeKeys().arrayListValues().build();
        store.files().forEach((file, members) -> {
            boolean kept = members.stream()
                    .allMatch(output -> output.kind == Kind.KEPT && output.label != null && !output.isCopied());
            boolean small = file.bytes < (file.index.entries() - 1) * LARGE_BLOCK_BYTES
                    && members.size() <= OutputFile.MOST_MEMBERS / FILES_IN_A_MERGE;
            if (kept && small && !members.isEmpty()) {
                bySize.put((int) (Math.log((double) file.bytes) / Math.log(FILES_IN_A_MERGE)), members);
            }
        });
        return Multimaps.asMap(bySize).values().stream()
                .filter(files -> files.size() >= FILES_IN_A_MERGE)
                .findFirst()
                .map(files -> files.stream()
                        .limit(FILES_IN_A_MERGE)
                        .flatMap(List::stream)
                        .toList())
                .orElse(List.of());
    }

    /** Waits for the file that is being written, which ends early since its outputs are gone. */
    void close() {
        Monitors.finish(thread);
    }
}
