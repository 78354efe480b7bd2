# Two kinds of sound job failed for good

## How it showed

A gzip without a suffix failed its job if more than 16 files were longer than a split. So did a lazy part whose records all had neither key nor value. A third case, a gzip with a comment of two lines, had been mended already.
A model that tested Hadoop jobs from outside found it, on running processes.

## The cause

Every map must number all maps alike, and only a file's first bytes show that it is compressed. Asking about each long file would take time in the square of their number, so past 16 none was asked about, and the job failed rather than leave a gap in the numbers.
The lazy part failed because a receipt cannot tell an empty file from no file.

## The fix

Past 16 long files, such a file keeps the maps that Hadoop would cut it into. The first reads all of its content, and the others run on no records, as a map does whose split lies inside one long line.
The lazy part commits, as a part without bytes.

## The test

`StreamingMapsTest.amongTooManyLongFilesToAskAboutItIsReadOnceAndLeavesNoGap` and `ApacheHadoopIT.aLazyPartMayHaveOnlyRecordsWithoutBytes`.

## What it costs

The empty maps are started for nothing, and a mapper such as `wc -l` prints a line for each.

## What is left

That lazy part has no file, where Hadoop makes an empty one. The records are the same. To list the file, a receipt would need a new field.
