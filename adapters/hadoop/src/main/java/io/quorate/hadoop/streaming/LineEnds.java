package io.quorate.hadoop.streaming;

import io.quorate.api.Bytes;

/** Hadoop ends a line at LF, CR or CRLF. This turns each into LF, in one stream that arrives in chunks. */
final class LineEnds {
    private final boolean keepBytes;
    private boolean afterReturn;

    /** With {@code keepBytes}, a CR is an ordinary byte. */
    LineEnds(boolean keepBytes) {
        this.keepBytes = keepBytes;
    }

    boolean endsLine(int value) {
        return value == '\n' || (value == '\r' && !keepBytes);
    }

    /** Overwrites the chunk, which may shrink. */
    Bytes unify(Bytes chunk) {
        if (keepBytes || (!afterReturn && chunk.find((byte) '\r', 0) == chunk.length())) {
            return chunk;
        }
        byte[] array = chunk.array();
        int end = chunk.offset();
        for (int index = chunk.offset(); index < chunk.offset() + chunk.length(); index++) {
            byte next = array[index];
            if (next != '\n' || !afterReturn) {
                array[end++] = next == '\r' ? (byte) '\n' : next;
            }
            afterReturn = next == '\r';
        }
        return chunk.view(array, chunk.offset(), end - chunk.offset());
    }
}
