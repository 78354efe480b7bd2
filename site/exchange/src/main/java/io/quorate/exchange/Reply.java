package io.quorate.exchange;

import io.quorate.kernel.Frame;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A holder's answer, as its pull reads it. Big-endian, after one byte for its {@link Status}:
 *
 * <pre>
 * CELLS  | the next {@link Position} | segments (8) | bytes from a disk (4) | run | ... |
 *   run  | place (4) | task (4) | the task that the frames carry (4) | length (4) | part of a cell |
 * LOST   | count (4) | gone output (16) | ... | count (4) | damaged output (16) | ... |
 * </pre>
 *
 * The position is the proof of completeness: the holder has looked at every output in every place before it. The segments are
 * those that the whole share has from the request's partition to its end, or -1 if the holder has not counted them.
 */
final class Reply {
    enum Status {
        CELLS,
        LOST,
        DISOWNED,
        /** The holder could not learn its share, or broke down. Ask again. */
        LATER,
        /** With a {@link Listing}, or a {@link Offers.Lot}. */
        LISTED;

        @SuppressWarnings("EnumOrdinal") // A site's machines run one release.
        byte code() {
            return (byte) ordinal();
        }

        ByteBuffer alone() {
            return ByteBuffer.wrap(new byte[] {code()});
        }
    }

    static final int HEADER_BYTES = 1 + Position.BYTES + Long.BYTES + Integer.BYTES;
    static final int RUN_HEADER_BYTES = 4 * Integer.BYTES;

    private final ByteBuffer bytes;
    final Position next;
    final long segments;
    final int diskBytes;

    private int place;
    private int task;
    private int writtenAs;
    private int runEnd;

    /** Whether it counts among its pull's replies that are due. */
    boolean hasSlot;

    /** @param bytes from the status, at index zero, up to their limit */
    Reply(ByteBuffer bytes) {
        this.bytes = bytes;
        next = Position.readFrom(bytes.position(1));
        segments = bytes.getLong();
        diskBytes = bytes.getInt();
        runEnd = bytes.position();
    }

    static Optional<Pull.Losses> lossesIn(ByteBuffer bytes, Holder holder) {
        if (bytes.get(0) == Status.CELLS.code()) {
            return Optional.empty();
        }
        return Optional.of(
                bytes.get(0) == Status.LOST.code()
                        ? new Pull.Losses(readIds(bytes.position(1)), readIds(bytes), List.of())
                        : new Pull.Losses(List.of(), List.of(), List.of(holder)));
    }

    private static List<OutputId> readIds(ByteBuffer in) {
        return Stream.generate(() -> new OutputId(in.getLong(), in.getLong()))
                .limit(in.getInt())
                .toList();
    }

    static ByteBuffer ofLosses(List<OutputId> gone, List<OutputId> damaged) {
        ByteBuffer out = ByteBuffer.allocate(1 + 2 * Integer.BYTES + (gone.size() + damaged.size()) * 2 * Long.BYTES);
        out.put(Status.LOST.code());
        for (List<OutputId> ids : List.of(gone, damaged)) {
            out.putInt(ids.size());
            ids.forEach(id -> out.putLong(id.owner()).putLong(id.serial()));
        }
        return out.flip();
    }

    int size() {
        return bytes.limit();
    }

    /** That of the next bytes, or {@link Places#END} if none are left. */
    int place() {
        if (bytes.position() == runEnd) {
            if (!bytes.hasRemaining()) {
                return Places.END;
            }
            place = bytes.getInt();
            task = bytes.getInt();
            writtenAs = bytes.getInt();
            int length = bytes.getInt();
            runEnd = bytes.position() + length;
        }
        return place;
    }

    /** Call {@link #place} first. Returns the length of the next frame, which starts in this reply. */
    int startFrame() {
        return bytes.getInt();
    }

    boolean holds(int length) {
        return length <= runEnd - bytes.position();
    }

    @SuppressWarnings("ByteBufferBackingArray") // It starts at index zero.
    Frame takeFrame(int length) {
        int start = bytes.position();
        bytes.position(start + length);
        return frameOf(bytes.array(), start, length);
    }

    /** Copies as much of a large frame as is here, and returns how much. */
    int takePart(byte[] frame, int offset) {
        int length = Math.min(frame.length - offset, runEnd - bytes.position());
        bytes.get(frame, offset, length);
        return length;
    }

    /** A frame of the current run. */
    Frame frameOf(byte[] array, int offset, int length) {
        return new Frame(writtenAs, Places.partition(place), Places.slice(place), array, offset, length)
                .renumbered(task);
    }
}
