package io.quorate.client;

import io.grpc.Deadline;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** How fast each site has lately sent files to this client. The downloads of one command share it. Thread-safe. */
final class SiteSpeeds {
    /** A site that was slow or down may have recovered since. */
    private static final Duration VALIDITY = Duration.ofMinutes(1);

    /** Sites that are about as fast are not worth the second copy. */
    private static final int FAR_FASTER = 2;

    /** Below this, sites are trickling, and no longer a reason to keep waiting. */
    static final long HOPELESS_BYTES_PER_SECOND = 16 << 10;

    private record Measurement(double bytesPerSecond, Deadline expiry) {}

    private final Map<String, Measurement> measurements = new HashMap<>();

    /** Until when the bytes so far would last at the hopeless speed. It is never later than their arrival. */
    private long paidUntilNanos = System.nanoTime();

    synchronized void received(long bytes) {
        long paidNanos = TimeUnit.SECONDS.toNanos(bytes) / HOPELESS_BYTES_PER_SECOND;
        paidUntilNanos = Math.min(System.nanoTime(), paidUntilNanos + paidNanos);
    }

    /** Of all transfers together, since they share this client's link, and each may get little of it. */
    synchronized boolean isHopeless(Duration slack) {
        long earliestNanos = System.nanoTime() - slack.toNanos();
        // A long silence is no debt for the transfers that follow it.
        paidUntilNanos = Math.max(paidUntilNanos, earliestNanos);
        return paidUntilNanos == earliestNanos;
    }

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
