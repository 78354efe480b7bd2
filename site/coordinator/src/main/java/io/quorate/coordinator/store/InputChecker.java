package io.quorate.coordinator.store;

import static io.quorate.protocol.model.Manifests.CHUNK_BYTES;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.CheckInput;
import io.quorate.protocol.wire.DamagedFile;
import io.quorate.protocol.wire.DamagedInput;
import io.quorate.protocol.wire.InputChecked;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.store.HashMemory;
import io.quorate.store.InputFile;
import io.quorate.store.Inputs;
import io.quorate.store.OutOfReachException;
import io.quorate.store.Store;
import io.quorate.store.StoredFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Compares this site's copy of a dataset with its manifest: all by a listing, and near each suspect by reading. */
final class InputChecker {
    // 256 MiB: more than a split by default, and a fraction of a second to read.
    private static final int CHUNKS_PER_SUSPECT = 4_096;

    // Its digests take 2 MiB, in about three copies, and a site restores those of 16 files at once.
    private static final long MAX_REINDEXED_FILE_BYTES = 4L << 30;

    // Enough to see a pattern, in one line of `quorate sites`.
    private static final int MAX_DIFFERING_PATHS = 10;

    private final Inputs inputs;
    private final HashMemory memory;
    private final ManifestCache manifests;
    private final ChangedFiles changedFiles;

    InputChecker(Store store, ManifestCache manifests) {
        this.inputs = store.inputs();
        this.memory = store.hashMemory();
        this.manifests = manifests;
        this.changedFiles = new ChangedFiles(inputs, memory);
    }

    InputChecked check(CheckInput command) throws IOException {
        try {
            return manifests.withRoom(maxBytes -> check(command, maxBytes));
        } catch (IOException failure) {
            if (!OutOfReachException.explains(failure)) {
                throw failure;
            }
            return InputChecked.newBuilder()
                    .setOutOfReach(Throwables.getRootCause(failure).toString())
                    .build();
        }
    }

    private InputChecked check(CheckInput command, long maxBytes) throws IOException {
        Manifest manifest = manifests.read(command.getManifestDigest(), maxBytes);
        InputChecked.Builder found = InputChecked.newBuilder();
        Set<ByteString> repaired = inputs.repairedFiles(manifest);
        for (var files : NeededFiles.byRoot(manifest, command.getRoot()).entrySet()) {
            List<ManifestFile> unvouched =
                    findMissing(files.getKey(), files.getValue(), repaired, maxBytes, command.getProve(), found);
            if (!found.getOutOfReach().isEmpty() && found.getMissingBytes() == 0) {
                // The checks below read, and would add to the load of machines that are behind already.
                return found.build();
            }
            for (ManifestFile file : unvouched) {
                if (found.getMissingBytes() == 0
                        && found.getUnprovenPath().isEmpty()
                        && !passesSpotCheck(command.getRoot(), file)) {
                    found.setUnprovenPath(file.getPath());
                }
            }
            if (found.getMissingBytes() == 0 && found.getChangedPath().isEmpty()) {
                changedFiles
                        .firstAmong(files.getKey(), files.getValue(), repaired)
                        .ifPresent(found::setChangedPath);
            }
        }

        SortedMap<Integer, SortedSet<Long>> suspects = new TreeMap<>();
        for (DamagedInput suspect : command.getSuspectsList()) {
            if (suspect.getFile() >= 0 && suspect.getFile() < manifest.getFilesCount() && suspect.getChunk() >= 0) {
                suspects.computeIfAbsent(suspect.getFile(), file -> new TreeSet<>())
                        .add(suspect.getChunk());
            }
        }
        for (var entry : suspects.entrySet()) {
            DamagedFile damage = inspect(command.getRoot(), manifest, entry.getKey(), entry.getValue());
            if (damage.getDigestsLost() || damage.getChunksCount() > 0) {
                found.addDamaged(damage);
                ManifestFile file = manifest.getFiles(entry.getKey());
                memory.forget(Manifests.rootOf(file, command.getRoot()), file.getPath());
            }
        }
        return found.build();
    }

    /**
     * Whether the file's last chunk is the bound one. A file of several chunks needs its index for that, which a store has
     * only if the whole file was once read there. An index under the site's former key shows only that much, which must do.
     */
    private boolean passesSpotCheck(String root, ManifestFile file) throws IOException {
        try (InputFile input = inputs.open(root, file)) {
            long last = input.chunks() - 1;
            return (last == 0 || input.indexedDigests(last, 1).isPresent())
                    ? input.isIntact(last)
                    : input.wasEverIndexed();
        }
    }

    /** Returns the files that need a closer look: those that have grown, and with {@code prove} all that no hashing vouches for. */
    private List<ManifestFile> findMissing(
            String root,
            List<ManifestFile> files,
            Set<ByteString> repaired,
            long maxBytes,
            boolean prove,
            InputChecked.Builder found)
            throws IOException {
        Map<String, Long> lengths = new HashMap<>();
        List<StoredFile> listing = inputs.listBound(root, files, maxBytes, manifests.hasMoreRoomThan(maxBytes));
        listing.forEach(file -> lengths.put(file.path(), file.lengthBytes()));
        Set<String> open = listing.stream()
                .filter(StoredFile::isAtRisk)
                .map(StoredFile::path)
                .collect(Collectors.toSet());
        Set<String> outOfReach = listing.stream()
                .filter(StoredFile::isOutOfReach)
                .map(StoredFile::path)
                .collect(Collectors.toSet());
        Map<String, ManifestFile> hashed = memory.lastSeen(root, listing);
        List<ManifestFile> unvouched = new ArrayList<>();
        for (ManifestFile file : files) {
            long present = lengths.getOrDefault(file.getPath(), 0L);
            if (present < file.getLengthBytes() && outOfReach.contains(file.getPath())) {
                found.setOutOfReach("no DataNode answers for byte " + present + " of " + file.getPath());
                continue;
            }
            boolean differs = present < file.getLengthBytes()
                    || !hashed.getOrDefault(file.getPath(), file).getDigest().equals(file.getDigest());
            if (differs
                    && !repaired.contains(file.getDigest())
                    && found.getDifferingPathsCount() < MAX_DIFFERING_PATHS) {
                found.addDifferingPaths(file.getPath());
                if (present == file.getLengthBytes()) {
                    found.setChangedPath(file.getPath());
                }
            }
            if (present >= file.getLengthBytes() && open.contains(file.getPath())) {
                // It is being delivered again, or an append has reopened its last block. A power cut could take either.
                found.setUnprovenPath(file.getPath());
            }
            if (present >= file.getLengthBytes()) {
                if (file.getLengthBytes() > 0
                        && (present > file.getLengthBytes() || (prove && !hashed.containsKey(file.getPath())))) {
                    unvouched.add(file);
                } else if (file.getLengthBytes() > 0 && !hashed.containsKey(file.getPath())) {
                    // A new owner or mode changes the stamp. If the site may no longer read the file, the check fails.
                    inputs.open(root, file).close();
                }
                continue;
            }
            long firstChunk = present / CHUNK_BYTES;
            long missing = file.getLengthBytes() - firstChunk * CHUNK_BYTES;
            if (repaired.contains(file.getDigest())) {
                missing -= inputs.repairedBytes(file, firstChunk);
            }
            if (missing > 0) {
                found.setMissingBytes(found.getMissingBytes() + missing).setMissingPath(file.getPath());
            }
        }
        return unvouched;
    }

    private DamagedFile inspect(String root, Manifest manifest, int position, SortedSet<Long> suspects)
            throws IOException {
        ManifestFile file = manifest.getFiles(position);
        DamagedFile.Builder damage = DamagedFile.newBuilder()
                .setFile(position)
                .setPath(file.getPath())
                .setLengthBytes(file.getLengthBytes());
        try (InputFile input = inputs.open(root, file)) {
            boolean hasAllDigests = input.chunks() == 1;
            long chunk = 0;
            for (long suspect : suspects) {
                long end = Math.min(input.chunks(), suspect + CHUNKS_PER_SUSPECT);
                for (chunk = Math.max(chunk, suspect); chunk < end; chunk++) {
                    if (!hasAllDigests && input.indexedDigests(chunk, 1).isEmpty()) {
                        requireRoomForDigests(file);
                        if (input.chunkDigests().isEmpty()) {
                            return damage.clearChunks().setDigestsLost(true).build();
                        }
                        hasAllDigests = true;
                    }
                    if (!input.isIntact(chunk)) {
                        damage.addChunks(chunk);
                    }
                }
            }
        }
        return damage.build();
    }

    /** Making an index again, from the file or from a peer's digests, holds all of it in memory. */
    static void requireRoomForDigests(ManifestFile file) throws IOException {
        if (file.getLengthBytes() > MAX_REINDEXED_FILE_BYTES) {
            throw new IOException("input file " + file.getPath()
                    + " and its index are both damaged, and it is too large to be repaired without its index");
        }
    }
}
