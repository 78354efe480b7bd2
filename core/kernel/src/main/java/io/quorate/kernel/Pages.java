package io.quorate.kernel;

import java.util.Arrays;

/** Memory that is handed out in order and given back all at once. An address is a page and an offset. */
final class Pages {
    private static final int OFFSET_BITS = 20;

    /** Just under a mebibyte, so that a page with its header fills one region of the G1 collector, not two. */
    static final int PAGE_BYTES = (1 << OFFSET_BITS) - 64;

    private static final int CACHE_LINE_BYTES = 64;

    private final Workspace workspace;
    private byte[][] pages = new byte[4][];
    private int count;
    private int position;
    private int limit;
    private long earlierPagesBytes;

    Pages(Workspace workspace) {
        this.workspace = workspace;
    }

    static int offsetOf(long address) {
        return (int) address & ((1 << OFFSET_BITS) - 1);
    }

    /**
     * Brings bytes into the cache with loads that overlap, which following records one by one cannot. The caller
     * must store the result, or the compiler drops the loads.
     */
    static int touch(byte[] page, int from, int to) {
        int sum = 0;
        for (int position = from; position < to; position += CACHE_LINE_BYTES) {
            sum += page[position];
        }
        return sum;
    }

    byte[] pageOf(long address) {
        return pages[(int) (address >>> OFFSET_BITS)];
    }

    /** No later allocation has a greater address than this. */
    long nextPageAddress() {
        return (long) count << OFFSET_BITS;
    }

    /** The bytes are contiguous: what is larger than a page gets an array of its own. */
    long allocate(int bytes) {
        if (bytes > limit - position) {
            addPage(bytes);
        }
        long address = (long) (count - 1) << OFFSET_BITS | position;
        position += bytes;
        return address;
    }

    long usedBytes() {
        return earlierPagesBytes + position;
    }

    void clear() {
        for (int index = 0; index < count; index++) {
            if (pages[index].length == PAGE_BYTES) {
                workspace.returnPage(pages[index]);
            }
            pages[index] = null;
        }
        count = 0;
        position = 0;
        limit = 0;
        earlierPagesBytes = 0;
    }

    private void addPage(int bytes) {
        if (count == pages.length) {
            pages = Arrays.copyOf(pages, 2 * count);
        }
        byte[] page = bytes > PAGE_BYTES ? new byte[bytes] : workspace.takePage();
        pages[count++] = page;
        earlierPagesBytes += limit;
        position = 0;
        limit = page.length;
    }
}
