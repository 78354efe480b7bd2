# Valid lines were taken for tar

## How it showed

A valid line with `ustar` at byte 257 was taken for tar, and failed the night. So did valid lines in a file named `.br`, `.pdf` or `.gz`, or after one line in UTF-16.

The review of commit 4742309 reported it.

## The cause

Tar was known by eight bytes that lie where a line's free text can be, and other formats by a file's name alone.

## The fix

- Tar needs its header's checksum too, and at most six commas in its name field, which no line of settlement has.
- A suffix does not count against a file that starts as a line of settlement does: with 64 printable bytes and seven commas. UTF-16 and UTF-32 do not count if a line in the first 512 bytes starts so.
- Hadoop goes by the suffix, and its codecs for LZ4 and Snappy can end on text without an error. So `SplitReading` still refuses text with those suffixes.

The other signatures still count, since zip, tar and Parquet can hold valid lines as they are, and reading those as text would lose the rest in silence.
A first line that only imitates a signature was [mended later](../ordinary-files.md).

## The test

In `InputFormatsTest`: `linesAreNotTakenForTarEvenIfTheyHoldItsSignatureAndChecksum`, `recordsAreTextWhateverTheirFileIsCalled` and `recordsAfterOneLineInAWideEncodingAreText`.

## What it costs

Nothing.
