# A file with CR line ends lost its rows after an open quote

## How it showed

Of 100 rows whose lines ended in CR, the third had an unterminated quote. The count was certified as 2.

A model that tested SQL from outside found it.

## The cause

DuckDB stops without an error at such a quote. A second count of the rows was meant to notice, but knew only LF.

## The fix

`CsvParser` reads the rows, and the second count is gone. `LineRange.Layout` says where a line ends, for the parser, for splits and for the numbers of lines. See [the decision](../sql-one-reader.md).

## The test

`CsvSyntaxTest.anUnterminatedQuoteIsRefusedWithItsLine`, and `RandomTablesTest`.

## What it costs

Nothing.
