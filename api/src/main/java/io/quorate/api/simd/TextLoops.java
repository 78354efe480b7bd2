package io.quorate.api.simd;

/** {@link PlainLoops} defines the results. Cursors and ends are indexes into the text, which the caller has checked. */
public interface TextLoops {
    /** One vector of AVX-512 or two of AVX2, and the bits of a long. */
    int WINDOW_BYTES = 64;

    int NUMBERS = WINDOW_BYTES / Long.BYTES;

    /** The array must go on for so long after the last line's end, since whole windows are loaded. */
    int SLACK_BYTES = 2 * WINDOW_BYTES;

    /** The cursor of a line that did not match. */
    int DROPPED = -1;

    /** The first such line from this one on, or else the count. */
    static int nextDropped(int[] cursors, int from, int count) {
        int line = from == 0 && !hasDropped(cursors, count) ? count : from;
        while (line < count && cursors[line] != DROPPED) {
            line++;
        }
        return Math.min(line, count);
    }

    /** Unlike a search, this becomes vector instructions. */
    private static boolean hasDropped(int[] cursors, int count) {
        int all = 0;
        for (int line = 0; line < count; line++) {
            all |= cursors[line];
        }
        return all < 0;
    }

    /** How many bytes an instruction takes on this processor. */
    int widthBytes();

    /**
     * Writes the indexes of the LFs in so many whole windows, and returns how many. The entry after those becomes
     * zero if every byte is ASCII and none is below the tab, and otherwise one.
     */
    int findLineFeeds(byte[] text, int from, int windows, int[] positions);

    /** The windows are scratch: one for each line, and one more. */
    void read(PictureTables picture, byte[] text, int[] cursors, int[] ends, int count, byte[] windows, long[] numbers);

    void requireInRest(byte wanted, int times, byte[] text, int[] cursors, int[] ends, int count);
}
