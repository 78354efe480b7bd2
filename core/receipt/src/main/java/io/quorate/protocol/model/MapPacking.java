package io.quorate.protocol.model;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import io.quorate.protocol.model.Manifests.Split;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.Specification;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;

/**
 * Says which splits each of a job's maps reads. Bound jobs are computed again by these rules, so they never change.
 *
 * <p>A packed map takes consecutive splits until they weigh {@code map_bytes}. By that rule alone, one changed file would
 * shift all later maps, and a correction could reuse none of them. So the splits are first cut into sections, which no
 * map crosses: whatever is heavier than a section may be is cut before the split whose path and offset hash lowest.
 */
public final class MapPacking {
    /** What a split weighs beside its bytes, so that a map opens a bounded number of empty files. */
    public static final long BYTES_PER_SPLIT = 4 << 10;

    /** A section's last map is half empty on average, and a changed file can shift the others after it. */
    static final int MOST_MAPS_IN_A_SECTION = 8;

    private MapPacking() {}

    public static long countMaps(Manifest manifest, Specification job) {
        return job.getMapBytes() == 0
                ? (Manifests.countSplits(manifest, job.getSplitBytes()) - 1) / Math.max(1, job.getSplitsPerMap()) + 1
                : splitsByMap(manifest, job).size();
    }

    public static List<List<Split>> splitsByMap(Manifest manifest, Specification job) {
        List<Split> splits = Manifests.splits(manifest, job.getSplitBytes());
        if (job.getMapBytes() == 0) {
            return Lists.partition(splits, Math.max(1, job.getSplitsPerMap()));
        }
        long[] weightBefore = new long[splits.size() + 1];
        for (int index = 0; index < splits.size(); index++) {
            weightBefore[index + 1] = weightBefore[index] + splits.get(index).lengthBytes() + BYTES_PER_SPLIT;
        }
        long[] hashes =
                splits.stream().mapToLong(split -> hash(manifest, split)).toArray();
        BitSet sections = sectionStarts(hashes, weightBefore, job.getMapBytes());
        List<List<Split>> maps = new ArrayList<>();
        int start = 0;
        for (int end = 1; end <= splits.size(); end++) {
            if (end == splits.size()
                    || sections.get(end)
                    || weightBefore[end] - weightBefore[start] >= job.getMapBytes()) {
                maps.add(splits.subList(start, end));
                start = end;
            }
        }
        return maps;
    }

    /** In linear time: a split starts a section if the stretch between the nearest lower hashes on its two sides is too heavy. */
    private static BitSet sectionStarts(long[] hashes, long[] weightBefore, long mapBytes) {
        BitSet starts = new BitSet();
        Deque<Integer> rising = new ArrayDeque<>();
        for (int end = 1; end <= hashes.length; end++) {
            while (!rising.isEmpty() && (end == hashes.length || hashes[end] < hashes[rising.peek()])) {
                int lowest = rising.pop();
                int start = rising.isEmpty() ? 0 : rising.peek();
                if ((weightBefore[end] - weightBefore[start]) / MOST_MAPS_IN_A_SECTION > mapBytes) {
                    starts.set(lowest);
                }
            }
            rising.push(end);
        }
        return starts;
    }

    private static long hash(Manifest manifest, Split split) {
        return Hashing.murmur3_128()
                .newHasher()
                .putString(manifest.getFiles(split.file()).getPath(), StandardCharsets.UTF_8)
                .putLong(split.offsetBytes())
                .hash()
                .asLong();
    }
}
