# A format's own splits read an archive as lines

## How it showed

With `NLineInputFormat`, a gzip file without a suffix was neither decoded nor refused, and its bytes were committed as a line. A model that tested Hadoop and streaming jobs from outside found it.

## The cause

Only the splits that Quorate cuts went through `SplitReading`, which decodes and checks them.

## The fix

`OwnSplitReading` decodes such a file for `NLineInputFormat` and `CombineTextInputFormat`, and gives all of it to the split that starts it. For any format that reads with `LineRecordReader`, each file must be text.

## The test

`HadoopIT.aFormatThatCutsItsOwnSplitsGetsTextOrFails`.

## What it costs

One map reads a whole compressed file, whatever N is. A `.gz`, `.bz2` or `.zst` file in such a split is decoded twice more, to check it.
A format that cuts its own splits and also has its own reader gets the stored bytes unchecked, as on a cluster.
