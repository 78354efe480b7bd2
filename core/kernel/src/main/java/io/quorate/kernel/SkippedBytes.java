package io.quorate.kernel;

import java.io.IOException;

/**
 * Checks bytes that a decoder passes over: a skippable frame of zstd, or a name, comment or extra field of gzip. A few
 * bytes before and after a text can make all of it such a field, and its lines would be neither used nor rejected.
 */
final class SkippedBytes {
    /** The indexes that real tools keep there have no such run. */
    private static final int LEAST_TEXT_BYTES = 32;

    private int run;
    private boolean hasText;
    private boolean hasLineFeed;

    /** Throws once the bytes have held a LF, and a run of ASCII text. */
    void check(byte[] bytes, int length) throws IOException {
        for (int index = 0; index < length; index++) {
            byte next = bytes[index];
            run = next >= ' ' || next == '\n' || next == '\r' || next == '\t' ? run + 1 : 0;
            hasText |= run >= LEAST_TEXT_BYTES;
            hasLineFeed |= next == '\n';
        }
        if (hasText && hasLineFeed) {
            throw new IOException("it has lines in a header or frame that decoding would skip");
        }
    }
}
