package io.quorate.store;

import com.google.common.collect.Lists;
import io.quorate.protocol.model.Nights;
import io.quorate.protocol.wire.HashedFile;
import io.quorate.protocol.wire.HashedFiles;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Remembers the digests of a folder's files, so that each is hashed once. A file is known by its path,
 * length and stamp. Results depend on that stamp: were a corrected file bound under its old digest, the correction
 * would count as damage, and be repaired from any site that still had the old bytes.
 *
 * <p>Each root has a {@link Memo} of HashedFiles. A sealed file was hashed as it came, and needs no entry.
 */
public final class HashMemory {
    // A second write within one tick of the file system's clock keeps the stamp. The coarsest tick is 2 s.
    private static final long SETTLED_AFTER_MILLIS = 2_000;

    // One is enough to doubt a copy, and each costs every check a read.
    private static final int MAX_SUSPECTS = 64;

    private final Volume volume;
    private final StoreKey key;

    HashMemory(Volume volume, StoreKey key) {
        this.volume = volume;
        this.key = key;
    }

    /** Whether a listing made at this time can tell any later change of the file. */
    public static boolean isSettled(StoredFile file, long listedEpochMillis) {
        return Math.abs(listedEpochMillis - file.modifiedEpochMillis()) > SETTLED_AFTER_MILLIS;
    }

    /** Whether a file that is changed again could keep this time of change, on a file system that counts whole seconds. */
    static boolean mayRepeat(Instant changed, Instant now) {
        return changed.equals(Instant.ofEpochSecond(changed.getEpochSecond()))
                && Duration.between(changed, now).abs().toMillis() <= SETTLED_AFTER_MILLIS;
    }

    /**
     * By path, the stamps of those listed files that may be remembered. A file with a trusted stamp need not settle,
     * since each of its readers {@linkplain Volume#openToHash waits} until any further write must change that stamp. Nor
     * need an uploaded one, which gets its name only when it is whole.
     */
    public static Map<String, String> stampsOf(String root, List<StoredFile> listing, long listedEpochMillis) {
        return listing.stream()
                .filter(file -> root.startsWith(StorePaths.UPLOADS + "/")
                        || Stamp.parse(file.stamp()).isTrusted()
                        || isSettled(file, listedEpochMillis))
                .collect(Collectors.toMap(StoredFile::path, StoredFile::stamp));
    }

    /** Those of the listed files that have not changed since they were hashed, by path. */
    public Map<String, ManifestFile> recall(String root, List<StoredFile> listing) throws IOException {
        return lastSeen(
                root,
                listing.stream()
                        .filter(file -> Stamp.parse(file.stamp()).isTrusted())
                        .toList());
    }

    /** The same, also by stamps that are not trusted. That is enough to tell an operator which file differs, but never to bind one. */
    public Map<String, ManifestFile> lastSeen(String root, List<StoredFile> listing) throws IOException {
        Map<String, HashedFile> remembered = rememberedUnder(root);
        Map<String, ManifestFile> unchanged = new HashMap<>();
        Map<String, Long> suspects = Nights.isRoot(root) ? suspectChunks(root) : Map.of();
        for (StoredFile file : listing) {
            DeliveredNights.asReceived(root, file)
                    .filter(any -> !suspects.containsKey(file.path()))
                    .ifPresent(line -> unchanged.put(file.path(), line));
            HashedFile then = remembered.get(file.path());
            if (then != null
                    && then.getStamp().equals(file.stamp())
                    && then.getFile().getLengthBytes() == file.lengthBytes()) {
                unchanged.put(file.path(), then.getFile());
            }
        }
        return unchanged;
    }

    private Map<String, HashedFile> rememberedUnder(String root) throws IOException {
        Map<String, HashedFile> remembered = new HashMap<>();
        read(StorePaths.hashed(root))
                .getFilesList()
                .forEach(each -> remembered.put(each.getFile().getPath(), each));
        return remembered;
    }

    /** What each file was when it was last hashed, by path, whatever has happened to it since. */
    public Map<String, ManifestFile> lastHashed(String root) throws IOException {
        Map<String, ManifestFile> files = new HashMap<>();
        read(StorePaths.hashed(root))
                .getFilesList()
                .forEach(each -> files.put(each.getFile().getPath(), each.getFile()));
        return files;
    }

    /**
     * Replaces what is remembered of the manifest's files, but for those that have changed since they were listed.
     *
     * @param stamps by path, as listed before the files were read, and if trusted then {@linkplain Stamp#isConfirmedBy confirmed} by every
     *     read. Another file can take a listed one's name for a while and leave no trace. A file without one is not remembered
     */
    public void remember(String root, Manifest manifest, Map<String, String> stamps) throws IOException {
        HashedFiles before = read(StorePaths.hashed(root));
        if (saysJustThis(before, manifest, stamps) || sealsSayJustThis(root, before, manifest, stamps)) {
            return;
        }
        Map<String, String> current = stampsUnder(root);
        HashedFiles.Builder files = before.toBuilder().clearFiles();
        for (ManifestFile file : manifest.getFilesList()) {
            files.removeSuspectChunks(file.getPath());
            String stamp = current.remove(file.getPath());
            if (stamp != null && stamp.equals(stamps.get(file.getPath()))) {
                files.addFilesBuilder().setFile(file).setStamp(stamp);
            }
        }
        before.getFilesList().stream()
                .filter(other ->
                        other.getStamp().equals(current.get(other.getFile().getPath())))
                .forEach(files::addFiles);
        Memo.writeWithoutSync(
                volume, key, StorePaths.hashed(root), files.build().toByteString());
    }

    /** Then nothing new is remembered, so no listing need vouch for it. */
    private static boolean saysJustThis(HashedFiles memory, Manifest manifest, Map<String, String> stamps) {
        return memory.getSuspectChunksCount() == 0
                && Lists.transform(memory.getFilesList(), HashedFile::getFile).equals(manifest.getFilesList())
                && memory.getFilesList().stream()
                        .allMatch(each ->
                                each.getStamp().equals(stamps.get(each.getFile().getPath())));
    }

    private static boolean sealsSayJustThis(
            String root, HashedFiles memory, Manifest manifest, Map<String, String> stamps) {
        return memory.equals(HashedFiles.getDefaultInstance())
                && manifest.getFilesList().stream()
                        .allMatch(file -> Optional.ofNullable(stamps.get(file.getPath()))
                                .map(stamp -> new StoredFile(file.getPath(), file.getLengthBytes(), 0, stamp))
                                .flatMap(listed -> DeliveredNights.asReceived(root, listed))
                                .equals(Optional.of(file)));
    }

    private Map<String, String> stampsUnder(String root) {
        Map<String, String> stamps = new HashMap<>();
        try {
            new Inputs(volume, key).list(root).forEach(file -> stamps.put(file.path(), file.stamp()));
        } catch (IOException cannotList) {
            // Then nothing is remembered, which costs only time.
        }
        return stamps;
    }

    /** For a file that was found damaged. A disk can rot under an unchanged stamp, so the next survey must read it. */
    public void forget(String root, String path) throws IOException {
        if (Nights.isRoot(root)) {
            // Its seal would vouch for it again.
            suspect(root, path, suspectChunks(root).getOrDefault(path, 0L));
        } else {
            change(root, files -> without(files, path));
        }
    }

    /** Forgets the file, and notes where reading it failed. That is only a hint, since the reader may have had a wrong digest. */
    public void suspect(String root, String path, long chunk) throws IOException {
        change(root, files -> {
            HashedFiles.Builder changed = without(files, path);
            files.getSuspectChunksMap().keySet().stream().skip(MAX_SUSPECTS - 1).forEach(changed::removeSuspectChunks);
            return changed.putSuspectChunks(path, chunk);
        });
    }

    /** By path, the chunks that were {@linkplain #suspect suspected}, of files that have not been hashed since. */
    public Map<String, Long> suspectChunks(String root) throws IOException {
        return read(StorePaths.hashed(root)).getSuspectChunksMap();
    }

    private static HashedFiles.Builder without(HashedFiles files, String path) {
        return files.toBuilder()
                .clearFiles()
                .addAllFiles(files.getFilesList().stream()
                        .filter(each -> !each.getFile().getPath().equals(path))
                        .toList());
    }

    private void change(String root, Function<HashedFiles, HashedFiles.Builder> change) throws IOException {
        HashedFiles before = read(StorePaths.hashed(root));
        HashedFiles after = change.apply(before).build();
        if (!after.equals(before)) {
            Memo.write(volume, key, StorePaths.hashed(root), after.toByteString());
        }
    }

    /** Empty if it is missing or damaged. */
    HashedFiles read(String path) throws IOException {
        return HashedFiles.parseFrom(Memo.read(volume, key, path));
    }
}
