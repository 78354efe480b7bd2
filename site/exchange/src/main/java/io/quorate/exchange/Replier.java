package io.quorate.exchange;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds {@link Reply replies} in one buffer, which each overwrites. For one thread at a time. */
final class Replier {
    private static final Logger LOG = LoggerFactory.getLogger(Replier.class);

    /** Each list then fills a quarter of the largest reply. */
    private static final int MOST_LOSSES = Request.LARGEST_REPLY_BYTES / 64;

    /** A request ends with the place in which it has looked at so many cells, even if they were all empty. */
    private static final int MOST_CELLS = 1 << 18;

    /** A run with less room is not worth starting. */
    private static final int LEAST_RUN_BYTES = 64;

    private final Store store;
    private ByteBuffer out = ByteBuffer.allocate(Request.LEAST_LIMIT_BYTES);
    private final List<OutputId> damaged = new ArrayList<>();

    // The position of the next byte.
    private int place;
    private int index;
    private long offset;
    private int frameLeft;

    private BitSet skipped;
    private int diskBytes;

    Replier(Store store) {
        this.store = store;
    }

    /** The reply starts at index zero of its array. */
    ByteBuffer answer(Request request, Shares.Known share) {
        place = request.from().place();
        index = request.from().output();
        offset = request.from().offset();
        frameLeft = request.from().frameLeft();
        skipped = request.skipped();
        diskBytes = 0;
        damaged.clear();
        out.clear().position(Reply.HEADER_BYTES);
        try (CellReader cells = new CellReader(store.arena, request.endPlace(), request.aheadBytes())) {
            if (!fill(request, share, cells)) {
                return losses(share, cells);
            }
        }
        int length = out.position();
        new Position(place < request.endPlace() ? place : Places.END, index, offset, frameLeft)
                .writeTo(out.position(0).put(Reply.Status.CELLS.code()));
        // A lot is counted by the reduces that read its copy.
        Optional<SegmentCounts> counts = share.isLot ? Optional.empty() : share.counts();
        int first = Places.partition(request.from().place());
        out.putLong(counts.map(all -> all.between(first, Places.partition(request.endPlace())))
                .orElse(-1L));
        out.putInt(diskBytes);
        return ByteBuffer.wrap(out.array(), 0, length);
    }

    /** Returns false if the output at {@link #index} is lost. */
    private boolean fill(Request request, Shares.Known share, CellReader cells) {
        int limit = request.mostBytes();
        for (int looked = 0; ; limit = request.aheadBytes()) {
            int first = index;
            int next = Places.END;
            for (index = skipped.nextClearBit(index); index < share.size(); index = skipped.nextClearBit(index + 1)) {
                if (!copy(share, cells, limit, place == request.from().place())) {
                    return false;
                }
                if (offset < cells.length()) {
                    return true;
                }
                offset = 0;
                next = Math.min(next, cells.nextPlace());
            }
            // Earlier replies had these outputs' cells, but not where they go on.
            for (index = skipped.nextClearBit(0);
                    index < Math.min(first, share.size()) && next > place + 1;
                    index = skipped.nextClearBit(index + 1)) {
                if (!copy(share, cells, 0, false)) {
                    return false;
                }
                next = Math.min(next, cells.nextPlace());
            }
            index = 0;
            place = next;
            looked += share.size();
            if (place >= request.endPlace() || looked >= MOST_CELLS || out.position() >= request.aheadBytes()) {
                return true;
            }
        }
    }

    /** Adds what fits of the current cell. Returns false if its output is lost. */
    private boolean copy(Shares.Known share, CellReader cells, int limit, boolean mayCutFrame) {
        int start = out.position();
        long startOffset = offset;
        int startFrameLeft = frameLeft;
        while (true) {
            Output output = share.output(index);
            Body body = output == null ? null : output.body();
            if (body == null) {
                return false;
            }
            try {
                cells.moveTo(body, place);
                if (offset < cells.length() && limit - start >= LEAST_RUN_BYTES) {
                    addRun(cells, share.task(index), output.task, limit, mayCutFrame && start == Reply.HEADER_BYTES);
                }
                if (output.stillHas(body)) {
                    diskBytes += body instanceof Body.OnDisk ? (int) (offset - startOffset) : 0;
                    if (share.isLot) {
                        noteCopied(output, offset - startOffset);
                    }
                    return true;
                }
            } catch (IOException e) {
                if (output.stillHas(body)) {
                    LOG.warn("{} cannot be read: {}", output.id, e.toString());
                    damaged.add(output.id);
                    return false;
                }
            }
            // It has moved meanwhile.
            out.position(start);
            offset = startOffset;
            frameLeft = startFrameLeft;
        }
    }

    private void noteCopied(Output output, long bytes) {
        output.copiedBytes.addAndGet(bytes);
        if (output.kind == Kind.LIVE && output.isCopied()) {
            store.retire(List.of(output));
        }
    }

    private void addRun(CellReader cells, int task, int writtenAs, int limit, boolean mayCutFrame) throws IOException {
        int start = out.position() + Reply.RUN_HEADER_BYTES;
        long left = cells.length() - offset;
        int length = (int) Math.min(left, limit - start);
        if (out.capacity() < start + length) {
            int capacity = Math.max(start + length, Math.min(4 * out.capacity(), Request.LARGEST_REPLY_BYTES));
            out = ByteBuffer.allocate(capacity).put(out.flip());
        }
        cells.read(offset, out.array(), start, length);
        long whole = 0;
        long end = frameLeft;
        while (end <= length) {
            whole = end;
            if (end == left || end + Integer.BYTES > length) {
                end += end == left ? 0 : Integer.BYTES;
                break;
            }
            end += Integer.BYTES + Integer.toUnsignedLong(out.getInt(start + (int) end));
        }
        if (end > left || end - length > Integer.MAX_VALUE) {
            throw new Damage("the lengths of a cell's frames do not add up");
        }
        boolean cuts = whole == 0 && mayCutFrame;
        int taken = cuts ? length : (int) whole;
        if (taken > 0) {
            out.putInt(place).putInt(task).putInt(writtenAs).putInt(taken).position(start + taken);
            offset += taken;
            frameLeft = cuts ? (int) (end - length) : 0;
        }
    }

    /** Names all that is known to be lost, so that it can be made again at once. */
    private ByteBuffer losses(Shares.Known share, CellReader cells) {
        List<OutputId> gone = new ArrayList<>();
        int failed = index;
        if (damaged.isEmpty()) {
            gone.add(share.id(failed));
        }
        for (int other = 0; other < share.size() && Math.max(gone.size(), damaged.size()) < MOST_LOSSES; other++) {
            Output output = share.output(other);
            Body body = output == null ? null : output.body();
            if (other == failed) {
                continue;
            }
            try {
                if (body == null) {
                    gone.add(share.id(other));
                } else {
                    cells.moveTo(body, place);
                }
            } catch (IOException e) {
                if (output.stillHas(body)) {
                    damaged.add(output.id);
                }
            }
        }
        return Reply.ofLosses(gone, damaged);
    }
}
