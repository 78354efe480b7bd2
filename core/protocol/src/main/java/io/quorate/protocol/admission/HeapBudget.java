package io.quorate.protocol.admission;

/**
 * Divides a coordinator's heap, so that all limits can be reached at once beside f liars. What does not grow with the heap
 * is set aside first. Every other limit is a fraction of one unit, which is as large as the rest allows.
 */
public record HeapBudget(long unitBytes) {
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

    /** The collector needs a tenth of the heap to work in. Tidying takes a twentieth, and the console's listings a sixteenth. */
    private static final double USABLE_SHARE = 1 - 1.0 / 10 - 1.0 / 20 - 1.0 / 16;

    /** For a heap as {@link Runtime#maxMemory} gives it. */
    public static HeapBudget of(long heapBytes, int sites, int faults) {
        double units = (heapBytes * USABLE_SHARE - fixedBytes(sites, faults)) / STANDARD.sharedBytes(faults);
        return new HeapBudget(Math.max(LEAST.unitBytes, (long) (units * STANDARD.unitBytes)));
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
