package io.quorate.protocol.model;

/** What correct sites may send each other for one job: 1% of its intermediate data, or a floor if that is more. */
public final class TrafficBound {
    // The floor at n = 4. It grows with the number of ordered pairs of sites.
    private static final long FLOOR_BYTES = 256_000;
    private static final long FLOOR_BYTES_PER_TASK = 1_000;
    private static final int PAIRS_OF_FOUR_SITES = 12;

    private TrafficBound() {}

    /** For all sites together. */
    public static long bytes(int sites, int tasks, long intermediateBytes) {
        long floor = (FLOOR_BYTES + FLOOR_BYTES_PER_TASK * tasks)
                * Math.max(PAIRS_OF_FOUR_SITES, sites * (sites - 1))
                / PAIRS_OF_FOUR_SITES;
        return Math.max(onePercentOf(intermediateBytes), floor);
    }

    /** The bound without its floor. */
    public static long onePercentOf(long intermediateBytes) {
        return intermediateBytes / 100;
    }
}
