# An INT96 timestamp overflowed into another year

## How it showed

Spark's timestamp of the year 290000 was certified as of the year -226413. A model that queried public Parquet files found it.

## The cause

DuckDB takes the Julian day for unsigned, and lets the microseconds overflow. Spark writes a negative day before 4714 BC and after about 287500. The result can be any year, so no check of the value could find it.

## The fix

The task's copy of the file gets a second footer, in which such a column is twelve plain bytes. A day that would overflow fails the query, with the file and the column.

## The test

`ParquetFilesTest.oneWhoseDayWouldOverflowIsRefused`, and `aTimestampOfTwelveBytesIsRead` for the other side.

## What it costs

An INT96 column that a query reads is decoded twice.
