package io.quorate.kernel;

/** An experiment. */
public final class Knobs {
    public static int read, block, touch, fetch, stretch, lines, full, deal;

    static { reset(); }

    public static void reset() { read = 4; block = 128; touch = 1; fetch = 1; stretch = 32; lines = 256; full = 64; deal = 16; }
}
