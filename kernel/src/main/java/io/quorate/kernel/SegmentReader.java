package io.quorate.kernel;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Gathers one partition's segments into a single run. Every piece is checked before the run exists, so the
 * job's code never sees a damaged one, and cannot turn it into a failure of its own.
 */
final class SegmentReader {
    /** A HeldRun and its place in a Merger. With tiny segments this outweighs the records. */
    private static final int OVERHEAD_BYTES_PER_PIECE = 160;

    /** So many runs are merged. More are left to a {@link SlicedSort}, which is then quicker unless records are long. */
    private static final int FEW_RUNS = 64;

    private static final int SLICES_SHARE_OF_MEMORY = 16;

    /** A merge reads more runs at once than the processor follows by itself. For all of them this fits its cache. */
    private static final int PREFETCHED_BYTES = 1024;

    private final Task task;
    private final int partition;
    private final long limitBytes;
    private final long sliceBytes;
    private final Pages pages;
    private final Pages slicePages;
    private final Spills spills;
    private final List<HeldRun> held = new ArrayList<>();
    private final RecordSample sample = new RecordSample();
    private final SortedMap<Integer, Integer> nextPieceOfUnfinished = new TreeMap<>();
    private final BitSet finishedTasks = new BitSet();
    private HeldRun latest;
    private int latestTask;
    private int heldPieces;

    SegmentReader(Task task, int partition, long memoryBytes) {
        this.task = task;
        this.partition = partition;
        this.limitBytes = memoryBytes - task.mergeBytes();
        this.sliceBytes = memoryBytes / SLICES_SHARE_OF_MEMORY;
        this.pages = new Pages(task.workspace());
        this.slicePages = new Pages(task.workspace());
        this.spills = new Spills(task, task.mergeBytes());
        task.onClose(pages::clear);
        task.onClose(slicePages::clear);
    }

    static boolean isIntact(Piece piece) {
        try {
            Trailer trailer = Trailer.of(piece);
            trailer.unpack(piece, new byte[trailer.recordsLength()], 0);
            return true;
        } catch (Trailer.Damage e) {
            return false;
        }
    }

    Run readAll(PieceSource source) throws IOException {
        for (Piece piece = source.next(); piece != null; piece = source.next()) {
            try {
                hold(piece);
            } catch (Trailer.Damage e) {
                throw new DamagedSegmentException(piece.task(), e.getMessage());
            }
            if (heldBytes() >= limitBytes) {
                spill();
            }
            task.resources().progress().run();
        }
        if (!nextPieceOfUnfinished.isEmpty()) {
            throw new DamagedSegmentException(nextPieceOfUnfinished.firstKey(), "its last piece is missing");
        }
        return spills.mergeWith(heldRuns());
    }

    long heldBytes() {
        return pages.usedBytes() + (long) heldPieces * OVERHEAD_BYTES_PER_PIECE + (areMany() ? sliceBytes : 0);
    }

    private void hold(Piece piece) throws Trailer.Damage {
        Trailer trailer = Trailer.of(piece);
        checkPlace(piece, trailer);
        long address = pages.allocate(trailer.recordsLength());
        trailer.unpack(piece, pages.pageOf(address), Pages.offsetOf(address));
        // A piece is sorted in itself, so joining it to the one before only makes the merge narrower.
        if (latest == null || latestTask != piece.task()) {
            latest = new HeldRun(pages);
            latestTask = piece.task();
            held.add(latest);
            // A reduce of few segments is spared the sampling.
            if (held.size() == FEW_RUNS + 1) {
                held.forEach(run -> run.offerTo(sample));
            }
        }
        if (areMany()) {
            sample.offer(pages.pageOf(address), Pages.offsetOf(address), trailer.recordsLength());
        }
        latest.add(address, trailer.recordsLength());
        heldPieces++;
    }

    private void checkPlace(Piece piece, Trailer trailer) throws Trailer.Damage {
        if (piece.partition() != partition) {
            throw new Trailer.Damage("it is for partition " + piece.partition() + ", not " + partition);
        }
        if (finishedTasks.get(piece.task()) || trailer.index() != nextPieceOfUnfinished.getOrDefault(piece.task(), 0)) {
            throw new Trailer.Damage("piece " + trailer.index() + " came twice or out of turn");
        }
        if (!trailer.last()) {
            nextPieceOfUnfinished.put(piece.task(), trailer.index() + 1);
        } else {
            nextPieceOfUnfinished.remove(piece.task());
            finishedTasks.set(piece.task());
        }
    }

    private boolean areMany() {
        return held.size() > FEW_RUNS;
    }

    private List<Run> heldRuns() throws IOException {
        if (!areMany()) {
            return List.copyOf(held);
        }
        // A sliced sort leaves each run after a few records, and fetches those itself.
        held.forEach(run -> run.prefetchedBytes = 0);
        return List.of(new SlicedSort(held, sample, slicePages, sliceBytes));
    }

    private void spill() throws IOException {
        spills.add(Merger.of(heldRuns()));
        sample.clear();
        slicePages.clear();
        held.clear();
        pages.clear();
        latest = null;
        heldPieces = 0;
    }

    /** Sorted records in memory: consecutive pieces of one segment. */
    private static final class HeldRun extends Cursor implements Run {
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
