package io.quorate.kernel;

/**
 * Offset-value codes. A record is read as digits: its partition, its key in sixes of bytes, and its value
 * likewise. Its code, relative to a record that is not greater, tells where they first differ and how:
 *
 * <pre>| 0 | digits that are left to the limit | six bytes (48 bits) | bytes left, at most 6 (3 bits) | free bits |</pre>
 *
 * Of two records with different codes relative to the same one, the smaller code comes first, and the other's
 * code holds relative to the winner too. So a merge looks at records only where codes are equal.
 */
final class OrderCodes {
    /** The records are equal, as far as codes can tell. */
    static final long ALIKE = 0;

    /** The more bits are free, the fewer digits can be counted: with so many, 84 bytes' worth. */
    static final int MAX_FREE_BITS = 8;

    /** Beyond some hundred equal bytes, the JDK's vector comparison is quicker than codes. */
    private static final int MAX_DIGITS = 64;

    private static final int DIGIT_BYTES = 6;
    private static final int LEFT_BITS = 3;
    private static final int DIGIT_BITS = DIGIT_BYTES * Byte.SIZE + LEFT_BITS;

    private final int freeBits;
    private final int digitLimit;

    /** @param freeBits how many of each code's lowest bits are zero, and so left to the caller */
    OrderCodes(int freeBits) {
        this.freeBits = freeBits;
        this.digitLimit = (int) Math.min(MAX_DIGITS, Long.MAX_VALUE >> DIGIT_BITS >> freeBits);
    }

    /** Relative to a record that would come before every partition. */
    long first(Cursor record) {
        return code(0, record.partition);
    }

    /** Relative to a record of its partition whose key has another first digit. */
    long ofKeyStart(Cursor record) {
        return code(1, digit(record.array, record.keyOffset, record.keyLength));
    }

    /**
     * For two records of one partition. The digit is always the record's own, even if a flip before the checksum has
     * left a run out of order. Such a run then yields a wrong result, which loses its vote, and not an exception, which
     * would only be retried.
     */
    long after(Cursor previous, Cursor record) {
        return difference(record, previous, false);
    }

    /**
     * For two records with the same code: the code of the greater relative to the smaller, negated if the greater is
     * {@code right}. {@link #ALIKE} if only {@link Cursor#compareWith} can tell.
     */
    long breakTie(Cursor left, Cursor right) {
        return difference(left, right, true);
    }

    private long difference(Cursor left, Cursor right, boolean ofGreater) {
        int leftOffset = left.keyOffset;
        int rightOffset = right.keyOffset;
        int leftLength = left.keyLength;
        int rightLength = right.keyLength;
        int index = 1;
        int common = commonBytes(left, leftOffset, right, rightOffset, Math.min(leftLength, rightLength));
        if (common == leftLength && common == rightLength) {
            index += common / DIGIT_BYTES + 1;
            leftOffset += common;
            rightOffset += common;
            leftLength = left.valueLength;
            rightLength = right.valueLength;
            common = commonBytes(left, leftOffset, right, rightOffset, Math.min(leftLength, rightLength));
            if (common == leftLength && common == rightLength) {
                return ALIKE;
            }
        }
        int equalDigits = common / DIGIT_BYTES;
        index += equalDigits;
        if (index >= digitLimit) {
            return ALIKE;
        }
        int skipped = equalDigits * DIGIT_BYTES;
        long leftDigit = digit(left.array, leftOffset + skipped, leftLength - skipped);
        return ofGreater
                ? signedCode(index, leftDigit, digit(right.array, rightOffset + skipped, rightLength - skipped))
                : code(index, leftDigit);
    }

    private int commonBytes(Cursor left, int leftOffset, Cursor right, int rightOffset, int length) {
        return Records.commonBytes(
                left.array, leftOffset, right.array, rightOffset, Math.min(length, digitLimit * DIGIT_BYTES));
    }

    private static long digit(byte[] array, int offset, int bytesLeft) {
        long bytes = Records.prefix(array, offset, bytesLeft) >>> (Long.SIZE - DIGIT_BYTES * Byte.SIZE);
        return bytes << LEFT_BITS | Math.min(bytesLeft, DIGIT_BYTES);
    }

    private long signedCode(int index, long leftDigit, long rightDigit) {
        // Without a branch, which would be mispredicted half of the time.
        long rightIsGreater = (leftDigit - rightDigit) >> 63;
        long code = code(index, leftDigit ^ ((leftDigit ^ rightDigit) & rightIsGreater));
        return (code ^ rightIsGreater) - rightIsGreater;
    }

    private long code(int index, long digit) {
        return ((long) (digitLimit - index) << DIGIT_BITS | digit) << freeBits;
    }
}
