package io.quorate.kernel;

import java.util.Arrays;

/** Sorted records in memory, read once: consecutive pieces of one segment. */
final class HeldRun {
    private final Pages pages;
    /** The address and the length of each stretch of records. */
    private long[] extents = new long[2];

    private int extentsLength;
    private int extentsRead;
    private byte[] page;
    private long pageAddress;
    private int position;
    private int limit;

    /** How many it has. */
    int records;
    /** How many have gone into slices. */
    int taken;
    /** How many must have, since a sample at or after them has. */
    int due;

    HeldRun(Pages pages) {
        this.pages = pages;
    }

    void add(long address, int length) {
        if (extentsLength > 0
                && Pages.offsetOf(address) > 0
                && extents[extentsLength - 2] + extents[extentsLength - 1] == address) {
            extents[extentsLength - 1] += length;
            return;
        }
        if (extentsLength == extents.length) {
            extents = Arrays.copyOf(extents, 2 * extentsLength);
        }
        extents[extentsLength++] = address;
        extents[extentsLength++] = length;
    }

    /** See {@link Pages#touch}. */
    int touch(int bytes) {
        return Pages.touch(page, position, Math.min(limit, position + bytes));
    }

    /** Shows the first record that has not been taken, and returns its address. There must be one. */
    long peek(Cursor record) {
        while (position >= limit) {
            long address = extents[extentsRead++];
            page = pages.pageOf(address);
            position = Pages.offsetOf(address);
            pageAddress = address - position;
            limit = position + (int) extents[extentsRead++];
        }
        record.moveTo(page, position);
        return pageAddress + position;
    }

    /** Moves past the record that {@link #peek} showed. */
    void take(Cursor record) {
        position = record.end();
        taken++;
    }
}
