package io.quorate.kernel;

import io.quorate.api.Bytes;
import io.quorate.api.PairForm;
import io.quorate.api.PairWidth;
import io.quorate.kernel.Trailer.Coding;
import java.util.Arrays;
import java.util.Optional;

/** Gathers whole records, and makes a piece of them. Reused for piece after piece. */
final class FrameBuilder {
    /** Small enough to stay in the cache from the checksum to the hash, and for a merge to hold one of many runs. */
    private final int FULL_BYTES = Knobs.full * 1024;

    private final boolean compress;
    private byte[] records = new byte[1024];
    private byte[] compressed = {};
    private int length;

    /** Null if the records have no declared form. */
    private final Packer packer;

    FrameBuilder(boolean compress) {
        this(compress, Optional.empty());
    }

    /** A piece that is packed is not compressed too. */
    FrameBuilder(boolean compress, Optional<PairForm> form) {
        this.compress = compress;
        this.packer = form.map(Packer::new).orElse(null);
    }

    byte[] records() {
        return records;
    }

    int length() {
        return length;
    }

    boolean isFull() {
        return length >= FULL_BYTES;
    }

    boolean wouldBeFullWith(int bytes) {
        return length + bytes >= FULL_BYTES;
    }

    /** How many records of this size it takes without getting full. */
    int roomFor(int recordBytes) {
        return Math.max(0, FULL_BYTES - 1 - length) / recordBytes;
    }

    void add(Cursor record) {
        add(record.array, record.start, record.end());
    }

    void add(Bytes key, Bytes value) {
        reserve(Records.size(key, value));
        length = Records.write(key, value, records, length);
    }

    /** Adds so many pairs, from {@code words[first]} on. */
    void addAll(PairWidth width, long[] words, int first, int pairs) {
        reserve(pairs * Records.size(width));
        PairLoops.of(width).encode(Records.headerOf(width), words, first, pairs, records, length);
        length += pairs * Records.size(width);
    }

    /** Adds so many pairs, which start at {@code firsts[from]} and so on. */
    void addListed(PairWidth width, long[] words, int[] firsts, int from, int pairs) {
        reserve(pairs * Records.size(width));
        PairLoops.of(width).encodeListed(Records.headerOf(width), words, firsts, from, pairs, records, length);
        length += pairs * Records.size(width);
    }

    void add(byte[] wholeRecords, int start, int end) {
        reserve(end - start);
        System.arraycopy(wholeRecords, start, records, length, end - start);
        length += end - start;
    }

    void truncate(int newLength) {
        length = newLength;
    }

    int checksum() {
        return Trailer.checksumOfRecords(records, 0, length);
    }

    /** Empties the builder. The piece is valid until a record is added. */
    Frame build(int task, int partition, int index, int checksum, boolean last) {
        int recordsLength = length;
        length = 0;
        int packedLength = packer == null ? recordsLength : packer.pack(records, recordsLength);
        if (packedLength < recordsLength) {
            return new Trailer(index, recordsLength, checksum, Coding.PACKED, last)
                    .appendTo(packer.packed(), packedLength, task, partition);
        }
        int compressedLength = compress ? compress(recordsLength) : recordsLength;
        boolean shorter = compressedLength < recordsLength;
        return new Trailer(index, recordsLength, checksum, shorter ? Coding.COMPRESSED : Coding.PLAIN, last)
                .appendTo(shorter ? compressed : records, shorter ? compressedLength : recordsLength, task, partition);
    }

    private int compress(int recordsLength) {
        if (compressed.length < Compression.maxLength(recordsLength) + Trailer.BYTES) {
            compressed = new byte[Compression.maxLength(records.length) + Trailer.BYTES];
        }
        return Compression.compress(records, recordsLength, compressed);
    }

    private void reserve(int bytes) {
        int needed = length + bytes + Trailer.BYTES;
        if (needed > records.length) {
            records = Arrays.copyOf(records, needed + Math.min(needed, FULL_BYTES));
        }
    }
}
