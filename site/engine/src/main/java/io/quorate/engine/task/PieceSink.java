package io.quorate.engine.task;

import io.quorate.kernel.Piece;
import java.io.IOException;

/** Takes one task's pieces, in the order of their partitions. Their bytes are only borrowed. */
@FunctionalInterface
public interface PieceSink {
    void accept(Piece piece) throws IOException;
}
