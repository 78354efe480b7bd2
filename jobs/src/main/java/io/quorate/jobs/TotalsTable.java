package io.quorate.jobs;

import io.quorate.api.BytesBuilder;
import io.quorate.api.Context;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/** The totals of the netting sets that one task has seen: a hash table without an object for each set. */
final class TotalsTable {
    /** A few times an ordinary night's sets, in 10 MiB. Beyond it a set may get several partial totals. */
    private static final int MAX_SETS = 1 << 17;

    private static final int FIRST_CAPACITY = 1 << 8;
    /** The set's two words, then its totals. */
    private static final int ROW_LENGTH = 2 + SetTotals.FIELDS;

    /** Payments wait to be added together, so that the cache misses on their rows overlap. */
    private static final int BATCH_PAYMENTS = 64;

    /** Honest sets hardly ever need more. A bank can choose sets that all start at one slot, since the hash is fixed. */
    private static final int MAX_PROBES = 16;

    private static final int NO_SLOT = -1;

    private static final long ODD_MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** In the order first seen, which puts the busy sets close together. */
    private long[] rows = new long[FIRST_CAPACITY * ROW_LENGTH];
    /** Where a row's totals start, or zero. At most a quarter are in use, so a search seldom needs a second. */
    private int[] slots = new int[4 * FIRST_CAPACITY];

    /** Where the totals start, for the sets that found no slot. A tree is quick whatever its keys are. */
    private final Map<long[], Integer> overflow = new TreeMap<>(Arrays::compare);

    private int rowsLength;
    private long probes;

    /** Set after set, each as its two words and a payment's reports. */
    private final long[] batch = new long[3 * BATCH_PAYMENTS];

    private int batchLength;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
    private long prefetched;

    void add(long setHigh, long setLow, long reports) {
        batch[batchLength++] = setHigh;
        batch[batchLength++] = setLow;
        batch[batchLength++] = reports;
        if (batchLength == batch.length) {
            addBatch();
        }
    }

    private void addBatch() {
        long sum = 0;
        for (int index = 0; index < batchLength; index += 3) {
            int totals = slots[firstSlot(batch[index], batch[index + 1])];
            sum += rows[Math.max(0, totals - 2)] + rows[totals + SetTotals.FIELDS - 1];
        }
        prefetched = sum;
        for (int index = 0; index < batchLength; index += 3) {
            addNow(batch[index], batch[index + 1], batch[index + 2]);
        }
        batchLength = 0;
    }

    private void addNow(long setHigh, long setLow, long reports) {
        if (rowsLength == rows.length) {
            grow();
        }
        int slot = findSlot(setHigh, setLow);
        int totals = slot == NO_SLOT ? overflow.getOrDefault(new long[] {setHigh, setLow}, 0) : slots[slot];
        if (totals == 0) {
            rows[rowsLength] = setHigh;
            rows[rowsLength + 1] = setLow;
            totals = rowsLength + 2;
            index(rowsLength, slot);
            rowsLength += ROW_LENGTH;
        }
        SetTotals.addPayment(rows, totals, reports);
    }

    private void index(int row, int slot) {
        if (slot == NO_SLOT) {
            overflow.put(Arrays.copyOfRange(rows, row, row + 2), row + 2);
        } else {
            slots[slot] = row + 2;
        }
    }

    /** How many slots of other sets have been looked at. */
    long probes() {
        return probes;
    }

    boolean isFull() {
        return rowsLength > (MAX_SETS - BATCH_PAYMENTS) * ROW_LENGTH;
    }

    void drainTo(Context context) {
        addBatch();
        BytesBuilder set = new BytesBuilder();
        BytesBuilder totals = new BytesBuilder();
        for (int row = 0; row < rowsLength; row += ROW_LENGTH) {
            SetTotals.write(rows, row + 2, totals.clear());
            context.emit(set.clear().appendLong(rows[row]).appendLong(rows[row + 1]), totals);
        }
        Arrays.fill(rows, 0, rowsLength, 0);
        Arrays.fill(slots, 0);
        overflow.clear();
        rowsLength = 0;
    }

    private int firstSlot(long setHigh, long setLow) {
        long product = setHigh * ODD_MULTIPLIER + setLow;
        long hash = (product ^ (product >>> 32)) * ODD_MULTIPLIER;
        return (int) (hash >>> 40) & (slots.length - 1);
    }

    private int findSlot(long setHigh, long setLow) {
        int mask = slots.length - 1;
        int slot = firstSlot(setHigh, setLow);
        for (int left = MAX_PROBES; left > 0; left--) {
            if (slots[slot] == 0 || (rows[slots[slot] - 2] == setHigh && rows[slots[slot] - 1] == setLow)) {
                return slot;
            }
            probes++;
            slot = (slot + 1) & mask;
        }
        return NO_SLOT;
    }

    private void grow() {
        rows = Arrays.copyOf(rows, 2 * rows.length);
        slots = new int[2 * slots.length];
        overflow.clear();
        for (int row = 0; row < rowsLength; row += ROW_LENGTH) {
            index(row, findSlot(rows[row], rows[row + 1]));
        }
    }
}
