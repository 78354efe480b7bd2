# On HDFS one abandoned upload made a site lose a whole dataset

## How it showed

A late upload was left open in an adopted folder, and its writer died. Each site that was then restarted said `needs input`, and jobs stalled, although the dataset's own files were intact.
A tester found it, on running processes.

## The cause

[An earlier fix](open-file-passed-for-lost.md) asks a reader for the length of each open file. After a restart of its DataNode, HDFS cannot tell that length until it has recovered the lease, and the error failed the whole listing.
A file that was renamed during the listing cut the listing short.

## The fix

The check of a bound dataset takes the NameNode's length for such a file. At worst that one file counts as short. `adopt` still fails, since it must not bind a length that may be short.

## The test

`OpenHdfsFileTest`.

## What it costs

Nothing.
