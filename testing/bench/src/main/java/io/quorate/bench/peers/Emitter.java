package io.quorate.bench.peers;

import io.quorate.api.Bytes;
import io.quorate.api.Context;
import io.quorate.api.Counter;
import io.quorate.api.RejectLimit;
import java.io.InputStream;
import java.nio.file.Path;

/** All of a context that the built-in jobs use, on input without rejected lines. */
@FunctionalInterface
interface Emitter extends Context {
    /** The peers keep no counters. */
    @Override
    default Counter counter(String name) {
        return amount -> {};
    }

    @Override
    default RejectLimit rejectLimit() {
        return RejectLimit.DEFAULT;
    }

    @Override
    default void emitTo(String folder, Bytes key, Bytes value) {
        throw new UnsupportedOperationException();
    }

    @Override
    default String inputDataset() {
        throw new UnsupportedOperationException();
    }

    /** Settlement asks only whether the file is sealed, and the peers read plain nights. */
    @Override
    default String inputPath() {
        return "";
    }

    @Override
    default String inputName() {
        throw new UnsupportedOperationException();
    }

    @Override
    default long inputOffset() {
        throw new UnsupportedOperationException();
    }

    @Override
    default void rejectLine(Bytes line, String reason) {
        throw new UnsupportedOperationException();
    }

    @Override
    default void excuseLine(String reason) {
        throw new UnsupportedOperationException();
    }

    @Override
    default InputStream openFile(String name) {
        throw new UnsupportedOperationException("the peers ship no files");
    }

    @Override
    default Path pathOfFile(String name) {
        throw new UnsupportedOperationException("the peers ship no files");
    }
}
