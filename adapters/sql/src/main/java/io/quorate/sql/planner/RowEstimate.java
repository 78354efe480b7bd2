package io.quorate.sql.planner;

/**
 * A guess at a relation's size. It chooses between exchanges, so a bad one costs time and never changes a row.
 *
 * @param unfiltered the rows that it would have without filters
 * @param selectivity the share of those that the filters keep
 */
record RowEstimate(double unfiltered, double selectivity) {
    private static final double KEPT_BY_A_FILTER = 0.3;

    static RowEstimate of(double rows) {
        return new RowEstimate(rows, 1);
    }

    double rows() {
        return Math.max(1, unfiltered * selectivity);
    }

    RowEstimate filtered() {
        return new RowEstimate(unfiltered, selectivity * KEPT_BY_A_FILTER);
    }
}
