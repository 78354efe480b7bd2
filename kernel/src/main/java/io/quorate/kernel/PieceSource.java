package io.quorate.kernel;

import java.io.IOException;

/** Pieces, read once. Segments may come in any order, even interleaved, but each one's pieces in theirs. */
@FunctionalInterface
public interface PieceSource {
    /** Null after the last. Whatever this throws comes out of the task as the same object. */
    Piece next() throws IOException;
}
