package io.quorate.protocol.simulation;

/**
 * How long the tasks of the 60 TB night take. Reading overlaps computing, so a task takes the longer of its core's time
 * and its disk's. The input is read once by each scan, and the shuffle is written once and read once.
 *
 * <p>Every figure is in the table below. docs/scale.md repeats it, with the source of each.
 */
final class NightModel {
    // From the target.
    static final int MACHINES = 250;
    static final int CORES = 16;
    static final int MAPS = 90_000;
    static final int PARTITIONS = 4_000;
    static final long SPLIT_BYTES = 667_000_000;
    static final long MAP_OUTPUT_BYTES = 222_000_000;
    /** For reads and writes together. */
    private static final double DISK_BYTES_PER_MILLI = 1_000_000;

    // Measured: the share of a disk's speed that maps and reduces reach, and the shuffle's size on the disk.
    private static final double MAP_DISK_USE = 1.00;
    private static final double REDUCE_DISK_USE = 0.80;
    private static final double STORED_SHARE_OF_SHUFFLE = 0.72;

    // Measured: a core's time for one task of each round, and what a scan costs a map that keeps none of its lines.
    private static final double[] CORE_MILLIS = {3_400, 31_000, 250, 30};
    private static final double SCAN_SHARE_OF_MAP = 0.19;
    private static final long TOTALS_BYTES = 1_600_000;
    static final int REDUCES_PER_SUBTOTAL = 16;

    // Assumed: tasks differ by so much, evenly around their mean.
    static final int JITTER_PERCENT = 20;

    private NightModel() {}

    static void applyTo(FakeEngine engine) {
        engine.machines().forEach(machine -> machine.slots = CORES);
        engine.pairsReduces = true;
        engine.jitterPercent = JITTER_PERCENT;
        engine.mapCost = stripes -> mapMillis(stripes, CORES) / mapMillis(1, CORES);
        engine.taskMillis = (open, task) -> {
            int round = open.job.roundOf(task);
            int running = engine.machines().stream()
                    .mapToInt(machine -> machine.running)
                    .sum();
            // A reduce reads from every disk of its site, and a map's neighbours are as busy as the site is.
            // Counting the maps that are left is slow, and matters only while cores are idle.
            int busy =
                    round == 0 && running > MACHINES * (CORES - 1) ? running : Math.max(running, open.pending(round));
            double sharers = Math.min(CORES, busy / (double) MACHINES);
            double millis = round == 0 ? mapMillis(1, Math.max(1, sharers)) : reduceMillis(round, sharers);
            return Math.round(millis / (1 + JITTER_PERCENT / 200.0));
        };
    }

    /** @param stripes the share of the job's stripes that the scan computes */
    private static double mapMillis(double stripes, double sharers) {
        double diskBytes = SPLIT_BYTES + stripes * MAP_OUTPUT_BYTES * STORED_SHARE_OF_SHUFFLE;
        return Math.max(
                CORE_MILLIS[0] * (SCAN_SHARE_OF_MAP + (1 - SCAN_SHARE_OF_MAP) * stripes),
                sharers * diskBytes / (MAP_DISK_USE * DISK_BYTES_PER_MILLI));
    }

    private static double reduceMillis(int round, double sharers) {
        long bytes = round == 1 ? MAP_OUTPUT_BYTES * MAPS / PARTITIONS : TOTALS_BYTES * REDUCES_PER_SUBTOTAL;
        return Math.max(
                CORE_MILLIS[round],
                sharers * bytes * STORED_SHARE_OF_SHUFFLE / (REDUCE_DISK_USE * DISK_BYTES_PER_MILLI));
    }
}
