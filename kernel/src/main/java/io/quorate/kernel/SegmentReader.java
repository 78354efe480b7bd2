package io.quorate.kernel;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Gathers one partition's segments into a single run. Every piece is checked before the run exists, so the
 * job's code never sees a damaged one, and cannot turn it into a failure of its own.
 */
final class SegmentReader {
    private final Task task;
    private final int partition;
    private final long limitBytes;
    private final HeldRuns held;
    private final Spills spills;
    private final SortedMap<Integer, Integer> nextPieceOfUnfinished = new TreeMap<>();
    private final BitSet finishedTasks = new BitSet();
    private int latestTask;

    SegmentReader(Task task, int partition, long memoryBytes) {
        this.task = task;
        this.partition = partition;
        this.limitBytes = memoryBytes - task.mergeBytes();
        this.held = new HeldRuns(task.workspace());
        this.spills = new Spills(task, task.mergeBytes());
        task.onClose(held::clear);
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
                spills.add(held.merge());
                held.clear();
            }
            task.resources().progress().run();
        }
        if (!nextPieceOfUnfinished.isEmpty()) {
            throw new DamagedSegmentException(nextPieceOfUnfinished.firstKey(), "its last piece is missing");
        }
        return spills.mergeWith(List.of(held.merge()));
    }

    long heldBytes() {
        return held.usedBytes();
    }

    private void hold(Piece piece) throws Trailer.Damage {
        Trailer trailer = Trailer.of(piece);
        checkPlace(piece, trailer);
        Pages pages = held.pages();
        long address = pages.allocate(trailer.recordsLength());
        trailer.unpack(piece, pages.pageOf(address), Pages.offsetOf(address));
        // A piece is sorted in itself, so joining it to the one before only makes the merge narrower.
        held.add(address, trailer.recordsLength(), latestTask == piece.task());
        latestTask = piece.task();
    }

    private void checkPlace(Piece piece, Trailer trailer) throws Trailer.Damage {
        if (piece.partition() != partition) {
            throw new Trailer.Damage("it is for partition " + piece.partition() + ", not " + partition);
        }
        if (finishedTasks.get(piece.task())
                || trailer.index() != nextPieceOfUnfinished.getOrDefault(piece.task(), 0)) {
            throw new Trailer.Damage("piece " + trailer.index() + " came twice or out of turn");
        }
        if (!trailer.last()) {
            nextPieceOfUnfinished.put(piece.task(), trailer.index() + 1);
        } else {
            nextPieceOfUnfinished.remove(piece.task());
            finishedTasks.set(piece.task());
        }
    }
}
