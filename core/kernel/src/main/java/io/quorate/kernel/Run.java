package io.quorate.kernel;

import java.io.IOException;

/** Records in canonical order, read once. */
interface Run {
    /**
     * The next record, or null after the last. The cursor moves at the next call, but the bytes that it showed
     * stay in place for one call more, so that a merge can compare a record with the one before.
     */
    Cursor next() throws IOException;

    /** A run that shows its records where they lie end to end, so that many can be taken at once. */
    interface Stored extends Run {
        /** Where the records that follow the latest in its array end. */
        int limit();

        /** The next record is the one that starts here, up to the limit. */
        void skipTo(int position);
    }
}
