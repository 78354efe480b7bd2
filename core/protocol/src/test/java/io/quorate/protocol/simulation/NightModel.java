package io.quorate.protocol.simulation;

import io.quorate.protocol.admission.HeapBudget;

/**
 * How long the tasks of a night take. Reading overlaps computing, so a task takes the longer of its core's time and its
 * disk's. A scan reads the input once, and writes what the exchange's memory cannot hold: first the outputs that have been copied
 * early, then set-aside records, then the other outputs. Only the last two are read again.
 *
 * <p>Every figure is in the table below.
 *
 * @param machines at each site
 * @param heap of a coordinator
 */
record NightModel(int machines, int maps, int partitions, HeapBudget heap) {
    /** What Java reports for -Xmx16g. The serial collector keeps a thirtieth back. */
    private static final long SIXTEEN_GIGABYTES = (16L << 30) / 30 * 29;

    // From the target.
    static final NightModel TARGET = new NightModel(250, 90_000, 4_000, HeapBudget.STANDARD);
    static final NightModel TENFOLD = new NightModel(1_000, 900_000, 16_000, HeapBudget.of(SIXTEEN_GIGABYTES, 4, 1));
    static final int CORES = 16;
    static final long SPLIT_BYTES = 667_000_000;
    static final long MAP_OUTPUT_BYTES = 222_000_000;
    /** For reads and writes together. */
    private static final double DISK_BYTES_PER_MILLI = 1_000_000;

    private static final double NETWORK_BYTES_PER_MILLI = 1_250_000;

    /** Of a machine's 64 GB. Outputs are spilled from seven eighths of it on, and early copies get three quarters. */
    private static final double EXCHANGE_BYTES = 44e9;

    // Measured: the share of a disk's speed that maps and reduces reach, and the sizes on the disk.
    private static final double MAP_DISK_USE = 1.00;
    private static final double REDUCE_DISK_USE = 0.80;
    private static final double STORED_SHARE_OF_SHUFFLE = 0.65;
    private static final double SET_ASIDE_SHARE_OF_INPUT = 0.17;

    // Measured on virtual machines of one core, with hashing and HDFS: a core's time for one of the target's tasks in
    // each round. Then, as shares of a map's time, a scan that
    // keeps none of its lines, and the sorting of set-aside records.
    private static final double[] CORE_MILLIS = {7_200, 25_000, 250, 30};
    private static final double SCAN_SHARE_OF_MAP = 0.19;
    private static final double SET_ASIDE_SHARE_OF_MAP = 0.21;
    private static final long TOTALS_BYTES = 1_600_000;
    static final int REDUCES_PER_SUBTOTAL = 16;

    // Assumed: tasks differ by so much, evenly around their mean, and a free core waits up to so long for its next.
    private static final int JITTER_PERCENT = 20;
    private static final int OFFER_MILLIS = 50;

    void applyTo(FakeEngine engine) {
        engine.machines().forEach(machine -> machine.slots = CORES);
        engine.jitterPercent = JITTER_PERCENT;
        engine.offerMillis = OFFER_MILLIS;
        engine.repeatsSetAside = true;
        engine.mapCost = stripes -> scanMillis(stripes, CORES) / scanMillis(1, CORES);
        engine.setAsideMapCost = stripes -> setAsideMapMillis(stripes) / scanMillis(1, CORES);
        engine.taskMillis = (open, task) -> {
            int round = open.job.roundOf(task);
            // A reduce reads from every disk of its site, and a map's neighbours are as busy as the site is.
            double sharers = Math.min(CORES, engine.demandAtOffer() / (double) machines);
            double millis = round == 0 ? scanMillis(1, Math.max(1, sharers)) : reduceMillis(round, sharers);
            return Math.round(millis / (1 + JITTER_PERCENT / 200.0));
        };
    }

    // These are a machine's bytes, if its site computes that share of the job's stripes and sets the others aside.

    private double outputBytes(double stripes) {
        return stripes * MAP_OUTPUT_BYTES * STORED_SHARE_OF_SHUFFLE * maps / machines;
    }

    private double setAsideBytes(double stripes) {
        return (1 - stripes) * SPLIT_BYTES * SET_ASIDE_SHARE_OF_INPUT * maps / machines;
    }

    private double copiedBytes(double stripes) {
        return Math.min(outputBytes(stripes), EXCHANGE_BYTES * 3 / 4);
    }

    private static double spilledOf(double bytes) {
        return Math.max(0, bytes - EXCHANGE_BYTES * 7 / 8);
    }

    private double scanMillis(double stripes, double sharers) {
        double spilledBytes = spilledOf(outputBytes(stripes) + setAsideBytes(stripes) + copiedBytes(stripes));
        return Math.max(
                CORE_MILLIS[0] * (SCAN_SHARE_OF_MAP + (1 - SCAN_SHARE_OF_MAP) * stripes),
                sharers * (SPLIT_BYTES + spilledBytes * machines / maps) / (MAP_DISK_USE * DISK_BYTES_PER_MILLI));
    }

    /** The site has computed half of the stripes, and their copies have been read. */
    private double setAsideMapMillis(double stripes) {
        double onDisk = Math.min(1, spilledOf(outputBytes(0.5) + setAsideBytes(0.5)) / setAsideBytes(0.5));
        double diskBytes = onDisk * setAsideBytes(1 - stripes)
                + spilledOf((1 - onDisk) * setAsideBytes(0.5) + outputBytes(stripes) + copiedBytes(stripes));
        double machineMillis = Math.max(
                diskBytes / (MAP_DISK_USE * DISK_BYTES_PER_MILLI), copiedBytes(stripes) / NETWORK_BYTES_PER_MILLI);
        return Math.max(stripes * CORE_MILLIS[0] * SET_ASIDE_SHARE_OF_MAP, CORES * machineMillis * machines / maps);
    }

    /** What was not copied early is taken to come from the disks, which are slower than the network. */
    private double reduceMillis(int round, double sharers) {
        double pulledBytes = inputBytes(round)
                * STORED_SHARE_OF_SHUFFLE
                * (round == 1 ? 1 - copiedBytes(0.5) / outputBytes(0.5) : 1);
        return Math.max(
                CORE_MILLIS[round] * inputBytes(round) / TARGET.inputBytes(round),
                sharers * pulledBytes / (REDUCE_DISK_USE * DISK_BYTES_PER_MILLI));
    }

    private double inputBytes(int round) {
        return round == 1
                ? (double) MAP_OUTPUT_BYTES * maps / partitions
                : TOTALS_BYTES * (double) REDUCES_PER_SUBTOTAL;
    }
}
