package io.quorate.kernel;

import io.quorate.api.Bytes;
import java.io.IOException;
import java.util.BitSet;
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
final class SegmentReader implements Run {
    private static final int SORT_SHARE_OF_MEMORY = 16;

    /** Of the memory for records. The rest allows for the errors of a sample, and for reading ahead. */
    private static final double SLICE_SHARE = 0.72;

    /** Reading ahead leaves this share of the memory for the records that will be carried. */
    private static final int CARRIED_SHARE_OF_MEMORY = 8;

    /** A segment whose last piece has not come. */
    private static final class Unfinished {
        int nextPiece;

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
    private final PieceSource source;
    private final long limitBytes;
    private final Spills spills;
    private final SortedMap<Integer, Unfinished> unfinished = new TreeMap<>();
    private final BitSet finishedTasks = new BitSet();
    private HeldRecords merging;
    private HeldRecords arriving;
    private Run merged;

    /** Null in the last slice. */
    private Cursor bound;

    private boolean firstSliceEnded;
    private boolean sliceEnded;
    private boolean inputEnded;

    /** Reading keeps pace with the merge. This is how far it is ahead. */
    private long leadBytes;

    SegmentReader(Task task, int partition, PieceSource source, long memoryBytes) {
        this.task = task;
        this.partition = partition;
        this.source = source;
        this.limitBytes = memoryBytes - task.mergeBytes();
        this.spills = new Spills(task, task.mergeBytes());
        this.merging = new HeldRecords(task, memoryBytes / SORT_SHARE_OF_MEMORY);
        this.arriving = new HeldRecords(task, memoryBytes / SORT_SHARE_OF_MEMORY);
    }

    /** How large a slice may be, for a reader with so much memory. */
    static long sliceBytes(Task task, long memoryBytes) {
        return (long) ((memoryBytes - task.mergeBytes()) * SLICE_SHARE);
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

    /** Reads the first slice, which is all of a partition that is not cut. Returns the run of all records. */
    Run open() throws IOException {
        startSlice(false);
        return inputEnded ? merged : this;
    }

    /** The most that it will hold from now on. */
    long heldBytes() {
        return inputEnded ? merging.bytes() : limitBytes;
    }

    /** Checks what a reducer has left unread, since the task will say that it has consumed all. */
    void finish() throws IOException {
        merging.clear();
        while (!inputEnded) {
            arriving.clear();
            readPiece();
        }
    }

    @Override
    public Cursor next() throws IOException {
        Cursor record = merged.next();
        while (bound != null && (record == null || record.compareWith(bound) > 0)) {
            startSlice(record != null && !carry(record));
            record = merged.next();
        }
        if (bound != null) {
            leadBytes -= record.end() - record.start;
            if (leadBytes < 0) {
                readAhead();
            }
        }
        return record;
    }

    private void readAhead() throws IOException {
        long roomBytes = limitBytes - limitBytes / CARRIED_SHARE_OF_MEMORY - merging.bytes();
        leadBytes = sliceEnded || arriving.bytes() >= roomBytes ? Long.MAX_VALUE : leadBytes + readPiece();
    }

    /** Moves the records that are beyond the bound into the next slice. Returns false if some had to be spilled. */
    private boolean carry(Cursor first) throws IOException {
        // For a moment they are held twice, for which the memory of a merge of spills is borrowed.
        Cursor left = arriving.copy(first, merged, limitBytes + task.mergeBytes() / 2 - merging.bytes());
        if (left != null) {
            spills.add(new ResumedRun(left, merged));
        }
        return left == null;
    }

    /** @param readsAll whether to give the slices up, so that the same records are not spilled again and again */
    private void startSlice(boolean readsAll) throws IOException {
        merging.clear();
        while (!inputEnded && (readsAll || !sliceEnded)) {
            readPiece();
            if (arriving.bytes() >= limitBytes) {
                unfinished.values().forEach(Unfinished::bound);
                spills.add(Merger.of(arriving.runs()));
                arriving.clear();
            }
        }
        bound = unfinished.values().stream()
                .map(Unfinished::bound)
                .min(Cursor::compareWith)
                .orElse(null);
        HeldRecords empty = merging;
        merging = arriving;
        arriving = empty;
        merged = spills.mergeWith(merging.runs());
        sliceEnded = inputEnded;
        leadBytes = 0;
    }

    /** Returns the length of its records. */
    private int readPiece() throws IOException {
        Piece piece = source.next();
        task.resources().progress().run();
        if (piece == null || piece.isEndOfSlice()) {
            if (piece == null && !unfinished.isEmpty()) {
                throw new DamagedSegmentException(unfinished.firstKey(), "its last piece is missing");
            }
            firstSliceEnded = true;
            inputEnded = piece == null;
            // With no segment unfinished there is no bound, and only the end of the input may follow.
            sliceEnded = inputEnded || !unfinished.isEmpty();
            return 0;
        }
        try {
            Trailer trailer = Trailer.of(piece);
            Unfinished segment = checkPlace(piece, trailer);
            segment.latestPiece = arriving.add(piece, trailer);
            return trailer.recordsLength();
        } catch (Trailer.Damage e) {
            throw new DamagedSegmentException(piece.task(), e.getMessage());
        }
    }

    private Unfinished checkPlace(Piece piece, Trailer trailer) throws Trailer.Damage {
        if (piece.partition() != partition) {
            throw new Trailer.Damage("it is for partition " + piece.partition() + ", not " + partition);
        }
        Unfinished segment = unfinished.getOrDefault(piece.task(), new Unfinished());
        if (finishedTasks.get(piece.task()) || trailer.index() != segment.nextPiece++) {
            throw new Trailer.Damage("piece " + trailer.index() + " came twice or out of turn");
        }
        if (trailer.index() == 0 && firstSliceEnded) {
            throw new Trailer.Damage("it does not start in the first slice");
        }
        if (!trailer.last()) {
            unfinished.put(piece.task(), segment);
        } else {
            unfinished.remove(piece.task());
            finishedTasks.set(piece.task());
        }
        return segment;
    }
}
