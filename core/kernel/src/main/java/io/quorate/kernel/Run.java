package io.quorate.kernel;

import java.io.IOException;

/** Records in canonical order, read once. */
interface Run {
    /**
     * The next record, or null after the last. The cursor moves at the next call, but the bytes that it showed
     * stay in place for one call more, so that a merge can compare a record with the one before.
     */
    Cursor next() throws IOException;
}
