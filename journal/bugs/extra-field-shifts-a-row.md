# An extra field shifted a row of CSV

## How it showed

Under `id,amount,memo`, the row `2,1,200,` was read as the amount 1 and the memo 200. Amounts that add up to 2,000 were certified as 801.

A model that tested SQL from outside found it.

## The cause

DuckDB's reader drops surplus fields that are empty, and nothing else checked a row's width.

## The fix

`CsvParser` alone cuts rows into fields, and each row must have the width of the table. See [the decision](../sql-one-reader.md).

## The test

`CsvSyntaxTest.anExtraFieldIsRefusedEvenIfItIsEmpty`, and `RandomTablesTest`.

## What it costs

A file whose rows end in a delimiter that its header lacks is now refused, since such a row cannot be told from a shifted one.
