package io.quorate.kernel;

import io.quorate.api.Bytes;
import io.quorate.api.PairWidth;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Merges one partition's segments into a single run. Every piece is checked before any of its records is shown, so the
 * job's code never sees a damaged one.
 *
 * <p>A large partition arrives in slices, and the next is read while one is merged. Nothing here trusts the cuts. Every
 * segment is sorted and starts in the first slice, so no record that is still to come is less than the latest of its
 * segment. The least of those latest records is the <em>bound</em>. Records are shown up to the bound, and the others are
 * carried into the next slice. Good cuts leave one record of each segment to carry. Bad cuts cost a spill.
 */
final class SegmentReader implements SortedRecords {
    private static final int SORT_SHARE_OF_MEMORY = 16;

    /** Of the memory for records. The rest allows for the errors of a sample, and for reading ahead. */
    private static final double SLICE_SHARE = 0.72;

    /** Reading ahead leaves this share of the memory for the records that will be carried. */
    private static final int CARRIED_SHARE_OF_MEMORY = 8;

    /** Each deepens the merge, and wastes part of a page. */
    private static final int MOST_SLICES_IN_PLACE = 16;

    /** A segment whose last piece has not come. */
    private static final class Unfinished {
        int nextPiece = 1;

        /** The records of its latest piece. Null once {@link #bound} stands for them. */
        Bytes latestPiece;

        Cursor bound;

        /** Must be called before the latest piece leaves the memory. */
        Cursor bound() {
            if (latestPiece != null) {
                Cursor record = new Cursor();
                int end = latestPiece.offset() + latestPiece.length();
                for (int position = latestPiece.offset(); position < end; position = record.end()) {
                    record.moveTo(latestPiece.array(), position);
                }
                bound = Slicer.lowerBoundOf(record);
                latestPiece = null;
            }
            return bound;
        }
    }

    private final Task task;
    private final int partition;
    private final FrameSource source;
    private final long limitBytes;
    private final long sortBytes;
    private final Optional<PairWidth> width;
    private final Spills spills;
    private final SortedMap<Integer, Unfinished> unfinished = new TreeMap<>();
    private final BitSet startedTasks = new BitSet();
    private final List<HeldRecords> merging = new ArrayList<>();
    private long mergingBytes;
    private SortedRecords merged;

    /** The length of the records that the merge has not shown yet. */
    private long carriedBytes;

    private HeldRecords arriving;
    private long arrivingRecordBytes;

    /** Null in the last slice. */
    private Cursor bound;

    /** All records so far of pieces that were not their segments' last. The next slice is thought to be no larger. */
    private long cutBytes;

    private boolean firstSliceEnded;
    private boolean sliceEnded;
    private boolean inputEnded;

    /** Reading keeps pace with the merge. This is how far it is ahead. */
    private long leadBytes;

    SegmentReader(Task task, int partition, FrameSource source, long memoryBytes, Optional<PairWidth> width) {
        this.width = width;
        this.task = task;
        this.partition = partition;
        this.source = source;
        this.limitBytes =
                Math.min(memoryBytes - task.mergeBytes(), width.isPresent() ? WordBuffer.MOST_BYTES : Long.MAX_VALUE);
        this.spills = new Spills(task, task.mergeBytes());
        this.sortBytes = memoryBytes / SORT_SHARE_OF_MEMORY;
        this.arriving = new HeldRecords(task, sortBytes, width);
    }

    /** How large a slice may be, for a reader with so much memory. */
    static long sliceBytes(Task task, long memoryBytes) {
        return (long) ((memoryBytes - task.mergeBytes()) * SLICE_SHARE);
    }

    static boolean isIntact(Frame piece) {
        try {
            Trailer trailer = Trailer.of(piece);
            trailer.unpack(piece, new byte[trailer.recordsLength()], 0);
            return true;
        } catch (Trailer.Damage e) {
            return false;
        }
    }

    /** Reads the first slice, which is all of a partition that is not cut. Returns the run of all records. */
    SortedRecords open() throws IOException {
        startSlice(() -> null);
        return inputEnded ? merged : this;
    }

    /** The most that it will hold from now on. */
    long heldBytes() {
        return inputEnded ? mergingBytes : limitBytes;
    }

    /** Checks what a reducer has left unread, since the task will say that it has consumed all. */
    void finish() throws IOException {
        releaseMerging();
        while (!inputEnded) {
            arriving.clear();
            readPiece();
        }
    }

    @Override
    public Cursor next() throws IOException {
        Cursor record = merged.next();
        while (bound != null && (record == null || record.compareWith(bound) > 0)) {
            nextSlice(record);
            record = merged.next();
        }
        if (bound != null) {
            carriedBytes -= record.end() - record.start;
            leadBytes -= record.end() - record.start;
            if (leadBytes < 0) {
                readAhead();
            }
        }
        return record;
    }

    @Override
    public int readWords(PairWidth wanted, long[] words, int fromPair, int toPair, long below) throws IOException {
        if (bound == null) {
            return merged.readWords(wanted, words, fromPair, toPair, below);
        }
        int pair = merged.readWords(wanted, words, fromPair, toPair, Records.lesser(below, bound.keyPrefix()));
        carriedBytes -= (long) (pair - fromPair) * Records.size(wanted);
        leadBytes -= (long) (pair - fromPair) * Records.size(wanted);
        while (leadBytes < 0) {
            readAhead();
        }
        return pair;
    }

    private void readAhead() throws IOException {
        long roomBytes = limitBytes - limitBytes / CARRIED_SHARE_OF_MEMORY - mergingBytes;
        leadBytes = sliceEnded || arriving.bytes() >= roomBytes ? Long.MAX_VALUE : leadBytes + readPiece();
    }

    /**
     * Carries the records that are beyond the bound into the next slice. They are copied, which frees the memory of all
     * that have been shown. If there is no room for the copy they stay in place, as when one map has cut more finely than
     * the others, and its next slice is small.
     */
    private void nextSlice(Cursor firstCarried) throws IOException {
        SortedRecords carried = firstCarried == null ? () -> null : new ResumedRecords(firstCarried, merged);
        if (firstCarried == null || mergingBytes + arriving.bytes() + carriedBytes <= limitBytes) {
            arriving.copy(carried);
            arrivingRecordBytes += carriedBytes;
            carriedBytes = 0;
            releaseMerging();
        } else if (merging.size() == MOST_SLICES_IN_PLACE) {
            spills.add(carried);
            releaseMerging();
        }
        startSlice(carried);
    }

    private void startSlice(SortedRecords carried) throws IOException {
        boolean readsAll = false;
        while (!inputEnded && (readsAll || !sliceEnded)) {
            readPiece();
            if (mergingBytes + arriving.bytes() < limitBytes) {
                continue;
            }
            if (merging.isEmpty()) {
                unfinished.values().forEach(Unfinished::bound);
                spills.add(Merger.of(arriving.runs()));
                arriving.clear();
            } else {
                spills.add(carried);
                releaseMerging();
                // If much is carried the cuts are bad, and going on by slices would spill the same records again and
                // again.
                readsAll = carriedBytes > limitBytes / CARRIED_SHARE_OF_MEMORY;
            }
        }
        bound = unfinished.values().stream()
                .map(Unfinished::bound)
                .min(Cursor::compareWith)
                .orElse(null);
        List<SortedRecords> runs = new ArrayList<>(arriving.runs());
        if (!merging.isEmpty()) {
            runs.add(carried);
        }
        merged = spills.mergeWith(runs);
        merging.add(arriving);
        mergingBytes += arriving.bytes();
        carriedBytes += arrivingRecordBytes;
        arriving = new HeldRecords(task, sortBytes, width);
        arrivingRecordBytes = 0;
        sliceEnded = inputEnded;
        leadBytes = 0;
    }

    private void releaseMerging() {
        merging.forEach(HeldRecords::clear);
        merging.clear();
        mergingBytes = 0;
    }

    /** Returns the length of its records. */
    private int readPiece() throws IOException {
        Frame piece = source.next();
        task.resources().progress().run();
        if (piece == null || piece.isEndOfSlice()) {
            if (piece == null && !unfinished.isEmpty()) {
                throw new DamagedSegmentException(unfinished.firstKey(), "its last piece is missing");
            }
            firstSliceEnded = true;
            inputEnded = piece == null;
            // With no segment unfinished there is no bound, and only the end of the input may follow.
            sliceEnded = inputEnded || (!unfinished.isEmpty() && !hasRoomForNextSlice());
            return 0;
        }
        try {
            Trailer trailer = Trailer.of(piece);
            Unfinished segment = checkPlace(piece, trailer);
            Bytes records = arriving.add(piece, trailer);
            if (segment != null) {
                segment.latestPiece = records;
                cutBytes += trailer.recordsLength();
            }
            arrivingRecordBytes += trailer.recordsLength();
            return trailer.recordsLength();
        } catch (Trailer.Damage e) {
            throw new DamagedSegmentException(piece.task(), e.getMessage());
        }
    }

    /** A map cuts by its own sizes, so a few may cut a partition that fits whole. Ending the slice would carry most of that. */
    private boolean hasRoomForNextSlice() {
        return mergingBytes + arriving.bytes() + cutBytes <= limitBytes * SLICE_SHARE;
    }

    /** Returns the piece's segment, or null if it ends here. */
    private Unfinished checkPlace(Frame piece, Trailer trailer) throws Trailer.Damage {
        if (piece.partition() != partition) {
            throw new Trailer.Damage("it is for partition " + piece.partition() + ", not " + partition);
        }
        boolean isFirst = trailer.index() == 0;
        Unfinished segment = isFirst ? null : unfinished.get(piece.task());
        if (isFirst ? startedTasks.get(piece.task()) : segment == null || trailer.index() != segment.nextPiece++) {
            throw new Trailer.Damage("piece " + trailer.index() + " came twice or out of turn");
        }
        if (isFirst && firstSliceEnded) {
            throw new Trailer.Damage("it does not start in the first slice");
        }
        startedTasks.set(piece.task());
        if (isFirst && !trailer.last()) {
            segment = new Unfinished();
            unfinished.put(piece.task(), segment);
        } else if (!isFirst && trailer.last()) {
            unfinished.remove(piece.task());
        }
        return trailer.last() ? null : segment;
    }
}
