package io.quorate.exchange;

import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Where each place starts that has bytes. The kernel would not notice a segment that is absent altogether, so every entry
 * has parity, and a search checks the two between which it ends: no flipped bit makes a place look empty. Thread-safe.
 */
final class PlaceIndex {
    static final int ENTRY_BYTES = Integer.BYTES + Long.BYTES;

    private static final int OFFSET_BITS = 48;
    private static final long OFFSET_MASK = (1L << OFFSET_BITS) - 1;

    static final class Builder {
        private int[] places = new int[4];
        private long[] offsets = new long[4];
        private int size;

        /** Places ascend. */
        void add(int place, long offset) {
            if (size == places.length) {
                places = Arrays.copyOf(places, 2 * size);
                offsets = Arrays.copyOf(offsets, 2 * size);
            }
            places[size] = place;
            offsets[size++] = offset | (long) parity(place, offset) << OFFSET_BITS;
        }

        PlaceIndex build(long length) {
            add(Places.END, length);
            return new PlaceIndex(Arrays.copyOf(places, size), Arrays.copyOf(offsets, size));
        }
    }

    /** The last entry is {@link Places#END}. */
    private final int[] places;

    private final long[] offsets;

    /** Where the latest search ended, on whichever thread. Reduces run in order, so the next ends nearby. */
    private int hint;

    private PlaceIndex(int[] places, long[] offsets) {
        this.places = places;
        this.offsets = offsets;
    }

    private static int parity(int place, long offset) {
        return (int) (place ^ (place >>> 16) ^ offset ^ (offset >>> 16) ^ (offset >>> 32)) & 0xFFFF;
    }

    /** The first entry that is not before the place. */
    int find(int place) throws Damage {
        int low = hint;
        int high = low;
        for (int step = 1; low > 0 && places[low - 1] >= place; step *= 4) {
            high = low - 1;
            low = Math.max(0, low - step);
        }
        for (int step = 1; high < places.length - 1 && places[high] < place; step *= 4) {
            low = high + 1;
            high = Math.min(places.length - 1, high + step);
        }
        int found = Arrays.binarySearch(places, low, high, place);
        int entry = found < 0 ? ~found : found;
        if (place(entry) < place || (entry > 0 && place(entry - 1) >= place)) {
            throw new Damage("an index is out of order");
        }
        hint = entry;
        return entry;
    }

    int place(int entry) throws Damage {
        check(entry);
        return places[entry];
    }

    long offset(int entry) throws Damage {
        check(entry);
        return offsets[entry] & OFFSET_MASK;
    }

    private void check(int entry) throws Damage {
        if (offsets[entry] >>> OFFSET_BITS != parity(places[entry], offsets[entry] & OFFSET_MASK)) {
            throw new Damage("an index does not match its parity");
        }
    }

    int entries() {
        return places.length;
    }

    void writeTo(DataOutput out) throws IOException {
        out.writeInt(places.length);
        for (int entry = 0; entry < places.length; entry++) {
            out.writeInt(places[entry]);
            out.writeLong(offsets[entry]);
        }
    }

    static PlaceIndex readFrom(ByteBuffer in) {
        int[] places = new int[in.getInt()];
        long[] offsets = new long[places.length];
        for (int entry = 0; entry < places.length; entry++) {
            places[entry] = in.getInt();
            offsets[entry] = in.getLong();
        }
        return new PlaceIndex(places, offsets);
    }
}
