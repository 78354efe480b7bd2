package io.quorate.kernel;

/** An experiment. */
public final class Knobs {
    public static int map, reduce, block, lines, spare, gather, read;

    static { reset(); }

    public static void reset() { map = 1; reduce = 8; block = 0; lines = 256; spare = 6; gather = 256; }
}
