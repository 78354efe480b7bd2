package io.quorate.kernel.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Recognises UTF-16 and UTF-32 in any script. It asks nothing of Unicode's tables, which differ between JDKs. */
final class WideEncodings {
    /** How far {@link #isAround} looks to either side. */
    static final int NEARBY_BYTES = 32;

    /** Three wide characters of Latin, a wide CRLF, four of another alphabet, or a byte order mark. */
    private static final Pattern WIDE_CHARACTERS = Pattern.compile(
            "(?:[^\\x00]\\x00(?:\\x00\\x00)?){3}|\\r\\x00{1,3}\\n|[^\\x00]([\\x03-\\x06\\x0e])(?:.\\1){3}|\\xff\\xfe|\\xfe\\xff"
                    + "|(?:[^\\x00]{2}\\x00\\x00){3}",
            Pattern.DOTALL);

    /** More wide characters in a row than a table's short fields are likely to imitate, or a whole line of them in either byte order. */
    private static final Pattern WIDE_RUN = Pattern.compile("(?:[^\\x00]\\x00(?:\\x00\\x00)?){6,}|\\r\\x00{1,3}\\n"
            + "|(?:[^\\x00]{2}\\x00\\x00){3,}(?:\\n\\x00)?"
            + "|(?<=\\n)(?:[^\\x00]\\x00(?:\\x00\\x00)?){2,}(?:\\n\\x00|\\z)"
            + "|(?<=\\n)(?:\\x00(?:\\x00\\x00)?[^\\x00]){2,}(?:\\x00{1,3}\\n|\\z)");

    /** A control other than zero and white space, or bytes that are no UTF-8 and were not cut by the stretch's edges. */
    private static final Pattern NO_FIELD_TEXT =
            Pattern.compile("[\\x01-\\x08\\x0e-\\x1f]|[^\\ufffd]\\ufffd+[^\\ufffd]");

    /** Ideographs show only as bytes that are no UTF-8. So do other alphabets in single bytes, so this counts only at a zero beside a LF. */
    private static final int LEAST_BAD_BYTES = 8;

    /** A chance of one in 16 million. */
    private static final int LEAST_EVIDENCE_BITS = 24;

    private WideEncodings() {}

    /** Whether the bytes near {@code index}, among those from {@code start} up to {@code limit}, have a zero and wide text. */
    static boolean isAround(byte[] bytes, int start, int index, int limit) {
        byte[] nearby =
                Arrays.copyOfRange(bytes, Math.max(start, index - NEARBY_BYTES), Math.min(limit, index + NEARBY_BYTES));
        return TextCheck.has(nearby, '\0')
                && (WIDE_CHARACTERS.matcher(new String(nearby, ISO_8859_1)).find()
                        || (index < limit && count(new String(nearby, UTF_8), "\ufffd") >= LEAST_BAD_BYTES))
                && !mayBeFields(nearby, Math.min(index - start, NEARBY_BYTES));
    }

    /** Fields of one character between zeros look like wide text. So amid sound UTF-8, only a run that reaches {@code index} counts. */
    private static boolean mayBeFields(byte[] nearby, int index) {
        return !NO_FIELD_TEXT.matcher(new String(nearby, UTF_8)).find()
                && WIDE_RUN.matcher(new String(nearby, ISO_8859_1))
                        .results()
                        .noneMatch(run -> run.start() <= index && run.end() >= index - 1);
    }

    static Optional<String> ofMark(byte[] head) {
        String start = new String(head, 0, Math.min(head.length, 4), ISO_8859_1);
        if (start.equals("\u00ff\u00fe\0\0") || start.equals("\0\0\u00fe\u00ff")) {
            return Optional.of("UTF-32");
        }
        return start.startsWith("\u00ff\u00fe") || start.startsWith("\u00fe\u00ff")
                ? Optional.of("UTF-16")
                : Optional.empty();
    }

    /** The encoding in which the head makes sense, if it makes none in UTF-8. */
    static Optional<String> withoutMark(byte[] head) {
        // Each wide LF has a zero byte. So this spares all ordinary text the rest.
        if (TextCheck.has(head, '\n') && !TextCheck.has(head, '\0')) {
            return Optional.empty();
        }
        return Stream.of("UTF-32LE", "UTF-32BE", "UTF-16LE", "UTF-16BE")
                .filter(encoding -> isIn(Charset.forName(encoding), head))
                .findFirst();
    }

    /** The same for a head without a LF, together with the later chunk that has the first. */
    static Optional<String> withoutMark(byte[] head, byte[] later) {
        byte[] both = Arrays.copyOf(head, head.length + later.length);
        System.arraycopy(later, 0, both, head.length, later.length);
        return withoutMark(both);
    }

    private static boolean isIn(Charset encoding, byte[] bytes) {
        int unitBytes = "\n".getBytes(encoding).length;
        String text = new String(bytes, 0, bytes.length - bytes.length % unitBytes, encoding);
        // A chunk's edge may cut a character, and a few bad ones prove nothing.
        if (text.isEmpty() || count(text, "\0\ufffd") > text.length() / 100) {
            return false;
        }
        if (unitBytes == 4) {
            return text.codePoints().allMatch(each -> each < 0x40000 || each >= 0xE0000);
        }
        long lineEnds = count(text, "\n\r");
        long lineFeedBytes = count(new String(bytes, ISO_8859_1), "\n");
        // Most alphabets lie below U+2000, so that every other byte is a control.
        long letters = text.chars()
                .filter(unit -> unit < 0x2000 && unit >> 8 != (unit & 0xFF))
                .count();
        boolean isAlphabetic = 3 * letters > 2L * text.length();
        if (lineEnds == 0) {
            return bytes.length % 2 == 0
                    && isNoUtf8(bytes)
                    && ((isAlphabetic && lineFeedBytes == 0) || count(text, " ") > Math.max(1, text.length() / 16));
        }
        // Text in single bytes can have a zero beside a LF too. But then it has such pairs across the units' borders as
        // well, or many other LFs. In UTF-16 those are halves of characters: of ideographs, or of the scripts at
        // U+0A00.
        if (count(new String(bytes, 1, bytes.length - 1, encoding), "\n\r") >= lineEnds) {
            return false;
        }
        if (!isAlphabetic && spellsAsciiBeyondChance(bytes, text)) {
            return false;
        }
        return 2 * lineEnds >= lineFeedBytes
                || (isNoUtf8(bytes) && (isAlphabetic || text.chars().noneMatch(unit -> unit >> 8 == '\n')));
    }

    /**
     * Rows of an even length that end in a zero are also well-formed lines of ideographs. But both bytes of a real one are
     * ASCII once in four, and lower-case letters or spaces once in 32. Kana and punctuation, below U+3100, often are.
     */
    private static boolean spellsAsciiBeyondChance(byte[] bytes, String text) {
        int evidenceBits = text.chars()
                .filter(unit -> unit >= 0x3100)
                .distinct()
                .map(unit -> isLowerCaseOrSpace(unit >> 8) && isLowerCaseOrSpace(unit & 0xFF) ? 5 : 2)
                .sum();
        return evidenceBits >= LEAST_EVIDENCE_BITS
                && !NO_FIELD_TEXT.matcher(new String(bytes, UTF_8)).find();
    }

    private static boolean isLowerCaseOrSpace(int character) {
        return character == ' ' || (character >= 'a' && character <= 'z');
    }

    /** Whether over one in 32 bytes is a control other than white space, or is no part of a character. */
    private static boolean isNoUtf8(byte[] bytes) {
        return new String(bytes, UTF_8)
                        .chars()
                        .filter(each -> each == '\ufffd' || (each < ' ' && "\t\n\r".indexOf(each) < 0))
                        .count()
                > bytes.length / 32;
    }

    private static long count(String text, String wanted) {
        return text.chars().filter(each -> wanted.indexOf(each) >= 0).count();
    }
}
