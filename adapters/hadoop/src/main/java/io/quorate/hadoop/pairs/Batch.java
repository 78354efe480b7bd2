package io.quorate.hadoop.pairs;

import io.quorate.api.Bytes;
import java.util.Arrays;

/** The pairs that a sorter holds in memory. Equal ones are only counted, for as long as there are enough of them. */
final class Batch {
    /** Three positions, a count, two places in the sort and two in the table. */
    private static final int INDEX_BYTES_PER_PAIR = 32;

    /** If fewer than a quarter of so many pairs were repeats, looking for more costs more than it saves. */
    private static final int PAIRS_ON_TRIAL = 1 << 17;

    private static final int FIELDS = 4;
    private static final int KEY_END = 1;
    private static final int END = 2;
    private static final int COPIES = 3;

    private final KeyOrder order;
    private final Bytes view = new Bytes();
    private byte[] bytes = new byte[1 << 12];
    private int[] entries = new int[FIELDS << 8];

    /** Open addressing. A slot holds the place of a pair's last field in the entries, or zero. */
    private int[] table = new int[1 << 9];

    private int length;
    private int count;
    private long repeats;
    private boolean counting = true;

    Batch(KeyOrder order) {
        this.order = order;
    }

    long heldBytes() {
        return length + (long) count * INDEX_BYTES_PER_PAIR;
    }

    void add(Bytes key, Bytes value) {
        int keyEnd = Math.addExact(length, key.length());
        int end = Math.addExact(keyEnd, value.length());
        if (end > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(end, 2 * bytes.length));
        }
        System.arraycopy(key.array(), key.offset(), bytes, length, key.length());
        System.arraycopy(value.array(), value.offset(), bytes, keyEnd, value.length());
        int entry = count * FIELDS;
        if (entry == entries.length) {
            grow();
        }
        entries[entry] = length;
        entries[entry + KEY_END] = keyEnd;
        entries[entry + END] = end;
        entries[entry + COPIES] = 1;
        if (counting && countOrEnter(entry)) {
            repeats++;
            return;
        }
        length = end;
        if (++count == PAIRS_ON_TRIAL) {
            counting = repeats > count / 3;
        }
    }

    void clear() {
        length = 0;
        count = 0;
        repeats = 0;
        counting = true;
        Arrays.fill(table, 0);
    }

    /** Valid until the batch changes. */
    Run sort(Runnable progress) {
        int[] sorted = new int[count];
        Arrays.setAll(sorted, index -> index * FIELDS);
        mergeSort(sorted.clone(), sorted, 0, count, progress);
        return new Run() {
            private int next;

            @Override
            boolean advance() {
                if (next == sorted.length) {
                    return false;
                }
                int entry = sorted[next++];
                array = bytes;
                start = entries[entry];
                keyEnd = entries[entry + KEY_END];
                end = entries[entry + END];
                copies = entries[entry + COPIES];
                return true;
            }
        };
    }

    private void grow() {
        entries = Arrays.copyOf(entries, 2 * entries.length);
        table = new int[2 * table.length];
        for (int entry = 0; counting && entry < count * FIELDS; entry += FIELDS) {
            int slot = firstSlot(entry);
            while (table[slot] != 0) {
                slot = (slot + 1) & (table.length - 1);
            }
            table[slot] = entry + COPIES;
        }
    }

    /** Whether an equal pair was there. */
    private boolean countOrEnter(int entry) {
        int start = entries[entry];
        int slot = firstSlot(entry);
        for (; table[slot] != 0; slot = (slot + 1) & (table.length - 1)) {
            int other = table[slot] - COPIES;
            if (entries[other + KEY_END] - entries[other] == entries[entry + KEY_END] - start
                    && Arrays.equals(bytes, entries[other], entries[other + END], bytes, start, entries[entry + END])
                    && entries[other + COPIES] < Integer.MAX_VALUE) {
                entries[other + COPIES]++;
                return true;
            }
        }
        table[slot] = entry + COPIES;
        return false;
    }

    private int firstSlot(int entry) {
        long hash = view.view(bytes, entries[entry], entries[entry + END] - entries[entry])
                .hash();
        return (int) (hash >>> 32) & (table.length - 1);
    }

    /** A job's comparator may be dear, and a merge sort calls it least. Both arrays start out alike. */
    private void mergeSort(int[] spare, int[] target, int from, int to, Runnable progress) {
        if (to - from < 2) {
            return;
        }
        int middle = (from + to) >>> 1;
        mergeSort(target, spare, from, middle, progress);
        mergeSort(target, spare, middle, to, progress);
        progress.run();
        if (to - from > 2 && compare(spare[middle - 1], spare[middle]) <= 0) {
            System.arraycopy(spare, from, target, from, to - from);
            return;
        }
        for (int index = from, left = from, right = middle; index < to; index++) {
            boolean takeLeft = right == to || (left < middle && compare(spare[left], spare[right]) <= 0);
            target[index] = takeLeft ? spare[left++] : spare[right++];
        }
    }

    private int compare(int left, int right) {
        return order.comparePairs(
                bytes,
                entries[left],
                entries[left + KEY_END],
                entries[left + END],
                bytes,
                entries[right],
                entries[right + KEY_END],
                entries[right + END]);
    }
}
