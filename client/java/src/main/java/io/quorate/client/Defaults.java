package io.quorate.client;

import com.google.common.math.IntMath;
import com.google.common.math.LongMath;
import io.quorate.protocol.evidence.Limits;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.model.MapPacking;
import io.quorate.protocol.model.StripeOrders;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.Specification;
import java.math.RoundingMode;
import java.util.OptionalLong;
import java.util.function.IntPredicate;

/**
 * Sizes that the submitter left open. They follow from the dataset's size, the plan and the federation's n and f
 * alone, so two jobs with equal options on one unprepared dataset have equal parts.
 */
final class Defaults {
    private static final long MIB = 1 << 20;

    /** A small dataset is cut into about this many tasks a round, so that a machine's cores are all used. */
    private static final long TASKS_TO_FILL_A_MACHINE = 32;

    /** Below this, scheduling a task costs as much as running it. */
    private static final long SMALLEST_TASK_BYTES = 8 * MIB;

    private static final long USUAL_TASK_BYTES = 128 * MIB;

    /** Shuffle blocks number maps times partitions, so tasks grow once there are this many. */
    private static final long MOST_MAPS = 90_000;

    private static final long MOST_PARTITIONS = 4_000;

    /** A smaller job takes a site less time than a takeover's fixed costs. */
    private static final long SMALLEST_STRIPED_BYTES = 256 * MIB;
    /**
     * Each owner of a stripe votes to each other site. A job sends up to 7 KB for each such stream, which is 0.7% of what the
     * settlement job makes of so much input. At four sites it decides nothing.
     */
    private static final long INPUT_BYTES_PER_VOTE_STREAM = 3 * MIB;
    /** A site that takes over one stripe can then still use a machine's cores. */
    private static final int LEAST_PARTITIONS_IN_A_STRIPE = 16;
    /** Each map is voted on once for each stripe. Beyond this many votes a map reads several splits, up to a size. */
    private static final long MOST_MAP_VOTES = 100_000;

    /** A little under the splits of 60 TB, so that each of those stays a map of its own. */
    private static final long LARGEST_PACKED_MAP_BYTES = 600 * MIB;

    /**
     * A map runs where most of its bytes lie, and reads the rest from other machines. In blocks of 128 MiB that is a
     * quarter of its share of a block: under a tenth for joined splits that just reach this size.
     */
    private static final long LOCAL_MAP_BYTES = 24 * MIB;

    /** Joined by count, a file's short last split shifts all later maps, so even the largest must be local enough. */
    private static final long LARGEST_COUNTED_MAP_BYTES = 2 * LOCAL_MAP_BYTES;

    /** Maps stay local as long as they make no more tasks than this. A site with the default heap accepts a million. */
    private static final long MOST_LOCAL_MAP_TASKS = 900_000;

    private static final long LARGEST_SMALL_SPLIT_BYTES = 512 * MIB;

    /** A vote costs about 650 bytes between sites: 0.2% of what the settlement job makes of so much input. */
    private static final long INPUT_BYTES_PER_MAP_VOTE = MIB;
    /** A job costs about 40 KB before its first task, so no joining brings a smaller one under 1%. */
    private static final long SMALLEST_JOINED_BYTES = 4 * MIB;

    /** More maps than this are most of what such a job costs. Fewer may still keep slow code on several cores. */
    private static final long MOST_MAPS_OF_A_TINY_JOB = 16;

    private Defaults() {}

    static long splitBytes(long totalBytes) {
        return Math.max(Long.highestOneBit(taskBytes(totalBytes)), totalBytes / MOST_MAPS + 1);
    }

    static int partitions(long totalBytes) {
        return (int) Math.max(1, Math.min(MOST_PARTITIONS, totalBytes / taskBytes(totalBytes)));
    }

    static int stripes(long totalBytes, Federation federation, IntPredicate allowed) {
        if (totalBytes < SMALLEST_STRIPED_BYTES) {
            return 1;
        }
        int best = StripeOrders.bestCount(federation, allowed);
        long streams = (long) best * federation.witnesses() * (federation.size() - 1);
        return totalBytes < streams * INPUT_BYTES_PER_VOTE_STREAM ? 1 : best;
    }

    static int partitionsInEachStripe(long totalBytes, int stripes) {
        int all = partitions(totalBytes);
        return Math.max(
                IntMath.divide(all, stripes, RoundingMode.CEILING), Math.min(all, LEAST_PARTITIONS_IN_A_STRIPE));
    }

    /** Whether so many small splits, each a map in every stripe, would make too many votes. */
    static boolean needsPackingForStripes(long totalBytes, long splits, int stripes) {
        return stripes > 1
                && LongMath.saturatedMultiply(splits, stripes) > MOST_MAP_VOTES
                && totalBytes / splits <= LARGEST_SMALL_SPLIT_BYTES;
    }

    /**
     * The layout with joined splits, if that makes the maps fewer. Maps are kept small enough to be read where
     * they lie, unless they are then too many. They are joined by count unless a map could then get too large, since a verifier that does not know {@code map_bytes} rejects the receipt.
     */
    static Specification packed(Specification layout, long totalBytes, Manifest manifest) {
        // A job of too many splits is refused, and listing them could fill the heap first.
        if (totalBytes / layout.getSplitBytes() > Limits.MAX_TASKS) {
            return layout;
        }
        long splits = Manifests.countSplits(manifest, layout.getSplitBytes());
        int stripes = Math.max(1, layout.getStripes());
        long largestBytes = mapBytes(totalBytes, splits, stripes).orElse(0);
        Specification packed = layout.toBuilder()
                .setMapBytes(Math.min(largestBytes, Math.max(LOCAL_MAP_BYTES, stripes * INPUT_BYTES_PER_MAP_VOTE)))
                .build();
        long maps = MapPacking.countMaps(manifest, packed);
        while (maps > Math.min(MOST_MAP_VOTES, MOST_LOCAL_MAP_TASKS / stripes) && packed.getMapBytes() < largestBytes) {
            packed = packed.toBuilder()
                    .setMapBytes(Math.min(largestBytes, 2 * packed.getMapBytes()))
                    .build();
            maps = MapPacking.countMaps(manifest, packed);
        }
        if (maps >= splits) {
            return layout;
        }
        long splitsPerMap = LongMath.divide(splits, maps, RoundingMode.CEILING);
        boolean countWillDo = manifest.getFilesList().stream()
                .allMatch(file -> Math.min(file.getLengthBytes(), layout.getSplitBytes())
                        <= LARGEST_COUNTED_MAP_BYTES / splitsPerMap);
        return countWillDo
                ? layout.toBuilder().setSplitsPerMap((int) splitsPerMap).build()
                : packed;
    }

    /** The layout with the many small files of a tiny input joined into a map for each MiB, or else the same. */
    static Specification packedIfTiny(Specification layout, long totalBytes, Manifest manifest) {
        long splits = Manifests.countSplits(manifest, layout.getSplitBytes());
        if (totalBytes >= SMALLEST_JOINED_BYTES || splits <= MOST_MAPS_OF_A_TINY_JOB) {
            return layout;
        }
        long maps = LongMath.divide(
                totalBytes + splits * MapPacking.BYTES_PER_SPLIT, INPUT_BYTES_PER_MAP_VOTE, RoundingMode.CEILING);
        return layout.toBuilder()
                .setSplitsPerMap((int) LongMath.divide(splits, maps, RoundingMode.CEILING))
                .build();
    }

    /** The size at which the number of votes follows the size of the input, and not its cutting. Empty if they are few as it is. */
    static OptionalLong mapBytes(long totalBytes, long splits, int stripes) {
        long votes = LongMath.saturatedMultiply(splits, stripes);
        long forTraffic = Math.max(TASKS_TO_FILL_A_MACHINE, totalBytes / INPUT_BYTES_PER_MAP_VOTE);
        if (votes <= MOST_MAP_VOTES && (totalBytes < SMALLEST_JOINED_BYTES || votes < 2 * forTraffic)) {
            return OptionalLong.empty();
        }
        long weightBytes = totalBytes + splits * MapPacking.BYTES_PER_SPLIT;
        long wanted = weightBytes / Math.min(forTraffic, MOST_MAP_VOTES) * stripes;
        return OptionalLong.of(Math.min(wanted, Math.max(LARGEST_PACKED_MAP_BYTES, weightBytes / MOST_MAP_VOTES)));
    }

    private static long taskBytes(long totalBytes) {
        return Math.max(SMALLEST_TASK_BYTES, Math.min(USUAL_TASK_BYTES, totalBytes / TASKS_TO_FILL_A_MACHINE));
    }
}
