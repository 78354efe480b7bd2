package io.quorate.sql;

/** How a query's parts are written. */
public enum ResultFormat {
    CSV,
    PARQUET
}
