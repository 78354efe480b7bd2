# A short archive passed for the last field

## How it showed

A gzip file of one payment was appended to a bank's file without a last LF, and the night settled without that payment. [The journal](../what-was-joined-to-a-text.md) had admitted it, and a unit test showed it.

## The cause

A valid line was searched for compressed data only if binary data followed it. Nothing follows the last.

## The fix

In a job that judges files, a last line without a LF is always searched.

That left the archive that a LF follows. Now every line with a byte that is not plain text is searched too (`ArchivesInLines`). Compressed data in it is decoded, through three layers, and a second mapper is asked about its lines (`LineTrial`).
The night stops only if that accepts one, so only if a payment would be left out.

Rejected, by reasoning:

- Any header, or any whole archive. The rule lets a field hold any bytes, and `validLinesMayHoldCompressedDataInAField` has whole ones.
- Only whole archives of payments. One that was cut, or that a CR follows, hides them just as well.
- Netting the hidden payments. That would change the rule.

## The tests

`InvalidFilesTest.aShortArchiveThatEndsTheLastLineStopsTheNight`, `soDoesOneThatALineFeedFollows` and `otherBytesAtTheEndOfAnUnendedLineAreItsLastField`. `ArchivesInLinesTest` has both sides for seven formats. Each of a thousand short archives of bzip2 had a LF, so that one is not among them.

## What it costs

A valid last line without a LF stops the night if a field holds a whole header of compressed data.

Each batch of lines is read once more, eight bytes at a time, and lines with other bytes than ASCII one byte at a time. That was not timed.
Only an archive's first 64 KiB are judged. So that no bank can buy work with it, a split is refused once 256 MiB more than its lines have been decoded in vain. Opening bzip2, xz, LZMA or LZ4 counts as 256 KiB [from a line's fifth on](packed-fields-stopped-the-night.md).
