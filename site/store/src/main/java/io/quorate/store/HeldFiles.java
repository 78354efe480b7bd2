package io.quorate.store;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.Nights;
import io.quorate.protocol.wire.KnownFile;
import io.quorate.store.SealedParts.Presence;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.math.RoundingMode;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The seals that a store holds, and whether their files are whole. A night has thousands, and is listed at each step, so they are
 * looked at side by side. Their small files are remembered, for as long as the store lists each with the same time. Thread-safe.
 */
public final class HeldFiles {
    /** Some 25,000 files of the usual size. */
    private static final long MAX_BYTES =
            Math.min(32L << 20, Runtime.getRuntime().maxMemory() / 64);

    /** Less than the time between a site's checks, so that each of them reads the store. */
    private static final Duration LIFE = Duration.ofMinutes(30);

    private static final int ENTRY_BYTES = 400;

    /** A first look reads two small files for each seal, one after the other, from cold disks of any of the site's machines. */
    private static final int GROUPS_AT_ONCE = 48;

    /** A thread costs about as much as a look at these. */
    private static final int LEAST_GROUP_FILES = 4;

    /** A group's folders are listed in one call, and a NameNode takes 100 by default. */
    private static final int MOST_GROUP_FILES = 50;

    /** That bounds the heap which the listings take. A file of over 1 GiB is worth a call of its own. */
    private static final int MOST_PARTS_LISTED_TOGETHER = 4;

    /** The seal is empty if its file is damaged. */
    public record Held(StoredFile listed, Optional<BankSeal> seal, Presence presence) {
        public boolean isWhole() {
            return presence == Presence.WHOLE;
        }
    }

    private final Volume volume;
    private final Cache<String, KnownFile> known = CacheBuilder.newBuilder()
            .maximumWeight(MAX_BYTES)
            .expireAfterWrite(LIFE)
            .weigher((String path, KnownFile file) ->
                    ENTRY_BYTES + file.getContent().size())
            .build();

    HeldFiles(Volume volume) {
        this.volume = volume;
    }

    /** The files of one bank's seals, in order of their paths, which are {@link BankSeal#path}s. */
    public List<StoredFile> list(String night, String bank) throws IOException {
        return volume.list(SealPaths.held(night, bank)).stream()
                .map(file -> new StoredFile(
                        bank + "/" + file.path(), file.lengthBytes(), file.modifiedEpochMillis(), file.stamp()))
                .sorted(Comparator.comparing(StoredFile::path))
                .toList();
    }

    /** For each of the listed files, in their order. */
    public List<Held> examine(String night, List<StoredFile> listing) throws IOException {
        int groupFiles = Ints.constrainToRange(
                IntMath.divide(listing.size(), GROUPS_AT_ONCE, RoundingMode.UP), LEAST_GROUP_FILES, MOST_GROUP_FILES);
        return SideBySide.map(Lists.partition(listing, groupFiles), GROUPS_AT_ONCE, group -> examineGroup(night, group))
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    /** For another process of the site, which would take seconds to read them itself. Empty unless the root is a night's. */
    public List<KnownFile> knownUnder(String root) {
        if (!Nights.isRoot(root) || !Nights.isValid(Nights.ofRoot(root))) {
            return List.of();
        }
        String folder = SealPaths.night(Nights.ofRoot(root)) + "/";
        return known.asMap().values().stream()
                .filter(file -> file.getPath().startsWith(folder))
                .toList();
    }

    public void learn(List<KnownFile> files) {
        files.forEach(file -> known.put(file.getPath(), file));
    }

    /** As {@link SealLedger#held}. */
    Optional<BankSeal> sealAt(String night, String path) throws IOException {
        String file = SealPaths.held(night, path);
        try {
            return SealLedger.sealIn(
                    read(file, volume.modifiedEpochMillis(file), SealLedger.MAX_SEAL_BYTES), night, path);
        } catch (FileNotFoundException | NoSuchFileException none) {
            return Optional.empty();
        }
    }

    private List<Held> examineGroup(String night, List<StoredFile> group) throws IOException {
        Map<StoredFile, BankSeal> seals = new HashMap<>();
        for (StoredFile listed : group) {
            Optional<ByteString> file = read(SealPaths.held(night, listed.path()), listed, SealLedger.MAX_SEAL_BYTES);
            SealLedger.sealIn(file, night, listed.path()).ifPresent(seal -> seals.put(listed, seal));
        }
        ListMultimap<String, StoredFile> together = volume.listTogether(seals.values().stream()
                .filter(seal -> seal.parts() <= MOST_PARTS_LISTED_TOGETHER)
                .map(SealPaths::folderOf)
                .toList());
        List<Held> found = new ArrayList<>();
        for (StoredFile listed : group) {
            Optional<BankSeal> seal = Optional.ofNullable(seals.get(listed));
            found.add(new Held(listed, seal, seal.isEmpty() ? Presence.LACKING : presenceOf(seal.get(), together)));
        }
        return found;
    }

    private Presence presenceOf(BankSeal seal, ListMultimap<String, StoredFile> together) throws IOException {
        String folder = SealPaths.folderOf(seal);
        List<StoredFile> files = together.containsKey(folder) ? together.get(folder) : volume.list(folder);
        // Only the store itself can say that something is missing.
        return SealedParts.presenceOf(seal, files, this::read) == Presence.WHOLE
                ? Presence.WHOLE
                : new SealedParts(volume).presenceOf(seal);
    }

    private Optional<ByteString> read(String path, StoredFile listed, int maxBytes) throws IOException {
        KnownFile file = known.getIfPresent(path);
        // A file that has lost its block keeps its time, and is listed as empty.
        if (file != null && file.getContent().size() != listed.lengthBytes()) {
            known.invalidate(path);
        }
        return read(path, listed.modifiedEpochMillis(), maxBytes);
    }

    private Optional<ByteString> read(String path, long modifiedEpochMillis, int maxBytes) throws IOException {
        KnownFile file = known.getIfPresent(path);
        if (file != null && file.getModifiedEpochMillis() == modifiedEpochMillis) {
            return Optional.of(file.getContent());
        }
        Optional<ByteString> bytes = SealPaths.readListed(volume, path, maxBytes);
        bytes.ifPresent(found -> known.put(
                path,
                KnownFile.newBuilder()
                        .setPath(path)
                        .setModifiedEpochMillis(modifiedEpochMillis)
                        .setContent(found)
                        .build()));
        return bytes;
    }
}
