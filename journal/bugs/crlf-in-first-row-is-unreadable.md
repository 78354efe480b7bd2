# A quoted CRLF in the first row made a file unreadable

## How it showed

A well-formed file with a CRLF inside a name of its header failed with "The CSV Parser state machine reached an invalid state".

A model that tested SQL from outside found it.

## The cause

DuckDB takes the first line end that it meets for that of all rows, even one in quotes. In the copy that it was given, rows ended in LF.

## The fix

`CsvCopy` starts with a line of its own, which has no quotes.

## The test

`CsvSyntaxTest.theFirstRowsMayHoldAnyLineBreak`.

## What it costs

Nothing.
