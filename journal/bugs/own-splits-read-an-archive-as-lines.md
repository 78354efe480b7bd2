# A format's own splits read an archive as lines

## How it showed

With `NLineInputFormat`, a gzip file without a suffix was neither decoded nor refused, and its bytes were committed as a line. A model that tested Hadoop and streaming jobs from outside found it.

## The cause

Only the splits that Quorate cuts went through `SplitReading`, which decodes and checks them.

## The fix

`OwnSplitReading` decodes such a file for `NLineInputFormat` and `CombineTextInputFormat`, and gives all of it to the split that starts it. For any format that reads with `LineRecordReader`, each file must be text.

## The test

`ApacheHadoopIT.aFormatThatCutsItsOwnSplitsGetsTextOrFails`.

## What it costs

One map reads a whole compressed file, whatever N is. A `.gz`, `.bz2` or `.zst` file in such a split is decoded twice more, to check it.

## A reader of the job's own

Such a reader still got the stored bytes unchecked, as on a cluster, and a line of gzip's bytes was committed. Its fields cannot tell: a `BufferedReader` may lie on a `GZIPInputStream`, or be a local variable.
So `TextIfReadAsText` looks at the callers of the first read. If only buffers lie between the file and Hadoop's `LineReader`, the file must be text; before an `InputStreamReader`, which may know of UTF-16, it must not be compressed.
A reader that looks at the bytes itself gets them as they are, which is the cluster's answer. `ApacheHadoopIT.soDoesOneWithAReaderOfItsOwn` has two jobs that must fail and two that must run.
