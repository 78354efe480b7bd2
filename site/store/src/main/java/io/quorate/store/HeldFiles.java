package io.quorate.store;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.BankSeal;
import io.quorate.store.SealedParts.Presence;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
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

    /** The seal is empty if its file is damaged. */
    public record Held(StoredFile listed, Optional<BankSeal> seal, Presence presence) {
        public boolean isWhole() {
            return presence == Presence.WHOLE;
        }
    }

    private record Known(long modifiedEpochMillis, ByteString bytes) {}

    private final Volume volume;
    private final Cache<String, Known> known = CacheBuilder.newBuilder()
            .maximumWeight(MAX_BYTES)
            .expireAfterWrite(LIFE)
            .weigher((String path, Known file) -> ENTRY_BYTES + file.bytes().size())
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
        return SideBySide.map(listing, file -> examine(night, file));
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

    private Held examine(String night, StoredFile listed) throws IOException {
        Optional<BankSeal> seal = SealLedger.sealIn(
                read(SealPaths.held(night, listed.path()), listed, SealLedger.MAX_SEAL_BYTES), night, listed.path());
        if (seal.isEmpty()) {
            return new Held(listed, seal, Presence.LACKING);
        }
        SealedParts parts = new SealedParts(volume);
        // Only the store itself can say that something is missing.
        boolean isWhole = parts.presenceOf(seal.get(), this::read) == Presence.WHOLE;
        return new Held(listed, seal, isWhole ? Presence.WHOLE : parts.presenceOf(seal.get()));
    }

    private Optional<ByteString> read(String path, StoredFile listed, int maxBytes) throws IOException {
        Known file = known.getIfPresent(path);
        // A file that has lost its block keeps its time, and is listed as empty.
        if (file != null && file.bytes().size() != listed.lengthBytes()) {
            known.invalidate(path);
        }
        return read(path, listed.modifiedEpochMillis(), maxBytes);
    }

    private Optional<ByteString> read(String path, long modifiedEpochMillis, int maxBytes) throws IOException {
        Known file = known.getIfPresent(path);
        if (file != null && file.modifiedEpochMillis() == modifiedEpochMillis) {
            return Optional.of(file.bytes());
        }
        Optional<ByteString> bytes = SealPaths.read(volume, path, maxBytes);
        bytes.ifPresent(found -> known.put(path, new Known(modifiedEpochMillis, found)));
        return bytes;
    }
}
