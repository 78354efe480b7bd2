package io.quorate.kernel;

import java.util.Arrays;

/**
 * Offset-value codes. A record is read as digits: its partition, its key in sixes of bytes, and its value
 * likewise. Its code, relative to a record that is not greater, tells where they first differ and how:
 *
 * <pre>| digits that are left to the limit (7 bits) | six bytes (48 bits) | bytes left, at most 6 (3 bits) |</pre>
 *
 * Of two records with different codes relative to the same one, the smaller code comes first, and the other's
 * code holds relative to the winner too. So a merge never compares again what it has once found equal.
 */
final class OrderCodes {
    /** The records are equal, as far as codes can tell. */
    static final long ALIKE = 0;

    /** Beyond some hundred equal bytes, the JDK's vector comparison is quicker than digits. */
    private static final int MAX_DIGITS = 64;

    private static final int DIGIT_BYTES = 6;
    private static final int LEFT_BITS = 3;
    private static final int DIGIT_BITS = DIGIT_BYTES * Byte.SIZE + LEFT_BITS;

    private OrderCodes() {}

    /** Relative to a record that would come before every partition. */
    static long first(Cursor record) {
        return code(0, record.partition);
    }

    /**
     * The digit is always the record's own, even if a flip before the checksum has left a run out of order. Such a
     * run then yields a wrong result, which loses its vote, and not an exception, which would only be retried.
     */
    static long after(Cursor previous, Cursor record) {
        return previous.partition != record.partition ? first(record) : difference(record, previous, 1, false);
    }

    /**
     * For two records with the same code: the code of the greater relative to the smaller, negated if the greater is
     * {@code right}. {@link #ALIKE} if only {@link Cursor#compareWith} can tell.
     */
    static long breakTie(Cursor left, Cursor right, long code) {
        int firstDigit = MAX_DIGITS - (int) (code >>> DIGIT_BITS) + 1;
        return difference(left, right, firstDigit + equalKeyDigits(left, right, firstDigit), true);
    }

    /** Most ties are between equal keys, which the JDK's vector comparison gets through in one step. */
    private static int equalKeyDigits(Cursor left, Cursor right, int firstDigit) {
        int offset = (firstDigit - 1) * DIGIT_BYTES;
        if (offset >= Math.min(left.keyLength, right.keyLength)) {
            return 0;
        }
        int equalBytes = Arrays.mismatch(
                left.array,
                left.keyOffset + offset,
                left.valueOffset(),
                right.array,
                right.keyOffset + offset,
                right.valueOffset());
        return equalBytes < 0 ? (left.keyLength - offset) / DIGIT_BYTES + 1 : equalBytes / DIGIT_BYTES;
    }

    /** The records are equal before the given digit, so up to there their keys end at the same place, or not yet. */
    private static long difference(Cursor left, Cursor right, int firstDigit, boolean ofGreater) {
        int index = firstDigit;
        int offset = (index - 1) * DIGIT_BYTES;
        for (; offset <= left.keyLength && index < MAX_DIGITS; index++, offset += DIGIT_BYTES) {
            long leftDigit = digit(left.array, left.keyOffset + offset, left.keyLength - offset);
            long rightDigit = digit(right.array, right.keyOffset + offset, right.keyLength - offset);
            if (leftDigit != rightDigit) {
                return ofGreater ? signedCode(index, leftDigit, rightDigit) : code(index, leftDigit);
            }
        }
        offset -= (left.keyLength / DIGIT_BYTES + 1) * DIGIT_BYTES;
        for (; offset <= left.valueLength && index < MAX_DIGITS; index++, offset += DIGIT_BYTES) {
            long leftDigit = digit(left.array, left.valueOffset() + offset, left.valueLength - offset);
            long rightDigit = digit(right.array, right.valueOffset() + offset, right.valueLength - offset);
            if (leftDigit != rightDigit) {
                return ofGreater ? signedCode(index, leftDigit, rightDigit) : code(index, leftDigit);
            }
        }
        return ALIKE;
    }

    private static long digit(byte[] array, int offset, int bytesLeft) {
        long bytes = Records.prefix(array, offset, bytesLeft) >>> (Long.SIZE - DIGIT_BYTES * Byte.SIZE);
        return bytes << LEFT_BITS | Math.min(bytesLeft, DIGIT_BYTES);
    }

    private static long signedCode(int index, long leftDigit, long rightDigit) {
        // Without a branch, which would be mispredicted half of the time.
        long rightIsGreater = (leftDigit - rightDigit) >> 63;
        long code = code(index, leftDigit ^ ((leftDigit ^ rightDigit) & rightIsGreater));
        return (code ^ rightIsGreater) - rightIsGreater;
    }

    private static long code(int index, long digit) {
        return (long) (MAX_DIGITS - index) << DIGIT_BITS | digit;
    }
}
