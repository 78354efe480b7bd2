# Lines that vanished in a format, and lines that were taken for one

## How it showed

- Eight bytes before a bank's text made it one skippable frame of zstd. Its lines were neither used nor rejected, and the result was certified.
- A gzip file that had been appended to a text file was read as lines.
- A valid line with `ustar` at byte 257 was taken for tar, and failed the night. So did valid lines in a file named `.br`, `.pdf` or `.gz`, or after one line in UTF-16.

## The cause

Decoders pass over some fields without a word: zstd's skippable frames, and gzip's name, comment and extra field. Only the start of a file was checked for compression.
Tar was known by eight bytes that lie where a line's free text can be.

## The fix

- Zstd needs a frame of data. `SkippedBytes` fails a file whose skipped field has a LF and 32 bytes of ASCII text in a row. xz and bzip2 have no field that could hold text.
- `AppendedStreams` fails a file in which a line starts with a whole header of one of the four compressions, for every kind of job that reads text. A header in the middle of a line
  cannot count, because a valid line may hold any bytes. What follows it is read as lines, which settlement counts as rejected.
- Tar needs its header's checksum too, and at most six commas in its name field, which no line of settlement has.
- A suffix does not count against a file that starts as a line of settlement does: with 64 printable bytes and seven commas. UTF-16 and UTF-32 do not count if a line in the first 512 bytes starts so.
  The other signatures still do, since zip, tar and Parquet can hold such lines as they are. So an invalid first line that imitates one of them fails the job, by name.
- Hadoop goes by the suffix, and its codecs for LZ4 and Snappy can end on text without an error. So `SplitReading` still refuses text with those suffixes.

## The test

In `InputFormatsTest`: `linesThatADecoderWouldSkipFailTheJob`, `compressedDataThatWasAppendedToTextFailsTheJob` and `linesAreNotTakenForTarEvenIfTheyHoldItsSignatureAndChecksum`;
`recordsAreTextWhateverTheirFileIsCalled` and `recordsAfterOneLineInAWideEncodingAreText`. `LineReaderTest` compares the reader that looks for headers with a naive one.

## What it costs

A look at the first byte of each line; for streaming and Hadoop jobs, a pass over their input in memory. Neither was timed. A gzip file with a long comment of several lines is refused.
