package io.quorate.exchange;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.ByteBuffer;
import java.util.BitSet;

/**
 * Asks for a share's next bytes.
 *
 * @param mostBytes the reply's limit
 * @param aheadBytes its limit if it goes on into later places, since the pull must hold those until their turn
 * @param skipped the outputs that are not wanted, by their indexes in the share
 */
record Request(
        long selection, long fingerprint, Position from, int endPlace, int mostBytes, int aheadBytes, BitSet skipped)
        implements Question {
    /** If it skips nothing. */
    static final int BYTES = 1 + 2 * Long.BYTES + Position.BYTES + 3 * Integer.BYTES;

    /** A disk reads this at full speed, and it still fits a core's cache. */
    static final int LARGEST_REPLY_BYTES = 1 << 20;

    static final int LEAST_LIMIT_BYTES = 256;

    Request {
        checkArgument(
                from.place() >= 0
                        && from.place() < endPlace
                        && from.output() >= 0
                        && from.offset() >= 0
                        && from.frameLeft() >= 0,
                "a request starts nowhere");
        checkArgument(
                mostBytes >= LEAST_LIMIT_BYTES
                        && mostBytes <= LARGEST_REPLY_BYTES
                        && aheadBytes >= 0
                        && aheadBytes <= mostBytes,
                "a request has no fit limit");
    }

    Request(long selection, long fingerprint, Position from, int endPlace, int mostBytes, int aheadBytes) {
        this(selection, fingerprint, from, endPlace, mostBytes, aheadBytes, new BitSet());
    }

    @Override
    public int bytes() {
        return BYTES + (skipped.length() + Byte.SIZE - 1) / Byte.SIZE;
    }

    @Override
    public void writeTo(ByteBuffer out) {
        from.writeTo(out.put(CELLS).putLong(selection).putLong(fingerprint));
        out.putInt(endPlace).putInt(mostBytes).putInt(aheadBytes).put(skipped.toByteArray());
    }

    /** From its second byte on. */
    static Request readFrom(ByteBuffer in) {
        return new Request(
                in.getLong(),
                in.getLong(),
                Position.readFrom(in),
                in.getInt(),
                in.getInt(),
                in.getInt(),
                BitSet.valueOf(in));
    }
}
