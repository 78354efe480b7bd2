package io.quorate.api;

import java.io.IOException;
import java.io.OutputStream;

/**
 * Writes the last round's pairs into a part, in the order in which the reducer emits them. All tasks
 * in a process share one, so it must keep no state.
 */
@FunctionalInterface
public interface Format {
    /** A line for each pair. */
    Format KEY_TAB_VALUE = (key, value, part) -> {
        key.writeTo(part);
        part.write('\t');
        value.writeTo(part);
        part.write('\n');
    };

    /** A line for each key; values are ignored. */
    Format KEY_LINES = (key, value, part) -> {
        key.writeTo(part);
        part.write('\n');
    };

    /** The stream is buffered, so small writes are cheap. */
    void write(Bytes key, Bytes value, OutputStream part) throws IOException;
}
