# A quoted error dropped another job's prepared maps

## How it showed

A model that tested the engine from outside ran a `low` job that failed on a line of a log: `NumberFormatException: For input string: "write failed: No space left on device"`.
Each engine that ran it deleted all its kept maps, with 72 GiB free, and a prepared `high` job then reused none of 40.
[The journal](../one-queue.md#what-remains) had admitted a relative: a job that only says that a disk is full makes the jobs behind it drop their data.

## The cause

Four places searched an error's text for the C library's words, long after it was thrown: to evict set-aside records, to drop kept outputs, and twice to tell the queue that a disk was full.
That text included whatever the job had thrown, and the names of its files.

## The fix

The executor decides once whether a disk has failed, and passes that on as a value.

- A job's own failure never counts.
- An exception of the site's code counts if the words stand exactly where the JDK puts them. Java gives no error number.
- A child JVM runs the job's code, and so can report anything. Its word for a full disk counts only if the executor has itself seen under 1 GiB free in the last 30 s.
  Looking at the disk only afterwards would not do, since a task deletes its spills as it fails.
- Code that calls `AdapterContext.machineTrouble` now always runs in a child JVM, as the adapters did already.

## The test

`KeptMapsEngineTest.noWordsOfAnotherJobMakeItsDiskCountAsFull`, `DiskErrorTest`, and `PlannerTest.theyLackScratchIfAnExecutorMetAFullDiskWhateverSparkSays`.

## What it costs

A quota that the disk's free space does not show, and that only a child's spills meet, no longer makes other data give way. The task is still reported as trouble, with the quota's words.
On a disk that really has under 1 GiB free, a child's false word is still believed.
