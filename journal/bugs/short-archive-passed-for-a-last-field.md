# A short archive passed for the last field

## How it showed

A gzip file of one payment was appended to a bank's file without a last LF, and the night settled without that payment. [The journal](../what-was-joined-to-a-text.md) had admitted it, and a unit test showed it.

## The cause

A valid line was searched for compressed data only if binary data followed it. Nothing follows the last.

## The fix

In a job that judges files, a last line without a LF is always searched.

## The test

`InvalidFilesTest.aShortArchiveThatEndsTheLastLineStopsTheNight`, and `otherBytesAtTheEndOfAnUnendedLineAreItsLastField`.

## What it costs

A valid last line without a LF stops the night if a field holds a whole header of compressed data. With a LF after it, such a line is a payment, even if its field is a whole archive.
