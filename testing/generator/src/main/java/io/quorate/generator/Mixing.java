package io.quorate.generator;

/** Randomness as a function of a number, so that any line can be made without the lines before it. */
final class Mixing {
    private Mixing() {}

    /** SplitMix64's step. It is a bijection, which is what keeps the uetrs of a set distinct. */
    static long mix(long value) {
        long mixed = value + 0x9e3779b97f4a7c15L;
        mixed = (mixed ^ (mixed >>> 30)) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
        return mixed ^ (mixed >>> 31);
    }

    /** Where {@code index} lands in the permutation of {@code [0, size)} that {@code key} picks. */
    static long shuffle(long index, long size, long key) {
        int bits = Long.SIZE - Long.numberOfLeadingZeros(size);
        long mask = (1L << bits) - 1;
        int shift = (bits + 1) / 2;
        long value = index;
        // Each step permutes [0, 2^bits). Repeating them until the value is in range permutes the range.
        do {
            value = ((value + key) * 0xbf58476d1ce4e5b9L) & mask;
            value ^= value >>> shift;
            value = ((value + (key >>> 23)) * 0x94d049bb133111ebL) & mask;
            value ^= value >>> shift;
        } while (value >= size);
        return value;
    }
}
