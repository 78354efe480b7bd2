# A compressed file without a suffix left map numbers unused

## How it showed

A gzip file called `a` was counted as four maps, of which one ran. A job that went by the maps' numbers or their count got another result than with the name `a.gz`.
The author of [the numbering](numbers-of-maps.md) admitted it, and wrote the test.

## The cause

The adapters judged by a file's name whether it can be cut. The kernel judges by its first bytes.

## The fix

A map asks the kernel about each file that would be cut (`AdapterContext.isCompressed`). Every map must know about all of them, and 90,000 maps cannot each open thousands of files.
So it asks only if there are at most 16. With more, the map that reads such a file fails the job, and names the file and two remedies. No job is certified with a gap.

The manifest could say which files are compressed. That would change the digest of every dataset, and was not done.

## The test

`StreamingMapsTest.aCompressedFileWithoutASuffixIsOneMap` and `amongTooManyLongFilesToAskAboutItFailsTheJob`.

## What it costs

A streaming or Hadoop map reads up to 1 MiB of other files. A job over many long files now fails on such a file, even if it never looks at the numbers.
A Hadoop driver cannot see into a dataset's files, so a job without reducers may have some empty parts after those of its maps.
