# A wide decimal of Parquet was garbage

## How it showed

100.00, 25.50 and -3.25, stored as `DECIMAL(40,2)`, were certified to add up to 8.8e+18.

A model that tested SQL from outside found it.

## The cause

DuckDB offers such a column as a `DOUBLE`, and converts it wrongly.

## The fix

A column that DuckDB offers as a `DOUBLE` must be stored as one. Only a query that reads the column fails.

## The test

`ParquetFilesTest.aDecimalThatIsTooWideIsRefused`.

## What it costs

Nothing.
