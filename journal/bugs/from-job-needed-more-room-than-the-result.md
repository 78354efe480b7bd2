# `from-job` needed more room than the whole result

## How it showed

A model that checked clients' requests against the promises ran `dataset from-job` on one part of 22 MiB, with 40 MiB free. It exited 2, since the disk was full.

## The cause

The way that should save room fetched a copy of the part for each site that lacked it, all at once. A repeated `derive` that refills several sites did the same.

## The fix

Both use `SharedCopies`. Sites that need a file at the same time share one copy, and another file waits while there is no room for it.

## The test

`FromJobTest.sitesThatNeedAPartAtTheSameTimeShareOneCopy` and `SharedCopiesTest.aFileWaitsUntilThereIsRoomForIt`.

## What it costs

If the disk has no room for f+1 parts, sites that stop in mid-upload can hold up the others until the timeout.
