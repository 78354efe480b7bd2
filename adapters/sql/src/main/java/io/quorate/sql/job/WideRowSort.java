package io.quorate.sql.job;

import io.quorate.sql.DuckDb;
import io.quorate.sql.Fragment;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Sorts a fragment's rows when they are too wide for DuckDB's sort, which holds a fixed number of rows in memory even when it
 * spills. This is a quicksort over tables, which spill freely, down to slices that DuckDB can sort.
 *
 * @param target the table to create
 */
record WideRowSort(DuckDb db, String target) {
    /** A sort holds each row as its key and as its values, and copies both. */
    private static final int SLICES_IN_MEMORY = 16;

    private static final int ROW_OVERHEAD_BYTES = 64;
    private static final int PIVOT_SAMPLE_ROWS = 31;

    void run(Fragment fragment) throws SQLException {
        String columns = IntStream.range(0, db.describe(fragment.sql()).size())
                .mapToObj(place -> ", value" + place)
                .collect(Collectors.joining());
        db.execute("CREATE TEMP TABLE " + target + " AS " + fragment.sql() + " LIMIT 0");
        // Makes the sorts inside the fragment, as for a window, merge 2,048 rows at a time instead of 122,880.
        db.execute("PRAGMA verify_parallelism");
        try {
            db.execute("CREATE TEMP TABLE slice(sort_key" + columns + ") AS "
                    + fragment.query().withSortKeys());
        } finally {
            db.execute("PRAGMA disable_verify_parallelism");
        }
        moveSorted("slice");
    }

    /** Appends the table's rows to the target in order, and drops the table. */
    private void moveSorted(String slice) throws SQLException {
        String append = "INSERT INTO " + target + " SELECT * EXCLUDE sort_key FROM " + slice;
        long bytes = Long.parseLong(
                db.value("SELECT coalesce(sum(octet_length(sort_key) + " + ROW_OVERHEAD_BYTES + "), 0) FROM " + slice));
        if (bytes <= db.memoryBytes() / SLICES_IN_MEMORY) {
            db.execute(append + " ORDER BY sort_key; DROP TABLE " + slice);
            return;
        }
        String sample = "SELECT rowid FROM " + slice + " ORDER BY hash(rowid) LIMIT " + PIVOT_SAMPLE_ROWS;
        db.execute("SET VARIABLE " + slice + " = (SELECT quantile_disc(sort_key, 0.5) FROM " + slice
                + " WHERE rowid IN (" + sample + "))");
        String pivot = "getvariable('" + slice + "')";
        db.execute("CREATE TEMP TABLE " + slice + "0 AS FROM " + slice + " WHERE sort_key < " + pivot);
        moveSorted(slice + "0");
        db.execute(append + " WHERE sort_key = " + pivot);
        db.execute("CREATE TEMP TABLE " + slice + "1 AS FROM " + slice + " WHERE sort_key > " + pivot);
        db.execute("DROP TABLE " + slice);
        moveSorted(slice + "1");
    }
}
