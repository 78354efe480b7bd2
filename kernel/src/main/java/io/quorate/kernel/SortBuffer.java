package io.quorate.kernel;

import io.quorate.api.Bytes;
import java.util.Arrays;

/** Holds emitted pairs up to a limit of memory, and hands them back in canonical order. */
final class SortBuffer {
    /** An entry, its spare, and a partition. */
    static final int INDEX_BYTES_PER_RECORD = 2 * Long.BYTES + Integer.BYTES;

    private static final int FIRST_CAPACITY = 1024;
    /** About as many cache misses as a core can have under way at once. */
    private static final int PREFETCHED_RECORDS = 32;

    private final Workspace workspace;
    private final Pages pages;
    private final int partitions;
    private final long limitBytes;
    private int count;

    SortBuffer(Workspace workspace, int partitions, long limitBytes) {
        this.workspace = workspace;
        this.pages = new Pages(workspace);
        this.partitions = partitions;
        this.limitBytes = limitBytes;
    }

    /** Only while the buffer is not full. */
    void add(int partition, Bytes key, Bytes value) {
        if (count == workspace.entries.length) {
            growIndex();
        }
        long address = pages.allocate(Records.size(key, value));
        Records.write(key, value, pages.pageOf(address), Pages.offsetOf(address));
        workspace.entries[count] = EntrySorter.entry(key.array(), key.offset(), key.length(), address);
        workspace.partitions[count++] = partition;
    }

    boolean isFull() {
        return usedBytes() >= limitBytes || pages.nextPageAddress() >= 1L << EntrySorter.ADDRESS_BITS;
    }

    /** The run is valid until {@link #clear}. */
    Run sort() {
        int[] ends = groupByPartition();
        return new SortedRun(ends, new EntrySorter(pages, workspace.spareEntries, workspace.entries));
    }

    void clear() {
        pages.clear();
        count = 0;
    }

    private long usedBytes() {
        return pages.usedBytes() + (long) count * INDEX_BYTES_PER_RECORD;
    }

    /** Doubles, but not far beyond the number of such records that the limit allows. */
    private void growIndex() {
        long fitting = (long) ((double) count * limitBytes / Math.max(1, usedBytes()));
        int capacity = (int) Math.max(FIRST_CAPACITY, Math.min(2L * count, fitting + count / 16));
        long[] entries = Arrays.copyOf(workspace.entries, capacity);
        int[] partitionOfEntry = Arrays.copyOf(workspace.partitions, capacity);
        // The workspace outlives an OutOfMemoryError, so its arrays change together or not at all.
        workspace.spareEntries = new long[capacity];
        workspace.entries = entries;
        workspace.partitions = partitionOfEntry;
    }

    /** Moves the entries to the spare array, and returns where each partition ends in it. */
    private int[] groupByPartition() {
        int[] partitionOfEntry = workspace.partitions;
        long[] entries = workspace.entries;
        long[] grouped = workspace.spareEntries;
        int[] ends = new int[partitions];
        for (int index = 0; index < count; index++) {
            ends[partitionOfEntry[index]]++;
        }
        for (int partition = 0, start = 0; partition < partitions; partition++) {
            int size = ends[partition];
            ends[partition] = start;
            start += size;
        }
        for (int index = 0; index < count; index++) {
            grouped[ends[partitionOfEntry[index]]++] = entries[index];
        }
        return ends;
    }

    /** Sorts each partition when it is reached, so that its entries are still in the cache when they are read. */
    private final class SortedRun extends Cursor implements Run {
        private final long[] entries = workspace.spareEntries;
        private final int[] ends;
        private final EntrySorter sorter;
        private int index;
        private int partitionEnd;
        private int prefetchedEnd;

        @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
        private int prefetched;

        SortedRun(int[] ends, EntrySorter sorter) {
            this.ends = ends;
            this.sorter = sorter;
        }

        @Override
        public Cursor next() {
            if (index == prefetchedEnd) {
                if (index == count) {
                    return null;
                }
                prepareNextRecords();
            }
            long address = EntrySorter.addressOf(entries[index++]);
            moveTo(pages.pageOf(address), Pages.offsetOf(address));
            return this;
        }

        private void prepareNextRecords() {
            if (index == partitionEnd) {
                while (ends[partition] == index) {
                    partition++;
                }
                partitionEnd = ends[partition];
                sorter.sort(index, partitionEnd);
            }
            prefetchedEnd = Math.min(partitionEnd, index + PREFETCHED_RECORDS);
            // Sorted records lie all over the pages. Touching a batch lets the cache misses overlap.
            int sum = 0;
            for (int ahead = index; ahead < prefetchedEnd; ahead++) {
                long address = EntrySorter.addressOf(entries[ahead]);
                byte[] page = pages.pageOf(address);
                int offset = Pages.offsetOf(address);
                sum += page[offset] + page[Math.min(offset + 48, page.length - 1)];
            }
            prefetched = sum;
        }
    }
}
