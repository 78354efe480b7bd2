package io.quorate.client;

import static io.quorate.client.ResultFolder.RECEIPT;
import static io.quorate.client.ResultFolder.SUCCESS;
import static io.quorate.client.ResultFolder.TEMPORARY;
import static io.quorate.transport.DurableFiles.sync;
import static io.quorate.transport.DurableFiles.syncWithParents;

import io.quorate.protocol.evidence.Receipts;
import io.quorate.protocol.model.Notary;
import io.quorate.protocol.wire.Receipt;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Where a {@link ResultFolder} is written. Others may be reading it, so no part is ever renamed, and a folder that is
 * complete keeps its parts and its {@code _SUCCESS} throughout.
 *
 * @param withheld takes the receipt in the folder's place
 */
record Destination(Path folder, Naming naming, Optional<WithheldReceipts> withheld) {
    /** Whether parts are called {@code part-r-} or {@code part-m-}. */
    enum Naming {
        OF_REDUCES,
        OF_MAPS,
        AS_FOUND
    }

    Destination(Path folder, Naming naming) {
        this(folder, naming, Optional.empty());
    }

    /**
     * Refuses to overwrite anything but this job's output.
     *
     * @param fetch puts the parts, verified and synced, at these paths
     */
    void fill(Notary notary, Outcome outcome, Consumer<List<Path>> fetch, Supplier<Receipt> receipt) {
        // Also before the lock, whose file the driver would see.
        requireNoOtherDriver();
        try (FolderLock unused = FolderLock.take(folder)) {
            requireNoOtherDriver();
            Set<String> names = ResultFolder.names(folder);
            // Without either mark, parts of maps may be Hadoop's own.
            boolean marked = names.contains(RECEIPT) || names.contains(SUCCESS);
            boolean ofMaps = naming == Naming.AS_FOUND
                    ? marked && names.stream().anyMatch(name -> name.startsWith("part-m-"))
                    : naming == Naming.OF_MAPS;
            List<Path> parts = IntStream.range(0, outcome.parts().size())
                    .mapToObj(index -> ofMaps ? ResultFolder.nameOfMapsPart(index) : ResultFolder.partName(index))
                    .map(folder::resolve)
                    .toList();
            List<Path> files = outcome.partsWithFiles().stream().map(parts::get).toList();
            requireNoOtherFiles(names, files);
            if (names.contains(RECEIPT)
                    && ResultFolder.findingIn(notary, folder) instanceof Receipts.Proven proven
                    && !proven.job().equals(outcome.job())) {
                throw occupied(RECEIPT);
            }
            boolean complete = names.contains(SUCCESS) && holdsAll(parts, outcome);
            if (names.contains(SUCCESS) && !names.contains(RECEIPT) && !complete) {
                throw occupied(SUCCESS);
            }
            for (String name : names) {
                if (name.startsWith(TEMPORARY)) {
                    Files.deleteIfExists(folder.resolve(name));
                }
            }
            if (complete) {
                // Whoever put them there may not have synced them.
                for (Path part : files) {
                    sync(part);
                }
            } else {
                // From here until the end, the folder must not look complete, even after a crash.
                Files.deleteIfExists(folder.resolve(SUCCESS));
                sync(folder);
                fetch.accept(parts);
            }
            finish(receipt.get());
        } catch (IOException e) {
            throw QuorateException.refused("write to " + folder, e);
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

    private void requireNoOtherFiles(Set<String> names, List<Path> parts) {
        Set<String> ours = new HashSet<>(List.of(RECEIPT, SUCCESS));
        parts.forEach(part -> ours.add(part.getFileName().toString()));
        for (String name : names) {
            if (!ours.contains(name) && !name.startsWith(TEMPORARY) && !name.startsWith(".")) {
                throw occupied(name);
            }
        }
    }

    private QuorateException occupied(String example) {
        return QuorateException.refused(
                folder + " holds other files, such as " + Untrusted.line(example) + "; name a new or empty folder");
    }

    private static boolean holdsAll(List<Path> parts, Outcome outcome) {
        return outcome.partsWithFiles().parallelStream().allMatch(index -> {
            Path part = parts.get(index);
            try {
                return Files.isRegularFile(part)
                        && Content.of(part).equals(Content.of(outcome.parts().get(index)));
            } catch (IOException e) {
                throw QuorateException.refused("read " + part, e);
            }
        });
    }

    private void finish(Receipt receipt) throws IOException {
        if (withheld.isEmpty()) {
            Path temporary = Files.write(folder.resolve(TEMPORARY + RECEIPT), receipt.toByteArray());
            sync(temporary);
            Files.move(temporary, folder.resolve(RECEIPT), StandardCopyOption.ATOMIC_MOVE);
        }
        sync(folder);
        if (!Files.exists(folder.resolve(SUCCESS))) {
            Files.createFile(folder.resolve(SUCCESS));
        }
        syncWithParents(folder);
        if (withheld.isPresent()) {
            withheld.get().withhold(folder, receipt);
        }
    }
}
