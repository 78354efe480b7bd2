package io.quorate.faults.engine;

import java.util.stream.IntStream;

/**
 * One machine's way of being wrong. A machine repeats its own mistake on a task, as a bad core does,
 * and no two machines make the same one: equal mistakes would outvote the truth, and prove nothing.
 *
 * @param choice which of the positions that may be changed
 * @param mask the bits to flip there
 */
record Flip(int choice, int mask) {
    // The eighth bit would break a varint, and with it the framing.
    private static final int BITS = 7;

    private static final int[] WIDER_MASKS = IntStream.range(1, 1 << BITS)
            .filter(mask -> Integer.bitCount(mask) > 1)
            .toArray();

    /** A single bit, unless there are too few bytes to give each machine a bit of its own. */
    static Flip of(int machineOrdinal, int salt, int positions) {
        long singleBits = (long) BITS * positions;
        if (machineOrdinal < singleBits) {
            return new Flip(
                    Math.floorMod((long) salt + machineOrdinal / BITS, positions), 1 << (machineOrdinal % BITS));
        }
        int beyond = (int) (machineOrdinal - singleBits);
        return new Flip(beyond / WIDER_MASKS.length % positions, WIDER_MASKS[beyond % WIDER_MASKS.length]);
    }
}
