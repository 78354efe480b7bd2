package io.quorate.kernel;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds compressed data that was appended to text, by a whole header at the start of a line. A header inside a line does
 * not count, since a valid line may hold any bytes in a field.
 */
final class AppendedStreams {
    /** No header below is longer. */
    static final int HEADER_BYTES = 17;

    /** Each descriptor without a dictionary or a reserved bit, then the window and the content's size that it announces. */
    private static final String ZSTD_FRAME = "\\x28\\xb5\\x2f\\xfd("
            + "([\\x00\\x04][\\x00-\\xaf]|[\\x20\\x24].)|([\\x40\\x44][\\x00-\\xaf]|[\\x60\\x64]).{2}"
            + "|([\\x80\\x84][\\x00-\\xaf]|[\\xa0\\xa4]).{4}|([\\xc0\\xc4][\\x00-\\xaf]|[\\xe0\\xe4]).{6}\\x00{2})";

    /** Any type but the reserved one, and at most 128 KiB. */
    private static final String ZSTD_BLOCK = IntStream.range(0, 256)
            .filter(first -> (first & 6) != 6)
            .mapToObj("\\x%02x"::formatted)
            .collect(Collectors.joining("", "[", "](.[\\x00-\\x0f]|\\x00\\x10)"));

    /** Those of gzip, bzip2, zstd, pzstd and xz, with every field that has few values. */
    private static final Pattern HEADER = Pattern.compile(
            "\\x1f\\x8b\\x08[\\x00-\\x1f].{4}[\\x00\\x02\\x04][\\x00-\\x13\\xff]|BZh[1-9]1AY&SY.{4}[\\x00-\\x06]" + "|"
                    + ZSTD_FRAME + ZSTD_BLOCK
                    + "|P\\*M\\x18\\x04\\x00{3}.{4}\\x28\\xb5\\x2f\\xfd|\\xfd7zXZ\\x00\\x00[\\x00\\x01\\x04\\x0a]",
            Pattern.DOTALL);

    /** By a line's first byte: the second byte of the header that starts so, or zero. */
    private static final byte[] SECOND_BYTES = new byte[256];

    static {
        SECOND_BYTES[0x1f] = (byte) 0x8b;
        SECOND_BYTES['B'] = 'Z';
        SECOND_BYTES[0x28] = (byte) 0xb5;
        SECOND_BYTES['P'] = '*';
        SECOND_BYTES[0xfd] = '7';
    }

    private AppendedStreams() {}

    /** Asked for every line, so it looks at one byte of most. The bytes up to {@code limit} may go beyond the line. */
    static boolean startsAt(byte[] bytes, int start, int limit) {
        if (limit - start < 2) {
            return false;
        }
        byte second = SECOND_BYTES[bytes[start] & 0xFF];
        if (second == 0 || second != bytes[start + 1]) {
            return false;
        }
        return HEADER.matcher(new String(bytes, start, Math.min(HEADER_BYTES, limit - start), ISO_8859_1))
                .lookingAt();
    }

    /** Whether a header follows any LF among the first bytes. */
    static boolean isIn(byte[] bytes, int length) {
        for (int index = 0; index < length; index++) {
            if (bytes[index] == '\n' && startsAt(bytes, index + 1, length)) {
                return true;
            }
        }
        return false;
    }

    static UnreadableInputException foundIn(String path) {
        return new UnreadableInputException(
                path, "has compressed data after lines of text. Have the two delivered apart, and make a new dataset");
    }
}
