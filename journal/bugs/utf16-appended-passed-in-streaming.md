# UTF-16 that was appended to a text passed in streaming jobs

## How it showed

A file had 10,000 lines of UTF-8 and 10,000 of UTF-16. A streaming sum committed 1,000,000 of 7,000,000. A model that tested Hadoop and streaming jobs from outside found it.

## The cause

The check for zeros at a line's end was in `LineReader`. Streaming, Hadoop and SQL read through `RawSplits`, which had its own check for compressed data and none for this.

## The fix

Both readers hand all that they read to `TextScan`. Jobs that find their own records cannot declare zeros to be data, so for them a zero at a line's or the file's end counts only if wide characters stand near it.

## The test

`JoinedFilesTest.aPieceThatIsNoTextFailsTheJobWhereverItStarts`.

## What it costs

Some [tables with zeros between short fields](zero-separated-table-was-called-utf16.md) look like UTF-16 and are refused there. A few ideographs with a bare LF still pass.
