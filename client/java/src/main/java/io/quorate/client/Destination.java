package io.quorate.client;

import static io.quorate.client.ResultFolder.RECEIPT;
import static io.quorate.client.ResultFolder.SUCCESS;
import static io.quorate.client.ResultFolder.TEMPORARY;
import static io.quorate.transport.DurableFiles.sync;
import static io.quorate.transport.DurableFiles.syncWithParents;

import com.google.common.collect.Maps;
import io.grpc.Deadline;
import io.quorate.protocol.evidence.Receipts;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.protocol.wire.Receipt;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Where a {@link ResultFolder} is written. Others may be reading it, so no part is ever renamed, and a folder that is
 * complete keeps its parts and its {@code _SUCCESS} throughout.
 *
 * @param withheld takes the receipt in the folder's place
 */
record Destination(Path folder, Naming naming, Optional<WithheldReceipts> withheld) {
    /** What a download that was broken off leaves behind. */
    private static final Pattern LEFTOVER =
            Pattern.compile(TEMPORARY + "(.+-part-[rm]-\\d+|(\\p{XDigit}{16}-)?(" + RECEIPT + "|" + SUCCESS + "))");

    /** Whether parts are called {@code part-r-} or {@code part-m-}. */
    enum Naming {
        OF_REDUCES,
        OF_MAPS,
        AS_FOUND
    }

    /** Puts the files, verified and synced, at these paths. */
    interface Fetch {
        void accept(Map<ResultFile, Path> targets, PlacedFiles placed) throws IOException;
    }

    Destination(Path folder, Naming naming) {
        this(folder, naming, Optional.empty());
    }

    /** Replaces a file only beside this job's proven receipt. Without a receipt, each part that is there must be this job's. */
    void fill(
            SignatureVerifier verifier,
            Outcome outcome,
            Fetch fetch,
            Supplier<Receipt> receipt,
            Optional<Deadline> deadline) {
        // Also before the lock, whose file the driver would see.
        requireNoOtherDriver();
        try (FolderLock lock = FolderLock.take(folder, deadline)) {
            PlacedFiles placed = new PlacedFiles(lock::requireHeld, deadline);
            requireNoOtherDriver();
            Set<String> names = ResultFolder.names(folder);
            // Without either mark, parts of maps may be Hadoop's own.
            boolean marked = names.contains(RECEIPT) || names.contains(SUCCESS);
            boolean ofMaps = naming == Naming.AS_FOUND
                    ? marked && ResultFolder.hasPartsOfMaps(names, outcome)
                    : naming == Naming.OF_MAPS;
            Map<ResultFile, Path> files = new LinkedHashMap<>();
            for (ResultFile file : outcome.files()) {
                files.put(
                        file,
                        FileTree.resolve(
                                folder,
                                ofMaps && !outcome.hasFolders()
                                        ? ResultFolder.nameOfMapsPart(file.part())
                                        : file.path()));
            }
            FileTree tree = new FileTree(folder, files.values());
            List<Path> strangers = tree.strangers();
            requireNoOtherFiles(strangers);
            if (names.contains(RECEIPT)) {
                requireOwnReceipt(verifier, outcome);
            } else if (!names.contains(SUCCESS)
                    && !holdsAll(
                            placed, Maps.filterValues(files, part -> Files.exists(part, LinkOption.NOFOLLOW_LINKS)))) {
                throw occupied("parts that are not this job's");
            }
            boolean complete = names.contains(SUCCESS) && holdsAll(placed, files);
            if (names.contains(SUCCESS) && !names.contains(RECEIPT) && !complete) {
                throw occupied(SUCCESS);
            }
            for (Path stranger : strangers) {
                if (LEFTOVER.matcher(stranger.getFileName().toString()).matches()) {
                    placed.delete(stranger);
                }
            }
            if (complete) {
                // Whoever put them there may not have synced them.
                for (Path part : files.values()) {
                    sync(part);
                }
            } else {
                // From here until the end, the folder must not look complete, even after a crash.
                placed.delete(folder.resolve(SUCCESS));
                sync(folder);
                for (Path inner : tree.innerFolders()) {
                    lock.requireHeld();
                    Files.createDirectories(inner);
                }
                fetch.accept(files, placed);
            }
            for (Path inner : tree.innerFolders()) {
                sync(inner);
            }
            Receipt proof = receipt.get();
            lock.requireHeld();
            if (!holdsAll(placed, files)) {
                throw new IOException("parts in it were removed or changed meanwhile; repeat this");
            }
            requireNoOtherFiles(tree.strangers());
            finish(lock, placed, proof);
        } catch (IOException e) {
            throw QuorateException.refused("write to " + folder, e);
        }
    }

    private void requireOwnReceipt(SignatureVerifier verifier, Outcome outcome) throws IOException {
        Receipts.Finding finding = ResultFolder.findingIn(verifier, folder);
        if (finding instanceof Receipts.Rejected rejected) {
            throw occupied("a " + RECEIPT + " that this federation's file rejects (" + rejected.reason() + ")");
        }
        if (!outcome.isProvenBy((Receipts.Proven) finding)) {
            throw occupied(RECEIPT);
        }
    }

    /** A driver may take every file of its output for data, so only another driver may fill that folder meanwhile. */
    private void requireNoOtherDriver() {
        try {
            if (withheld.isEmpty() && RunningDrivers.use(folder)) {
                throw QuorateException.refused("a Hadoop driver is using " + folder
                        + ", and adds the receipt when it ends; wait for that, or name another folder");
            }
        } catch (IOException e) {
            throw QuorateException.refused("read " + folder, e);
        }
    }

    private void requireNoOtherFiles(List<Path> strangers) {
        for (Path stranger : strangers) {
            String name = stranger.getFileName().toString();
            String path = folder.relativize(stranger).toString();
            if (!path.equals(RECEIPT)
                    && !path.equals(SUCCESS)
                    && !LEFTOVER.matcher(name).matches()
                    && !name.startsWith(".")) {
                throw occupied(path);
            }
        }
    }

    private QuorateException occupied(String example) {
        return QuorateException.refused(
                folder + " holds other files, such as " + Untrusted.line(example) + "; name a new or empty folder");
    }

    private static boolean holdsAll(PlacedFiles placed, Map<ResultFile, Path> files) {
        return files.keySet().parallelStream().allMatch(file -> {
            Path part = files.get(file);
            try {
                return placed.holds(part, file.content());
            } catch (IOException e) {
                throw QuorateException.refused("read " + part, e);
            }
        });
    }

    private void finish(FolderLock lock, PlacedFiles placed, Receipt receipt) throws IOException {
        if (withheld.isEmpty()) {
            placed.write(folder.resolve(RECEIPT), receipt.toByteArray());
        }
        sync(folder);
        if (!Files.exists(folder.resolve(SUCCESS))) {
            placed.write(folder.resolve(SUCCESS), new byte[0]);
        }
        syncWithParents(folder);
        lock.requireHeld();
        if (withheld.isPresent()) {
            withheld.get().withhold(folder, receipt);
        }
    }
}
