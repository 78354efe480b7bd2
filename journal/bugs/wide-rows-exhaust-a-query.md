# Wide rows made a query run out of memory

## How it showed

A join that gave 125,000 rows of 1,280 bytes failed for good at sites with a heap of 512 MiB.

A model that tested the engine from outside found it.

## The cause

Every fragment sorts its output by all columns. DuckDB's sort runs out of memory on such rows although it can spill, and it holds a Parquet row group of 122,880 rows in memory whatever their width.

## The fix

If a fragment runs out of memory, `WideRowSort` runs it again unsorted, and divides its rows around pivots until DuckDB can sort each slice. The order and the bytes are the same, so sites with different heaps still agree.
A row group has as many rows as hold 16 MiB of the longest texts.

Sorting by a hash of the long text was tried first. With 190 MiB it passed on rows of 1,280 bytes, and failed on rows of 6,400.

## The test

`TaskResourcesTest.wideRowsGiveTheSameBytesWithLittleMemory`.

## What it costs

Each fragment scans its output once more, for the widths. Parquet with more than 136 bytes of text in a row has smaller row groups than before, and so may have other bytes.

The sorts inside a fragment, for a window or an ordered aggregate, are still DuckDB's own. DuckDB writes rows in batches of 2,048, so so many must fit in memory.
