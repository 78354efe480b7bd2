package io.quorate.coordinator.store;

import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.store.HashMemory;
import io.quorate.store.InputFile;
import io.quorate.store.Inputs;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Finds bound files that had other bytes when they were last hashed. A new stamp does not show that such a file was put
 * right, so it counts as changed until it is hashed again, or all its bound chunks have been read here. So does a file
 * in which a reader has met a bad chunk, for as long as that chunk is bad.
 */
record ChangedFiles(Inputs inputs, HashMemory memory) {
    // One check reads no more than this under a root. The rest is left to the next check, or to the engine in a refill.
    private static final long MAX_READ_BYTES = 4L << 30;
    private static final int MAX_READ_FILES = 64;

    private static final int DIGESTS_AT_ONCE = 4_096;

    /** The path of one such file. The last hashing says nothing of those whose digests are among {@code repaired}. */
    Optional<String> firstAmong(String root, List<ManifestFile> files, Set<ByteString> repaired) throws IOException {
        Map<String, ManifestFile> hashed = memory.lastHashed(root);
        Map<String, Long> suspects = memory.suspectChunks(root);
        long readBytes = 0;
        int readFiles = 0;
        for (ManifestFile file : files) {
            if (suspects.containsKey(file.getPath()) && isDamagedAt(root, file, suspects.get(file.getPath()))) {
                return Optional.of(file.getPath());
            }
            if (repaired.contains(file.getDigest())
                    || !contradicts(root, hashed.getOrDefault(file.getPath(), file), file)) {
                continue;
            }
            readBytes += file.getLengthBytes();
            readFiles++;
            if (readBytes > MAX_READ_BYTES || readFiles > MAX_READ_FILES || !isIntact(root, file)) {
                return Optional.of(file.getPath());
            }
            memory.forget(root, file.getPath());
        }
        return Optional.empty();
    }

    /** A shorter file may have been hashed while it was still arriving. */
    private boolean contradicts(String root, ManifestFile hashed, ManifestFile bound) throws IOException {
        if (hashed.getLengthBytes() == bound.getLengthBytes()) {
            return !hashed.getDigest().equals(bound.getDigest());
        }
        return hashed.getLengthBytes() > bound.getLengthBytes() && beginsOtherwise(root, hashed, bound);
    }

    /** Compares the two indexes, but for the last bound chunk: every check reads that of a file which has grown. */
    private boolean beginsOtherwise(String root, ManifestFile longer, ManifestFile bound) throws IOException {
        try (InputFile found = inputs.open(root, longer);
                InputFile wanted = inputs.open(root, bound)) {
            long end = wanted.chunks() - 1;
            for (long chunk = 0; chunk < end; chunk += DIGESTS_AT_ONCE) {
                int count = (int) Math.min(DIGESTS_AT_ONCE, end - chunk);
                Optional<ByteString> actual = found.indexedDigests(chunk, count);
                Optional<ByteString> expected = wanted.indexedDigests(chunk, count);
                if (actual.isPresent() && expected.isPresent() && !actual.equals(expected)) {
                    return true;
                }
            }
            return false;
        }
    }

    private boolean isDamagedAt(String root, ManifestFile file, long chunk) throws IOException {
        try (InputFile input = inputs.open(root, file)) {
            if (chunk >= input.chunks()) {
                return false;
            }
            if (input.indexedDigests(chunk, 1).isEmpty()) {
                InputChecker.requireRoomForDigests(file);
            }
            return !input.isIntact(chunk);
        }
    }

    private boolean isIntact(String root, ManifestFile file) throws IOException {
        try (InputFile input = inputs.open(root, file)) {
            for (long chunk = 0; chunk < input.chunks(); chunk++) {
                if (!input.isIntact(chunk)) {
                    return false;
                }
            }
            return true;
        }
    }
}
