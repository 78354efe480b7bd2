package io.quorate.kernel;

import io.quorate.api.Bytes;
import io.quorate.api.PairWidth;
import java.util.Arrays;

/**
 * Holds pairs of one width as words, in buckets that are each sorted within the processor's cache. A bucket is a
 * partition of a task's output, or a range of keys of a reduce's input. It is a chain of blocks of one size. A pair's
 * <em>address</em> is its page and its first word there.
 */
final class WordBuffer {
    static final int OFFSET_BITS = 17;
    static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;

    /** As large as those of {@link Pages}. */
    static final int PAGE_WORDS = Pages.PAGE_BYTES / Long.BYTES;

    /** An address has 31 bits, which is enough for twice as much. */
    static final long MOST_BYTES = 8L << 30;

    /** The blocks that are being filled stay in a second-level cache. Larger ones are read back more quickly. */
    private static final int OPEN_BLOCKS_BYTES = 640 * 1024;

    /** Half of a second-level cache. */
    private static final int FETCHED_WORDS = 512 * 1024 / Long.BYTES;

    private static final int LEAST_BLOCK_PAIRS = 6;
    private static final int MOST_BLOCK_PAIRS = 128;
    private static final int CACHE_LINE_WORDS = 8;
    private static final int NO_BLOCK = -1;

    private final Workspace workspace;
    private final PairWidth width;
    private final PairLoops loops;
    private final int words;
    private final int header;
    private final int recordBytes;
    private final int blockPairs;
    private final int blockWords;

    // By bucket: | the address of its block's end | that of its next pair |, the number of that block, and how many it
    // has.
    private final long[] places;
    private final int[] lastBlocks;
    private final int[] blockCounts;

    private final int[] firstBytes = new int[256];

    // By a block's number.
    private int[] blockAddresses = new int[16];
    private int[] earlierBlocks = new int[16];

    private long[][] pages = new long[4][];
    private int pageCount;
    private int pageEnd = PAGE_WORDS;
    private int blocks;
    private int mostBlocks;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
    private long prefetched;

    /** @param limitBytes the unfilled ends of the blocks may waste an eighth of this */
    WordBuffer(Workspace workspace, PairWidth width, int buckets, long limitBytes) {
        this.workspace = workspace;
        this.width = width;
        this.loops = PairLoops.of(width);
        this.words = width.words();
        this.header = Records.headerOf(width);
        this.recordBytes = Records.size(width);
        long wantedPairs = Math.min(OPEN_BLOCKS_BYTES, limitBytes / 8) / buckets / words / Long.BYTES;
        this.blockPairs = (int) Math.max(LEAST_BLOCK_PAIRS, Knobs.block == 128 ? Math.min(128, wantedPairs) : Knobs.block);
        this.blockWords = blockPairs * words;
        this.places = new long[buckets];
        this.lastBlocks = new int[buckets];
        this.blockCounts = new int[buckets];
    }

    PairWidth width() {
        return width;
    }

    PairLoops loops() {
        return loops;
    }

    boolean isEmpty() {
        return blocks == 0;
    }

    /** With the blocks' bookkeeping, and the index for sorting the largest bucket. */
    long usedBytes() {
        return blocks * ((long) Long.BYTES * blockWords + 4 * Integer.BYTES)
                + (long) mostBlocks * blockPairs * SortIndex.BYTES_PER_RECORD;
    }

    /** How many records from this one on have the width, up to the most. */
    int countFitting(byte[] records, int start, int end, int most) {
        return loops.countAlike(header, records, start, end, most);
    }

    boolean fits(byte[] records, int start) {
        return Records.headerAt(records, start) == header;
    }

    boolean fits(Bytes key, Bytes value) {
        return key.length() == Long.BYTES * width.keyWords() && value.length() == Long.BYTES * width.valueWords();
    }

    void add(int bucket, Bytes key, Bytes value) {
        int address = place(bucket);
        long[] page = pages[address >>> OFFSET_BITS];
        int at = address & OFFSET_MASK;
        Records.readWords(key.array(), key.offset(), page, at, width.keyWords());
        Records.readWords(value.array(), value.offset(), page, at + width.keyWords(), width.valueWords());
    }

    /** Adds so many records that fit and lie end to end, each to the bucket that is given for it. */
    void addAll(int[] buckets, byte[] records, int start, int count) {
        for (int index = 0; (index = loops.scatter(records, start, index, count, buckets, places, pages)) < count; ) {
            addBlock(buckets[index]);
        }
    }

    /** The same, each to the bucket of its key's first byte. */
    void addByFirstByte(byte[] records, int start, int count) {
        for (int done = 0; done < count; done += firstBytes.length) {
            int step = Math.min(firstBytes.length, count - done);
            loops.firstBytes(records, start + done * recordBytes, step, firstBytes);
            addAll(firstBytes, records, start + done * recordBytes, step);
        }
    }

    int buckets() {
        return places.length;
    }

    int pairsIn(int bucket) {
        return blockCounts[bucket] * blockPairs - roomIn(bucket);
    }

    int mostPairsInABucket() {
        return mostBlocks * blockPairs;
    }

    /** Adds the length of each bucket's records to its sum. */
    void addBytesTo(long[] sums) {
        for (int bucket = 0; bucket < sums.length; bucket++) {
            sums[bucket] += (long) pairsIn(bucket) * recordBytes;
        }
    }

    /** Valid until a pair is added. */
    long[][] pages() {
        return pages;
    }

    /** Writes an entry for each of the bucket's pairs: {@code | the key's first four bytes | the address |}. */
    void listPairs(int bucket, long[] entries) {
        if (Knobs.fetch == 1) fetch(bucket);
        int count = 0;
        int filled = blockPairs - roomIn(bucket);
        for (int block = lastBlocks[bucket]; block != NO_BLOCK; block = earlierBlocks[block], filled = blockPairs) {
            int address = blockAddresses[block];
            loops.list(pages[address >>> OFFSET_BITS], address, filled, entries, count);
            count += filled;
        }
    }

    /** Brings a bucket's latest blocks into the cache, in a loop so tight that many misses overlap. */
    private void fetch(int bucket) {
        long sum = 0;
        int left = FETCHED_WORDS;
        for (int block = lastBlocks[bucket]; block != NO_BLOCK && left > 0; block = earlierBlocks[block]) {
            sum += touch(blockAddresses[block]);
            left -= blockWords;
        }
        prefetched = sum;
    }

    private long touch(int block) {
        long[] page = pages[block >>> OFFSET_BITS];
        long sum = 0;
        for (int at = block & OFFSET_MASK, end = at + blockWords; at < end; at += CACHE_LINE_WORDS) {
            sum += page[at];
        }
        return sum;
    }

    void clear() {
        while (pageCount > 0) {
            workspace.returnWordPage(pages[--pageCount]);
            pages[pageCount] = null;
        }
        if (blocks > 0) {
            Arrays.fill(places, 0);
            Arrays.fill(blockCounts, 0);
        }
        pageEnd = PAGE_WORDS;
        blocks = 0;
        mostBlocks = 0;
    }

    /** In pairs. */
    private int roomIn(int bucket) {
        return ((int) (places[bucket] >>> Integer.SIZE) - (int) places[bucket]) / words;
    }

    private int place(int bucket) {
        if ((int) (places[bucket] >>> Integer.SIZE) == (int) places[bucket]) {
            addBlock(bucket);
        }
        places[bucket] += words;
        return (int) places[bucket] - words;
    }

    private void addBlock(int bucket) {
        if (blocks == blockAddresses.length || pageEnd + blockWords > PAGE_WORDS) {
            grow();
        }
        int address = (pageCount - 1) << OFFSET_BITS | pageEnd;
        // Stores that miss the cache wait one after another. Loading the block first lets its misses overlap.
        if (Knobs.touch == 1) prefetched = touch(address);
        pageEnd += blockWords;
        blockAddresses[blocks] = address;
        earlierBlocks[blocks] = blockCounts[bucket] == 0 ? NO_BLOCK : lastBlocks[bucket];
        lastBlocks[bucket] = blocks++;
        mostBlocks = Math.max(mostBlocks, ++blockCounts[bucket]);
        places[bucket] = (long) (address + blockWords) << Integer.SIZE | address;
    }

    private void grow() {
        if (blocks == blockAddresses.length) {
            earlierBlocks = Arrays.copyOf(earlierBlocks, 2 * blocks);
            blockAddresses = Arrays.copyOf(blockAddresses, 2 * blocks);
        }
        if (pageEnd + blockWords > PAGE_WORDS) {
            if (pageCount == 1 << (Integer.SIZE - 1 - OFFSET_BITS)) {
                throw new IllegalStateException("a buffer of words has run out of addresses");
            }
            pages = pageCount == pages.length ? Arrays.copyOf(pages, 2 * pageCount) : pages;
            pages[pageCount] = workspace.takeWordPage();
            pageCount++;
            pageEnd = 0;
        }
    }
}
