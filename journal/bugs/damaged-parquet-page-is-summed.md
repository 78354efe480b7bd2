# A damaged page of Parquet was summed

## How it showed

Two pages no longer matched their checksums, and their sums were certified.

A model that ran the Parquet project's test files through a lab found it.

## The cause

DuckDB ignores a page's checksum. Parquet's own reader, which Hadoop jobs use, does so by default.

## The fix

`ParquetPages` checks each page of the columns that a split reads. A Hadoop task has `parquet.page.verify-checksum.enabled` among its defaults.

On the files of apache/parquet-testing, the four columns with wrong checksums were refused, and the 205 other columns that were compared gave DuckDB's values.

## The test

`ParquetFilesTest.everyPageMustMatchItsChecksum`, and `ParquetChecksumTest` with Parquet's own reader.

## What it costs

A split reads its columns twice, which was not timed. Damage stays unseen if the writer stored no checksums, or if it is in the footer, which has none.
