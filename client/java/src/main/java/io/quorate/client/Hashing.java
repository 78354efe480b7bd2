package io.quorate.client;

import io.quorate.protocol.wire.Prepared;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;

/**
 * What the sites say they have under a folder whose delivery may still be going on.
 *
 * @param copies of the sites that answered
 * @param others what is wrong with each of the rest
 */
public record Hashing(SortedMap<String, Copy> copies, SortedMap<String, String> others) {
    /**
     * One site's word on itself.
     *
     * @param readBytes those that it had not hashed before
     * @param difference how it differs from the most common copy; empty if it does not
     * @param phases only of a call to prepare, in the order in which they began
     */
    public record Copy(
            long files,
            long totalBytes,
            long readBytes,
            Optional<String> difference,
            Maps maps,
            List<PhaseTimes> phases) {}

    /**
     * The maps that a site keeps for a prepared job, counted once for each of its stripes. All are zero if it only hashed.
     *
     * @param added those that this call ran
     * @param missing those that the job will have to run
     */
    public record Maps(long added, long earlier, long missing, Optional<String> whyMissing) {
        static Maps of(Prepared prepared) {
            return new Maps(
                    prepared.getNewMaps(),
                    prepared.getEarlierMaps(),
                    prepared.getMissingMaps(),
                    Optional.of(Untrusted.line(prepared.getWhyMissing())).filter(why -> !why.isEmpty()));
        }
    }
}
