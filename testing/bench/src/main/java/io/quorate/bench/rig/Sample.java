package io.quorate.bench.rig;

import io.quorate.client.JobStatus;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;

/**
 * One job whose answer was right.
 *
 * @param seconds from the call to submit until the client has verified the receipt
 * @param linkBytes all that entered the links between sites meanwhile, heartbeats included
 */
public record Sample(
        double seconds,
        double coreSecondsPerGigabyte,
        SortedMap<String, Double> coreSecondsBySite,
        long linkBytes,
        JobStatus status,
        boolean mishapCameInTime,
        String trace) {
    public double linkPercent() {
        return 100.0 * linkBytes / status.intermediateBytes();
    }

    public String busiestSite() {
        return Collections.max(coreSecondsBySite.entrySet(), Map.Entry.comparingByValue())
                .getKey();
    }

    /** How many times each task ran, on average, over all sites. */
    public double attemptsPerTask() {
        double attempts =
                status.attempts().values().stream().mapToLong(Long::longValue).sum();
        return attempts / (status.maps().total() + status.reduces().total());
    }
}
