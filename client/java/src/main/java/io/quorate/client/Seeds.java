package io.quorate.client;

import com.google.protobuf.ByteString;
import io.quorate.api.Plan;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Layouts;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.Specification;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Optional;

/**
 * Gives a layout the seed of its job's partitioner. Whoever writes the input must not know that in time, or could fill one
 * reduce. No result depends on it. See journal/one-full-reduce.md.
 */
final class Seeds {
    /** With fewer, the input has under 13 GiB by default, and a full reduce takes seconds. Equal files then keep equal maps. */
    private static final int LEAST_PARTITIONS = 100;

    private Seeds() {}

    static boolean areWantedBy(Plan plan, Specification layout) {
        return plan.takesSeed()
                && (long) layout.getPartitions(0) * Math.max(1, layout.getStripes()) >= LEAST_PARTITIONS;
    }

    /** Every client finds the same, and a file that is aimed at one seed makes another. */
    static Specification fromInput(Specification layout, Manifest input) {
        ByteString digest = Digests.sha256(input.toByteString());
        return with(layout, digest.asReadOnlyByteBuffer().getLong());
    }

    /** The sites keep it with the layout, which no bank's role may read. */
    static Specification drawn(Specification layout) {
        return with(layout, new SecureRandom().nextLong());
    }

    private static Specification with(Specification layout, long seed) {
        return Layouts.withSeed(layout, Optional.of(HexFormat.of().toHexDigits(seed)));
    }
}
