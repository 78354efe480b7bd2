package io.quorate.kernel;

import java.util.zip.CRC32C;

/**
 * What follows the records in a piece, of a segment or of a spill. Little-endian:
 *
 * <pre>
 * | records, perhaps packed or compressed |
 * | index (4) | length of the records (4) | their CRC-32C (4) | the CRC-32C of those three (4) | flags (1) |
 * </pre>
 *
 * The trailer has a checksum of its own so that no length is believed before it is checked. That one is
 * {@linkplain #markOf marked} with the flags, the task and the partition, so a piece that went astray does not pass.
 *
 * <p>A large job has many segments of a few records. One that is a single packed piece has a brief trailer, whose length is
 * bounded instead: {@code | length of the records (3) | their CRC-32C, marked (4) | flags (1) |}.
 *
 * @param last whether the piece ends its segment
 */
record Trailer(int index, int recordsLength, int recordsChecksum, Coding coding, boolean last) {
    /** How the records are stored, and its flag. */
    enum Coding {
        PLAIN(0),
        COMPRESSED(1),
        PACKED(4);

        private final int flag;

        Coding(int flag) {
            this.flag = flag;
        }

        private static Coding of(int flags) {
            return (flags & PACKED.flag) != 0 ? PACKED : (flags & COMPRESSED.flag) != 0 ? COMPRESSED : PLAIN;
        }
    }

    /** At most. */
    static final int BYTES = 4 * Integer.BYTES + 1;

    private static final int BRIEF_BYTES = Long.BYTES;
    private static final int LAST = 2;

    /** The flags of a brief trailer. No one flip makes them of any others. */
    private static final int BRIEF = 0x78;

    /** From the piece's end to its marked checksum. */
    private static final int MARKED_BYTES = Integer.BYTES + 1;

    /** The bytes are not a piece that this kernel made for this task and partition. */
    static final class Damage extends Exception {
        private static final long serialVersionUID = 1;

        Damage(String problem) {
            super(problem);
        }
    }

    static Trailer of(Frame piece) throws Damage {
        byte[] bytes = piece.bytes();
        int end = piece.offset() + piece.length();
        if (piece.length() < BRIEF_BYTES || (bytes[end - 1] != BRIEF && piece.length() < BYTES)) {
            throw new Damage("a piece is cut short");
        }
        int flags = bytes[end - 1];
        int checksum = Records.readInt(bytes, end - MARKED_BYTES) ^ markOf(piece.task(), piece.partition(), flags);
        boolean isBrief = flags == BRIEF;
        int start = end - (isBrief ? BRIEF_BYTES : BYTES);
        int length = isBrief ? Records.readInt(bytes, start) & 0xFF_FFFF : Records.readInt(bytes, start + 4);
        if (isBrief ? length > Packer.MOST_BYTES : checksum != checksumOfRecords(bytes, start, BYTES - MARKED_BYTES)) {
            throw new Damage("a piece's trailer does not match its checksum");
        }
        if (length <= 0) {
            throw new Damage("a piece has no records");
        }
        return new Trailer(
                isBrief ? 0 : Records.readInt(bytes, start),
                length,
                isBrief ? checksum : Records.readInt(bytes, start + 8),
                isBrief ? Coding.PACKED : Coding.of(flags),
                isBrief || (flags & LAST) != 0);
    }

    /** Changes the mark by the difference that the task makes, so a wrong checksum stays wrong. */
    static void renumber(Frame piece, int newTask) {
        if (piece.length() >= MARKED_BYTES) {
            int at = piece.offset() + piece.length() - MARKED_BYTES;
            int difference = markOf(piece.task(), 0, 0) ^ markOf(newTask, 0, 0);
            Records.writeInt(piece.bytes(), at, Records.readInt(piece.bytes(), at) ^ difference);
        }
    }

    /** Returns the piece that the body and this trailer make. The array has room for it. */
    Frame appendTo(byte[] body, int bodyLength, int task, int partition) {
        int end = bodyLength + bytes();
        int flags = BRIEF;
        int checksum = recordsChecksum;
        if (isBrief()) {
            Records.writeInt(body, bodyLength, recordsLength);
        } else {
            Records.writeInt(body, bodyLength, index);
            Records.writeInt(body, bodyLength + 4, recordsLength);
            Records.writeInt(body, bodyLength + 8, recordsChecksum);
            flags = coding.flag | (last ? LAST : 0);
            checksum = checksumOfRecords(body, bodyLength, BYTES - MARKED_BYTES);
        }
        Records.writeInt(body, end - MARKED_BYTES, checksum ^ markOf(task, partition, flags));
        body[end - 1] = (byte) flags;
        return new Frame(task, partition, body, 0, end);
    }

    /**
     * Checks the records where they land, so that no unguarded copy follows the check. Returns how many at their start
     * are known to have the same lengths.
     */
    int unpack(Frame piece, byte[] target, int offset) throws Damage {
        int bodyLength = piece.length() - bytes();
        int alike = 0;
        if (coding == Coding.PACKED) {
            alike = Unpacker.unpack(piece.bytes(), piece.offset(), bodyLength, target, offset, recordsLength);
        } else if (coding == Coding.COMPRESSED) {
            Compression.expand(piece.bytes(), piece.offset(), bodyLength, target, offset, recordsLength);
        } else if (bodyLength == recordsLength) {
            System.arraycopy(piece.bytes(), piece.offset(), target, offset, recordsLength);
        } else {
            throw new Damage("a piece has " + bodyLength + " bytes of records instead of " + recordsLength);
        }
        if (checksumOfRecords(target, offset, recordsLength) != recordsChecksum) {
            throw new Damage("the records of piece " + index + " do not match their checksum");
        }
        // A length that was flipped before the checksum was taken passes it, and would send a merge astray.
        int whole = alike == 0 ? 0 : alike * Records.sizeOfSimple(Records.headerAt(target, offset));
        if (whole != recordsLength && !Records.areWhole(target, offset + whole, offset + recordsLength)) {
            throw new Damage("the records of piece " + index + " have lengths that do not add up");
        }
        return alike;
    }

    static int checksumOfRecords(byte[] records, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(records, offset, length);
        return (int) checksum.getValue();
    }

    private boolean isBrief() {
        return coding == Coding.PACKED && index == 0 && last;
    }

    private int bytes() {
        return isBrief() ? BRIEF_BYTES : BYTES;
    }

    /** The factors are odd, so a change of any one of the three changes it. */
    private static int markOf(int task, int partition, int flags) {
        return (task * 0x9E3779B1) ^ (partition * 0x85EBCA6B) ^ ((flags + 1) * 0xC2B2AE35);
    }
}
