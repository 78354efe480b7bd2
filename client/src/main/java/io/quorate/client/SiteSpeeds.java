package io.quorate.client;

import io.grpc.Deadline;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** How fast each site has lately sent files to this client. The downloads of one command share it. Thread-safe. */
final class SiteSpeeds {
    /** A site that was slow or down may have recovered since. */
    private static final Duration VALIDITY = Duration.ofMinutes(1);

    /** Sites that are about as fast are not worth the second copy. */
    private static final int FAR_FASTER = 2;

    private record Measurement(double bytesPerSecond, Deadline expiry) {}

    private final Map<String, Measurement> measurements = new HashMap<>();

    synchronized void record(String site, double bytesPerSecond) {
        measurements.put(site, new Measurement(bytesPerSecond, Patience.after(VALIDITY)));
    }

    /**
     * Whether the site may be far faster than this. If so the caller is to try it, and until that has been recorded the
     * site counts as no faster, so that several downloads do not all try it at once.
     */
    synchronized boolean claimTrial(String site, double bytesPerSecond) {
        Measurement last = measurements.get(site);
        if (last != null && !last.expiry().isExpired() && !isFarFaster(last.bytesPerSecond(), bytesPerSecond)) {
            return false;
        }
        record(site, bytesPerSecond);
        return true;
    }

    static boolean isFarFaster(double bytesPerSecond, double otherBytesPerSecond) {
        return bytesPerSecond > FAR_FASTER * otherBytesPerSecond;
    }
}
