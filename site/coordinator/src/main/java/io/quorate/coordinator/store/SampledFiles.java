package io.quorate.coordinator.store;

import com.google.common.collect.Comparators;
import com.google.common.hash.Hashing;
import io.quorate.protocol.evidence.Limits;
import io.quorate.store.StoredFile;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses the files from which a prepared night's stripes are cut. A hash of their paths does, so sites that differ in a few
 * files still choose nearly the same. A file's chance grows with its size, so that one bank's many small files crowd out no others.
 */
final class SampledFiles {
    private SampledFiles() {}

    static List<StoredFile> among(List<StoredFile> files) {
        return files.stream()
                .collect(Comparators.least(Limits.MAX_SAMPLED_FILES, Comparator.comparingDouble(SampledFiles::rankOf)));
    }

    /** The size is rounded, since a file that is still arriving has another at each site. */
    private static double rankOf(StoredFile file) {
        int hash = Hashing.murmur3_32_fixed().hashUnencodedChars(file.path()).asInt();
        return (Integer.toUnsignedLong(hash) + 1.0) / Long.highestOneBit(file.lengthBytes());
    }
}
