package io.quorate.exchange;

/**
 * Brings small cells into the core's cache before they are copied. Each lies apart from the others, behind an index of its own, so one
 * after another they would cost five misses each. Here each step is taken for many outputs, and the core waits for all at once. For one thread.
 */
final class Prefetcher {
    static final int OUTPUTS = 32;

    /** The core's own prefetcher keeps up with anything longer. */
    private static final int MOST_BYTES = 8 << 10;

    private final Arena arena;
    private final Body.InMemory[] bodies = new Body.InMemory[OUTPUTS];
    private final int[] entries = new int[OUTPUTS];

    /** Keeps the compiler from dropping the reads. */
    int sink;

    Prefetcher(Arena arena) {
        this.arena = arena;
    }

    /** For the share's outputs from the first on. The caller has pinned the arena. */
    void fetch(Shares.Known share, int first, int place, int endPlace) {
        int count = 0;
        for (int index = first; index < Math.min(first + OUTPUTS, share.size()); index++) {
            Output output = share.output(index);
            bodies[count] = output == null ? null : output.memory;
            count += bodies[count] == null ? 0 : 1;
        }
        for (int each = 0; each < count; each++) {
            entries[each] = bodies[each].index().guess(place);
        }
        int sum = 0;
        for (int each = 0; each < count; each++) {
            sum += bodies[each].index().touch(entries[each]);
        }
        try {
            for (int each = 0; each < count; each++) {
                PlaceIndex index = bodies[each].index();
                long start = index.offset(index.find(place));
                long end = Math.min(start + MOST_BYTES, index.offset(index.find(endPlace)));
                sum += arena.touch(bodies[each].pages(), start, end);
            }
        } catch (Damage foundAgainSoon) {
            sum++;
        }
        sink = sum;
        java.util.Arrays.fill(bodies, null);
    }
}
