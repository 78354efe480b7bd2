package io.quorate.kernel;

import java.util.Arrays;

/**
 * Part of a segment, with its checksum: about 64 KiB at most, unless one record is larger. An empty
 * segment has no piece. The bytes are borrowed until their source is asked for the next piece.
 *
 * @param task the task that made it; the checksum covers this and the partition
 */
@SuppressWarnings("ArrayRecordComponent") // A view; never compared.
public record Piece(int task, int partition, byte[] bytes, int offset, int length) {
    public byte[] toArray() {
        return Arrays.copyOfRange(bytes, offset, offset + length);
    }
}
