package io.quorate.kernel;

/**
 * How a task may cut its segments, so that a reduce can take a large partition in ranges that each fit in its memory.
 * It changes no digest, and the tasks of a round need not agree on where they cut.
 *
 * @param slices how many a segment may have. It is a power of two
 * @param tasks how many tasks the round has, from which each estimates the size of a whole partition
 */
public record Slicing(int slices, int tasks) {
    public static final Slicing NONE = new Slicing(1, 1);

    public Slicing {
        if (Integer.bitCount(slices) != 1 || tasks < 1) {
            throw new IllegalArgumentException(tasks + " tasks cannot cut their segments into " + slices + " slices");
        }
    }
}
