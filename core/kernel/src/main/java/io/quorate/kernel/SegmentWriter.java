package io.quorate.kernel;

import io.quorate.api.BytesBuilder;
import io.quorate.api.Combiner;
import io.quorate.api.PairForm;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.Optional;
import java.util.SortedMap;

/**
 * Turns all of a task's records for one stripe, in canonical order, into pieces and digests. The combiner runs here and
 * nowhere else: only here are a key's values the same wherever the spills fell.
 */
final class SegmentWriter {
    /** Who made the records, and the number in the whole job of their stripe's first partition. */
    record Origin(int task, FaultHook.Point point, int firstPartition, SortedMap<String, Long> counters) {}

    private final Task task;
    private final Origin origin;
    private final Slicer slicer;
    private final SortedRecords run;
    /** Null if the round has none. */
    private final Combiner combiner;

    private final FaultInjection tampering;
    private final KeyGroups groups;
    private final FrameBuilder builder;
    private final Cursor added = new Cursor();
    private final BytesBuilder combined = new BytesBuilder();
    private final MessageDigest segmentHash = CanonicalDigests.sha256();
    private final SegmentDigests segments = new SegmentDigests();
    private Cursor record;
    private int pieceIndex;

    /** Of the latest record in a piece. */
    private int slice;

    private long outputBytes;
    private boolean failed;

    SegmentWriter(Task task, Origin origin, Slicer slicer, Combiner combiner, Optional<PairForm> form)
            throws IOException {
        this.task = task;
        this.origin = origin;
        this.slicer = slicer;
        this.run = slicer.records();
        this.combiner = combiner;
        tampering = new FaultInjection(task.resources().tamper());
        groups = new KeyGroups(run, task.blame());
        builder = new FrameBuilder(task.resources().compress(), form);
        record = run.next();
    }

    /** Null after the last. */
    Frame next() throws IOException, JobFailure {
        if (failed || (record != null && task.isClosed())) {
            throw new IllegalStateException("the task has failed or was closed");
        }
        if (record == null) {
            return null;
        }
        failed = true;
        int partition = record.partition;
        int pieceSlice = pieceIndex == 0 ? 0 : slice;
        fill(partition, pieceSlice);
        Frame piece = seal(origin.firstPartition() + partition, record == null || record.partition != partition);
        task.resources().progress().run();
        failed = false;
        return new Frame(piece.task(), piece.partition(), pieceSlice, piece.bytes(), piece.offset(), piece.length());
    }

    /** A slice ends with the first record of a later one, which tells the reduce that nothing less will follow. */
    private void fill(int partition, int pieceSlice) throws IOException, JobFailure {
        Cursor current = record;
        do {
            slice = slicer.slice();
            if (current.copies > 1) {
                groups.open(current);
                current = combineGroup();
                continue;
            }
            if (slice == pieceSlice) {
                current = run.moveLoneRecords(current, builder, SortedRecords.NO_BOUND);
            }
            int start = builder.length();
            builder.add(current);
            if (combiner == null) {
                current = run.next();
                continue;
            }
            // Not the copy in the builder: reading what has only just been copied stalls the processor.
            added.moveTo(current);
            current = run.next();
            if (current != null
                    && current.hasKey(added.array, added.keyOffset, added.keyLength)
                    && current.partition == partition) {
                groups.openAfter(added, current);
                builder.truncate(start);
                current = combineGroup();
            }
        } while (current != null && current.partition == partition && slice == pieceSlice && !builder.isFull());
        record = current;
    }

    /** Adds one record for the key that is open. Returns the record after that key's. */
    private Cursor combineGroup() throws IOException, JobFailure {
        try {
            combiner.combine(groups.key(), groups, combined.clear());
            TaskContext.checkSize(groups.key(), combined);
        } catch (Throwable thrown) {
            throw task.blame().onJob(thrown, "");
        }
        task.blame().afterJobCode();
        builder.add(groups.key(), combined);
        return groups.close();
    }

    private Frame seal(int partition, boolean last) {
        tampering.offerRecords(origin.point(), builder.records(), builder.length());
        // In this order no flip goes unseen: one before the checksum changes the hash and loses the vote, and
        // one after it fails the reducer's check. Hashing first would leave a gap between the two.
        int checksum = builder.checksum();
        segmentHash.update(builder.records(), 0, builder.length());
        outputBytes += builder.length();
        if (last) {
            segments.add(partition, segmentHash);
        }
        Frame piece = builder.build(origin.task(), partition, pieceIndex, checksum, last);
        pieceIndex = last ? 0 : pieceIndex + 1;
        tampering.offerBytes(FaultHook.Point.SEGMENT, piece.bytes(), piece.length());
        return piece;
    }

    TaskOutcome outcome() {
        if (failed || record != null) {
            throw new IllegalStateException("the task has not made all of its pieces");
        }
        return new TaskOutcome(
                CanonicalDigests.ofSegments(segments, origin.counters()),
                outputBytes,
                origin.counters(),
                segments,
                Optional.empty());
    }
}
