package io.quorate.kernel;

import java.io.IOException;

/** Records in canonical order, read once. */
interface Run {
    /** The next record, valid until the next call, or null after the last. */
    Cursor next() throws IOException;
}
