package io.quorate.protocol.admission;

/**
 * Divides a coordinator's heap, so that all limits can be reached at once beside f liars. What does not grow with the heap
 * is set aside first. Every other limit is a fraction of one unit, which is as large as the rest allows.
 *
 * <p>Those limits decide only what a site newly accepts. What is bound already must stay usable, so it may take more.
 *
 * @param boundUnitBytes the unit for what is bound already: the whole heap, by which former releases accepted work
 */
public record HeapBudget(long unitBytes, long boundUnitBytes) {
    /** The launchers' heap gives at least this in a federation of up to twelve sites. */
    public static final HeapBudget STANDARD = new HeapBudget(1L << 30);

    /** With less a site could do no useful work, so a heap that is too small for it gets it all the same. */
    public static final HeapBudget LEAST = new HeapBudget(128L << 20);

    /** The sum of the limits on one peer: journal/bounds-on-a-peer.md. */
    private static final long LIAR_BYTES = 512L << 20;

    /** The queues to and from it, and its votes while it is ahead. */
    private static final long CORRECT_PEER_BYTES = 144L << 20;

    /** Connections, undecided names, caches, failures' texts and the program itself: journal/one-budget-for-the-heap.md. */
    private static final long OWN_BYTES = 432L << 20;

    /** Five bound manifests take at most half of the heap that this leaves. */
    private static final long BESIDE_MANIFESTS_BYTES = 384L << 20;

    /** The collector needs a tenth of the heap to work in. Tidying takes a twentieth, and the console's listings a sixteenth. */
    private static final double USABLE_SHARE = 1 - 1.0 / 10 - 1.0 / 20 - 1.0 / 16;

    /** What is bound gets no more room than what is new. */
    public HeapBudget(long unitBytes) {
        this(unitBytes, unitBytes);
    }

    /** For a heap as {@link Runtime#maxMemory} gives it. */
    public static HeapBudget of(long heapBytes, int sites, int faults) {
        double units = (heapBytes * USABLE_SHARE - fixedBytes(sites, faults)) / STANDARD.sharedBytes(faults);
        return new HeapBudget(
                Math.max(LEAST.unitBytes, (long) (units * STANDARD.unitBytes)),
                Math.max(STANDARD.unitBytes, heapBytes));
    }

    /** The heap that this budget needs. */
    public long heapBytes(int sites, int faults) {
        return (long) ((sharedBytes(faults) + fixedBytes(sites, faults)) / USABLE_SHARE);
    }

    /** For the tasks of all jobs in memory, before they are agreed. */
    public long taskBytes() {
        return unitBytes / 6 * 4;
    }

    /** What one liar adds to those tasks by filling their ballots. */
    public long liarsBallotBytes() {
        return taskBytes() / 2;
    }

    /** For the specifications of the jobs that have not ended. */
    public long specificationBytes() {
        return unitBytes / 16;
    }

    /** For what datasets and ended jobs leave in memory for good. */
    public long permanentBytes() {
        return unitBytes / 4;
    }

    /** For the requests and answers of all clients. They can wait, so a large heap gives a flood no more. */
    public long callBytes() {
        return Math.min(unitBytes, STANDARD.unitBytes) / 4;
    }

    /** For one manifest, or one listing of a dataset's files. */
    public long manifestBytes() {
        return unitBytes / 11;
    }

    /** For the tasks of one job that is bound already. */
    public long boundTaskBytes() {
        return new HeapBudget(boundUnitBytes).taskBytes();
    }

    /** For a dataset that is bound already: 200,000 files in a heap of 1 GiB, and a million in 4 GiB. */
    public long boundManifestBytes() {
        return Math.max(manifestBytes(), (boundUnitBytes - BESIDE_MANIFESTS_BYTES) / 10);
    }

    private long sharedBytes(int faults) {
        return taskBytes()
                + faults * liarsBallotBytes()
                // Each is held twice, and a high priority has an eighth more.
                + 2 * (specificationBytes() + specificationBytes() / 8)
                + permanentBytes()
                // A request is copied as it is parsed.
                + 2 * callBytes()
                // The cache, and the four lists of a check of the input.
                + 5 * manifestBytes();
    }

    private static long fixedBytes(int sites, int faults) {
        return OWN_BYTES + faults * LIAR_BYTES + (sites - 1 - faults) * CORRECT_PEER_BYTES;
    }
}
