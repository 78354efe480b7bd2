# A gzip file that was appended to text was read as lines

## How it showed

A compressed file had been appended to a text file. Its bytes were read as lines, and its payments were missing from a certified result.

The review of commit 4742309 found it admitted in the documents.

## The cause

Only the start of a file was checked for compression.

## The fix

`AppendedStreams` fails a file in which a line starts with a whole header of one of the four compressions, for every kind of job that reads text. A header in the middle of a line
cannot count, because a valid line may hold any bytes. What follows it is read as lines, which settlement counts as rejected.

## The test

`InputFormatsTest.compressedDataThatWasAppendedToTextFailsTheJob`. `LineReaderTest` compares the reader that looks for headers with a naive one.

## What it costs

A look at the first byte of each line; for streaming and Hadoop jobs, a pass over their input in memory. Neither was timed.
