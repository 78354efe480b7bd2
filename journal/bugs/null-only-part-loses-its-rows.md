# A part of only NULLs lost its rows

## How it showed

A query wrote three rows of one NULL, and the next query counted 0. With two columns it failed.

A model that tested SQL from outside found it.

## The cause

A file of only white space was skipped before anyone asked whether it was a job's part. The search for the delimiter also passed over rows of empty fields.

## The fix

In a part, such rows count. The first attempt gave a blank part a schema of its own, with one column, so a job that had printed an empty line into one part could no longer be queried. A blank part now takes the format and the columns of the table's other files.

## The test

`JobPartsTest.aPartOfOnlyNullsKeepsItsRows` and `aPartOfBlankLinesIsReadAsTheOtherPartsAre`.

## What it costs

Nothing.
