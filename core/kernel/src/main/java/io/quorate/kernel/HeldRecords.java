package io.quorate.kernel;

import io.quorate.api.Bytes;
import io.quorate.api.PairWidth;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Part of a partition in memory, and its merge. Pairs of the declared width are sorted anew, and others held in their runs. */
final class HeldRecords {
    /** A HeldRun and its place in a Merger. With tiny segments this outweighs the records. */
    private static final int OVERHEAD_BYTES_PER_PIECE = 160;

    /** So many runs are merged. More are left to a {@link SlicedSort}, which is then quicker unless records are long. */
    private static final int FEW_RUNS = 64;

    /** A merge reads more runs at once than the processor follows by itself. For all of them this fits its cache. */
    private static final int PREFETCHED_BYTES = 1024;

    /** There is a bucket for each first byte of a key. */
    private static final int RANGE_BITS = 8;

    /** Holds the pairs of the round's declared width. Null if it has none. */
    private final WordBuffer words;

    private final Cursor record = new Cursor();
    private byte[] unpacked = {};

    private final long sortBytes;
    private final Pages pages;
    private final Pages sortPages;
    private final List<HeldRun> held = new ArrayList<>();
    private final RecordSample sample = new RecordSample();
    private HeldRun latest;
    private int latestTask;
    private int heldPieces;

    /** @param sortBytes what a {@link SlicedSort} may take */
    HeldRecords(Task task, long sortBytes, Optional<PairWidth> width) {
        this.words = width.map(usual -> new WordBuffer(task.workspace(), usual, 1, Knobs.reduce, 8 * sortBytes))
                .orElse(null);
        this.sortBytes = sortBytes;
        this.pages = new Pages(task.workspace());
        this.sortPages = new Pages(task.workspace());
        task.onClose(this::clear);
    }

    long bytes() {
        return (words == null ? 0 : words.usedBytes())
                + pages.usedBytes()
                + (long) heldPieces * OVERHEAD_BYTES_PER_PIECE
                + (areMany() ? sortBytes : 0);
    }

    /**
     * Checks the piece. Unless that is its segment's last, it returns records that end as it does, or just before, and stay in
     * place until {@link #clear}.
     */
    Bytes add(Frame piece, Trailer trailer) throws Trailer.Damage {
        int length = trailer.recordsLength();
        if (words == null || length > Packer.MOST_BYTES) {
            long address = pages.allocate(length);
            trailer.unpack(piece, pages.pageOf(address), Pages.offsetOf(address));
            hold(piece.task(), address, length);
            return new Bytes().view(pages.pageOf(address), Pages.offsetOf(address), length);
        }
        unpacked = unpacked.length < length ? new byte[length + length / 2] : unpacked;
        int alike = trailer.unpack(piece, unpacked, 0);
        for (int position = 0; position < length; position = record.end()) {
            int count = position == 0 && alike > 0 && words.fits(unpacked, 0)
                    ? alike
                    : words.countFitting(unpacked, position, length, length);
            record.moveTo(unpacked, position + Math.max(0, count - 1) * Records.size(words.width()));
            if (count > 0) {
                words.addAll(unpacked, position, count);
            } else {
                hold(piece.task(), store(record), record.end() - position);
            }
        }
        return trailer.last() ? null : Bytes.of(Slicer.lowerBoundOf(record).array);
    }

    void copy(SortedRecords run) throws IOException {
        startRun();
        for (Cursor carried = run.next(); carried != null; carried = run.next()) {
            if (words != null && carried.hasWidth(words.width())) {
                words.addAll(carried.array, carried.start, 1);
            } else {
                extendRun(store(carried), carried.end() - carried.start);
            }
        }
        latest = null;
    }

    private long store(Cursor source) {
        int length = source.end() - source.start;
        long address = pages.allocate(length);
        System.arraycopy(source.array, source.start, pages.pageOf(address), Pages.offsetOf(address), length);
        return address;
    }

    private void hold(int task, long address, int length) {
        // A piece is sorted in itself, so joining it to the one before only makes the merge narrower.
        boolean isNew = latest == null || latestTask != task;
        if (isNew) {
            startRun();
            latestTask = task;
        }
        extendRun(address, length);
        heldPieces += isNew || words == null ? 1 : 0;
    }

    /** Nothing may be added after this, until {@link #clear}. */
    List<SortedRecords> runs() throws IOException {
        return words == null || words.isEmpty()
                ? plainRuns()
                : List.of(WordRun.of(words, new SortIndex(), Merger.of(plainRuns())));
    }

    private List<SortedRecords> plainRuns() throws IOException {
        if (!areMany()) {
            return List.copyOf(held);
        }
        // A sliced sort leaves each run after a few records, and fetches those itself.
        held.forEach(run -> run.prefetchedBytes = 0);
        return List.of(new SlicedSort(held, sample, sortPages, sortBytes));
    }

    void clear() {
        if (words != null) {
            words.clear();
        }
        sample.clear();
        sortPages.clear();
        held.clear();
        pages.clear();
        latest = null;
        heldPieces = 0;
    }

    private void startRun() {
        latest = new HeldRun(pages);
        held.add(latest);
        // A reduce of few segments is spared the sampling.
        if (held.size() == FEW_RUNS + 1) {
            held.forEach(run -> run.offerTo(sample));
        }
    }

    private void extendRun(long address, int length) {
        if (areMany()) {
            sample.offer(pages.pageOf(address), Pages.offsetOf(address), length);
        }
        latest.add(address, length);
    }

    private boolean areMany() {
        return held.size() > FEW_RUNS;
    }

    /** Sorted records in memory: consecutive pieces of one segment. */
    private static final class HeldRun extends Cursor implements SortedRecords.Stored {
        private final Pages pages;
        /** The address and the length of each stretch of records. */
        private long[] extents = new long[2];

        private int extentsLength;
        private int extentsRead;
        private int position;
        private int limit;
        private int prefetchedBytes = PREFETCHED_BYTES;
        private int prefetchedEnd;

        @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
        private int prefetched;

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

        void offerTo(RecordSample sample) {
            for (int index = 0; index < extentsLength; index += 2) {
                sample.offer(pages.pageOf(extents[index]), Pages.offsetOf(extents[index]), (int) extents[index + 1]);
            }
        }

        @Override
        public int limit() {
            return limit;
        }

        @Override
        public void skipTo(int newPosition) {
            position = newPosition;
        }

        @Override
        public Cursor next() {
            if (position >= limit) {
                if (extentsRead == extentsLength) {
                    return null;
                }
                long address = extents[extentsRead++];
                array = pages.pageOf(address);
                position = Pages.offsetOf(address);
                limit = position + (int) extents[extentsRead++];
                prefetchedEnd = position;
            }
            if (position >= prefetchedEnd) {
                prefetchedEnd = Math.min(limit, position + prefetchedBytes);
                prefetched = Pages.touch(array, position, prefetchedEnd);
            }
            moveTo(array, position);
            position = end();
            return this;
        }
    }
}
