# A mapper was told the decoded length of its compressed file

## How it showed

A mapper that reported its split's length gave another number than on Hadoop. The author of the adapter admitted it in the journal.

## The cause

The kernel decodes in place of Hadoop's codec, and the mapper was shown the same split as its reader.

## The fix

The reader keeps the decoded split. A Java mapper gets the stored length, and the stored bytes if it opens the file, so that the two agree. That holds for the suffixes that
Hadoop decodes, unless `quorate.raw.input` is false. A streaming mapper's `mapreduce_map_input_length` is always the stored one.

## The test

`ApacheHadoopIT.aMapperIsToldTheStoredLengthOfACompressedFile`, and `StreamingMapsTest.theLengthOfACompressedFileIsTheStoredOne`.

## What it costs

A Java mapper that opens its own `.gz` file must decode it, as in Hadoop.
