# An archive that began inside a line was read as text

## How it showed

After `cat a.txt b.gz c.txt`, where a.txt had no last LF, word count committed without b's lines. A model that tested Hadoop and streaming jobs from outside found it. [An earlier entry](gzip-appended-to-text.md) had admitted it.

## The cause

Headers were looked for only at a line's start, because a settlement's valid line may hold any bytes.

## The fix

`TextScan` searches all of an ordinary text, for every kind of job. A settlement searches the lines that it rejects, and a line that is followed by binary data. [The decision](../what-was-joined-to-a-text.md) has the options that lost.

## The test

`JoinedFilesTest`, and in `InvalidFilesTest` both `compressedDataStopsTheNightWhereverItStartsAndWhateverTheLimit` and `validLinesMayHoldCompressedDataInAField`.

## What it costs

Two more loads for each line of a settlement, and a pass over the buffer for other Java jobs. Neither was timed. An archive that lies wholly in a valid line's field is that field's content.
