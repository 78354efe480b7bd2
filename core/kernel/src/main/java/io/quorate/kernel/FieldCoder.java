package io.quorate.kernel;

import io.quorate.api.PairWidth;

/**
 * Writes one field's column for a {@link Packer}, as a dictionary and a code for each record. Little-endian:
 *
 * <pre>
 * | values (5 bits), width - 1 (3 bits) | values (1), if they are {@link #MANY_VALUES} or more |
 * | whether any is escaped (1 bit), how many bytes all share at their end (3 bits) and start (4 bits) | those at the start, end |
 * | the rest of each value | codes, in as few bits as count the values, filled up with zeros | escaped values, whole |
 * </pre>
 *
 * Whether a value is new to a small piece is a coin toss, and a branch on it costs more than all else. So the values of
 * earlier pieces stay known, and each piece picks out its own.
 */
final class FieldCoder {
    /** The code of a value that has found no place in the dictionary. If any has it, all codes have eight bits. */
    static final int ESCAPED = 0xFF;

    static final int MANY_VALUES = 31;
    static final int HAS_ESCAPES = 0x80;

    /** In a larger piece few values are new. */
    private static final int FEW_RECORDS = 128;

    private static final int SLOT_BITS = 11;

    /** Values that were made to collide are escaped, instead of making the search slow. */
    private static final int MAX_PROBES = 4;

    private static final long ODD_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final int width;
    private final int stride;
    private final PairLoops loops;

    /** The numbers of the known values, by their hash. A free slot has zero, which is no harm, since the value is compared. */
    private final byte[] slots = new byte[1 << SLOT_BITS];

    // By number.
    private final long[] values = new long[ESCAPED + 1];
    private final short[] slotsInUse = new short[ESCAPED];
    private final byte[] codeByNumber = new byte[Long.SIZE];

    /** The piece's dictionary, where that is not all of the values. */
    private final long[] picked = new long[Long.SIZE];

    private int known;
    private int escaped;

    /** By record, its value's number and then its code. Eight bytes follow. */
    private byte[] codes = {};

    FieldCoder(int width, PairWidth ofPair) {
        this.width = width;
        this.stride = Records.size(ofPair);
        this.loops = PairLoops.of(ofPair);
    }

    static int slotOf(long value) {
        return (int) ((value * ODD_MULTIPLIER) >>> (Long.SIZE - SLOT_BITS));
    }

    static int bitsFor(int values) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(values - 1);
    }

    /**
     * Returns where the column ends, and may write eight bytes beyond that. If the plain column is as short, it writes nothing.
     *
     * @param first where the first record has the field
     */
    int write(byte[] records, int first, int count, byte[] target, int start) {
        if (codes.length < count + Long.BYTES) {
            codes = new byte[2 * count + Long.BYTES];
        }
        if (count <= FEW_RECORDS && known <= Long.SIZE) {
            lookUp(records, first, count);
            if (known <= Long.SIZE && escaped == 0) {
                return write(picked, pick(count), records, first, count, target, start);
            }
        }
        while (known > 0) {
            slots[slotsInUse[--known]] = 0;
        }
        lookUp(records, first, count);
        return write(values, known, records, first, count, target, start);
    }

    private void lookUp(byte[] records, int first, int count) {
        escaped = 0;
        long mask = Records.maskOfBytes(width);
        for (int index = 0; ; index++) {
            index = known == 0 ? 0 : loops.lookUp(slots, values, mask, records, first, index, count, codes);
            if (index == count) {
                return;
            }
            codes[index] = (byte) findOrAdd(Records.readLittle(records, first + index * stride) & mask);
        }
    }

    private int findOrAdd(long value) {
        for (int probe = 0; probe < MAX_PROBES; probe++) {
            int slot = (slotOf(value) + probe) & (slots.length - 1);
            int number = slots[slot] & 0xFF;
            boolean isFree = known == 0 || slotsInUse[number] != slot;
            if (!isFree && values[number] == value) {
                return number;
            }
            if (isFree && known < ESCAPED) {
                slots[slot] = (byte) known;
                slotsInUse[known] = (short) slot;
                values[known] = value;
                return known++;
            }
        }
        escaped++;
        return ESCAPED;
    }

    /** Returns how many values are used. */
    private int pick(int count) {
        long used = 0;
        for (int index = 0; index < count; index++) {
            used |= 1L << codes[index];
        }
        int size = 0;
        for (long left = used; left != 0; left &= left - 1) {
            int number = Long.numberOfTrailingZeros(left);
            codeByNumber[number] = (byte) size;
            picked[size++] = values[number];
        }
        for (int index = 0; index < count; index++) {
            codes[index] = codeByNumber[codes[index] & (Long.SIZE - 1)];
        }
        return size;
    }

    private int write(long[] dictionary, int size, byte[] records, int first, int count, byte[] target, int start) {
        long differences = 0;
        for (int code = 1; code < size; code++) {
            differences |= dictionary[code] ^ dictionary[0];
        }
        int leading = Math.min(width, Long.numberOfTrailingZeros(differences) / Byte.SIZE);
        int restEnd = Math.max(leading, Long.BYTES - Long.numberOfLeadingZeros(differences) / Byte.SIZE);
        int rest = restEnd - leading;
        int bits = escaped > 0 ? Byte.SIZE : bitsFor(size);
        int codeBytes = (count * bits + 7) / Byte.SIZE;
        if (2 + width + (size - 1) * rest + codeBytes + escaped * width >= count * width) {
            return start;
        }
        int at = start;
        target[at++] = (byte) (Math.min(size, MANY_VALUES) << Packer.WIDTH_BITS | (width - 1));
        if (size >= MANY_VALUES) {
            target[at++] = (byte) size;
        }
        target[at++] = (byte) ((escaped > 0 ? HAS_ESCAPES : 0) | (width - restEnd) << 4 | leading);
        Records.writeLittle(target, at, dictionary[0]);
        Records.writeLittle(target, at + leading, dictionary[0] >>> (Byte.SIZE * restEnd));
        at += width - rest;
        for (int code = 0; code < size; code++, at += rest) {
            Records.writeLittle(target, at, dictionary[code] >>> (Byte.SIZE * leading));
        }
        writeCodes(count, bits, target, at);
        at += codeBytes;
        for (int index = 0; escaped > 0 && index < count; index++) {
            if (codes[index] == (byte) ESCAPED) {
                Records.writeLittle(target, at, Records.readLittle(records, first + index * stride));
                at += width;
            }
        }
        return at;
    }

    /** Eight codes at a time: neighbours close up into pairs, fours and eights. */
    private void writeCodes(int count, int bits, byte[] target, int start) {
        Records.writeLittle(codes, count, 0);
        int gap = Byte.SIZE - bits;
        for (int index = 0, at = start; index < count; index += Long.BYTES, at += bits) {
            long word = Records.readLittle(codes, index);
            word = (word & 0x00FF_00FF_00FF_00FFL) | (word & 0xFF00_FF00_FF00_FF00L) >>> gap;
            word = (word & 0x0000_FFFF_0000_FFFFL) | (word & 0xFFFF_0000_FFFF_0000L) >>> (2 * gap);
            word = (word & 0x0000_0000_FFFF_FFFFL) | (word & 0xFFFF_FFFF_0000_0000L) >>> (4 * gap);
            Records.writeLittle(target, at, word);
        }
    }
}
