package io.quorate.kernel.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.api.Plan;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * What a kind of job accepts as text. It looks at a file's head, and further only if the first line is longer.
 * {@link TextScan} watches the rest.
 */
enum TextCheck {
    /** For a mapper of ordinary lines. */
    LINES,
    /** For a mapper that finds its own records, which may end at a CR as they do in Hadoop. */
    OWN_RECORDS,
    /** For a mapper that judges lines of any bytes. No line can make a file binary, nor one line make it UTF-16. */
    BYTE_LINES,
    /** For such a mapper in a job that judges files. Its own rule finds a file in another encoding, and has a limit. */
    JUDGED_LINES;

    static TextCheck ofLines(Plan plan) {
        if (!plan.hasByteLines()) {
            return LINES;
        }
        return plan.judgesFiles() ? JUDGED_LINES : BYTE_LINES;
    }

    /** Whether a field may hold any bytes, even those of a compressed file. */
    boolean takesAnyBytes() {
        return this == BYTE_LINES || this == JUDGED_LINES;
    }

    /** Opens the content at its start. */
    @FunctionalInterface
    interface Opener {
        InputStream open() throws IOException;
    }

    private static final String CARRIAGE_RETURNS_ALONE =
            "has CRs and no LF, so all of it would be one line. Convert its"
                    + " line ends to LF or CRLF and make a new dataset, or declare Plan.byteLines() if CR is data";

    static final String ZERO_AT_LINE_END = "has a zero byte where a line starts or ends, so some of it is UTF-16,"
            + " UTF-32 or damaged. Convert it to UTF-8 and make a new dataset. If zeros are data, declare Plan.byteLines(),"
            + " or give sort and wordcount -D byte.lines=true";

    private static final String BINARY = "is not text: it is binary, encrypted, or UTF-16 without a byte order mark."
            + " Convert it to UTF-8 and make a new dataset, or use a job that declares Plan.rawInput()";

    /** A line of four characters or more, 64 characters, or short lines up to the end: all UTF-8 and without controls. */
    private static final Pattern TEXT_START = Pattern.compile("\\z|P{4,64}\\r?\\n|[P\\r\\n]{64}|[P\\r\\n]{0,64}\\n\\z"
            .replace("P", "[^\\x00-\\x08\\x0a-\\x1f\\x7f\\ufffd]"));

    /** Four bytes for each of those characters. */
    private static final int TEXT_START_BYTES = 4 * 66;

    /** UTF-16 and UTF-32 have other bytes between so many of ASCII. */
    private static final Pattern LONG_ASCII_LINE = Pattern.compile("(\\A(\\xef\\xbb\\xbf)?|\\n)[ -~]{64}");

    /** Whether the head is empty, or starts too plainly for a suffix or for later bytes to speak against it. */
    static boolean startsAsText(byte[] head) {
        return TEXT_START
                .matcher(new String(head, 0, Math.min(head.length, TEXT_START_BYTES), UTF_8))
                .lookingAt();
    }

    /** @param name the file's path without the suffixes of the compressions that were decoded */
    void requireInHead(String path, String name, byte[] head) {
        refuse(path, problemIn(name, head, head.length < DatasetFile.CHUNK_BYTES));
    }

    /** If the head has no line's end, only the end of the first line can show CRs alone, or UTF-16 without a mark. */
    void requireInFirstLine(String path, byte[] head, Opener opener) throws IOException {
        if (takesAnyBytes() || head.length < DatasetFile.CHUNK_BYTES || has(head, '\n')) {
            return;
        }
        try (InputStream content = opener.open()) {
            boolean hasCarriageReturn = false;
            for (byte[] chunk = content.readNBytes(head.length);
                    chunk.length > 0;
                    chunk = content.readNBytes(head.length)) {
                if (has(chunk, '\n')) {
                    refuse(path, WideEncodings.withoutMark(head, chunk).map(TextCheck::inWideEncoding));
                    return;
                }
                hasCarriageReturn |= has(chunk, '\r');
            }
            if (this == LINES && hasCarriageReturn) {
                throw new UnreadableInputException(path, CARRIAGE_RETURNS_ALONE);
            }
        }
    }

    /** @param isWhole whether the head is all of the content */
    Optional<String> problemIn(String name, byte[] head, boolean isWhole) {
        Optional<String> format = ForeignFormats.of(name, head);
        if (format.isPresent()) {
            return Optional.of(
                    "is in the format " + format.get() + ", which this job does not read. Convert it to plain"
                            + " text, which may be compressed, or use a job that reads " + format.get());
        }
        if (this == JUDGED_LINES
                || (this == BYTE_LINES
                        && LONG_ASCII_LINE.matcher(new String(head, ISO_8859_1)).find())) {
            return Optional.empty();
        }
        Optional<String> encoding = WideEncodings.ofMark(head).or(() -> WideEncodings.withoutMark(head));
        if (encoding.isPresent()) {
            return encoding.map(TextCheck::inWideEncoding);
        }
        if (this != BYTE_LINES && !startsAsText(head) && isBinary(head)) {
            return Optional.of(BINARY);
        }
        boolean isOneLine = this == LINES && isWhole && !has(head, '\n');
        return isOneLine && has(head, '\r') ? Optional.of(CARRIAGE_RETURNS_ALONE) : Optional.empty();
    }

    /**
     * Binary data is mostly zeros, or else no UTF-8 and rich in controls that text has no use for. Those are 4% of random
     * bytes. They leave out Hive's separators, ASCII's own, and the escapes of terminals and of ISO 2022.
     */
    private static boolean isBinary(byte[] head) {
        int zeros = 0;
        int unusedControls = 0;
        for (byte next : head) {
            zeros += next == 0 ? 1 : 0;
            unusedControls += next >= 0x10 && next <= 0x19 ? 1 : 0;
        }
        return zeros > Math.max(256, head.length * 3 / 4)
                || (unusedControls > Math.max(2, head.length / 100)
                        && new String(head, UTF_8)
                                        .chars()
                                        .filter(each -> each == '\ufffd')
                                        .count()
                                > 1);
    }

    private static String inWideEncoding(String encoding) {
        return "is in the format " + encoding + ", which this job does not read. Convert it to UTF-8, as iconv -f "
                + encoding + " -t UTF-8 does, and make a new dataset";
    }

    private static void refuse(String path, Optional<String> problem) {
        if (problem.isPresent()) {
            throw new UnreadableInputException(path, problem.get());
        }
    }

    static boolean has(byte[] bytes, char wanted) {
        return new String(bytes, ISO_8859_1).indexOf(wanted) >= 0;
    }
}
