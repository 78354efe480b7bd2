package io.quorate.kernel;

import java.util.Optional;
import java.util.SortedMap;

/**
 * What a task yields beside its bytes.
 *
 * @param digest covers all output and the counters
 * @param outputBytes the canonical, uncompressed length of all segments, or the length of the part
 * @param segmentDigests none in the last round
 * @param partSha256 in the last round only. For a job in folders it covers their names too
 */
public record TaskOutcome(
        Digest digest,
        long outputBytes,
        SortedMap<String, Long> counters,
        SegmentDigests segmentDigests,
        Optional<Digest> partSha256) {
    /** The digests of the segments that are not empty, by partition. */
    public SortedMap<Integer, Digest> segments() {
        return segmentDigests.byPartition();
    }
}
