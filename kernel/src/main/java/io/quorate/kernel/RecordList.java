package io.quorate.kernel;

import java.util.Arrays;

/** Records that lie anywhere in any number of pages, numbered as they are added, and then sorted. */
final class RecordList implements EntrySorter.Addresses {
    private static final int FIRST_CAPACITY = 64;

    private final Pages pages;
    private final EntrySorter sorter = new EntrySorter(this);
    private long[] addresses = new long[FIRST_CAPACITY];
    /** Each has its record's number for an address. */
    private long[] entries = new long[FIRST_CAPACITY];

    private long[] spare = {};
    private int size;

    RecordList(Pages pages) {
        this.pages = pages;
    }

    int size() {
        return size;
    }

    /** @param depth as for {@link #sort} */
    void add(Cursor record, long address, int depth) {
        if (size == entries.length) {
            grow();
        }
        // A key is shorter than the depth only in a run that is out of order.
        int skipped = Math.min(depth, record.keyLength);
        addresses[size] = address;
        entries[size] = EntrySorter.entry(record.array, record.keyOffset + skipped, record.keyLength - skipped, size);
        size++;
    }

    /** @param depth how many bytes all the keys start with alike */
    void sort(int depth) {
        if (spare.length < size) {
            spare = new long[entries.length];
        }
        sorter.sort(entries, spare, size, depth);
    }

    /** The number of the record that is at a place in the sorted order. */
    int numberAt(int index) {
        return (int) EntrySorter.addressOf(entries[index]);
    }

    /** Shows the record that is at a place in the sorted order. */
    void show(int index, Cursor cursor) {
        moveTo(cursor, numberAt(index));
    }

    void clear() {
        size = 0;
    }

    @Override
    public void moveTo(Cursor cursor, long number) {
        pages.moveTo(cursor, addresses[(int) number]);
    }

    private void grow() {
        addresses = Arrays.copyOf(addresses, size + size / 2);
        entries = Arrays.copyOf(entries, addresses.length);
    }
}
