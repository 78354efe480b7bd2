package io.quorate.bench.peers;

import io.quorate.api.Context;
import io.quorate.api.Counter;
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
    default InputStream openFile(String name) {
        throw new UnsupportedOperationException("the peers ship no files");
    }

    @Override
    default Path pathOfFile(String name) {
        throw new UnsupportedOperationException("the peers ship no files");
    }
}
