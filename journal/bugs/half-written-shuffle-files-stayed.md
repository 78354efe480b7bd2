# Half-written shuffle files stayed on the disks

## How it showed

A model that tested the engine from outside gave each site 100 MB of scratch space, and ran a sort whose one map writes 130 MB. After the job was cancelled, files named `shuffle_*.data.<uuid>`
still held up to 396 of the 400 MiB. No site was ready, and a sort of 20 MB stalled.

## The cause

Spark writes a shuffle file under a temporary name, and leaves it there if the task fails or is killed. When a shuffle is deleted, it removes only the finished files that it knows of at that moment.
The engine asked Spark once, and nothing looked at the disk afterwards.

## The fix

Each executor's `ScratchSweeper` applies one rule. A file stays while a task is writing it, or while it is whole,
belongs to a live shuffle and can be served. The sweep runs after each failed task, whenever a shuffle has been deleted, and every 10 s.

A file's name tells which run wrote it, and the driver knows the runs of each live shuffle, so the sweeper asks it. The first attempt sent Spark's numbers of the live shuffles with each heartbeat.
But one build can get those from both versions of Scala only by reflection, which `SparkApiIT` forbids.

A temporary file is cut to no bytes before it is deleted, since a deleted file would keep its space for as long as Spark had it open.

Reading for the same mistake showed that a stage could be defined just after its job's shuffles had been deleted, so that nothing would delete its own. Such a stage is now refused.

## The test

`ScratchDiskTest.aHalfWrittenShuffleFileGoesWithTheRunThatFailed`, and `ScratchSweeperTest`.

## What it costs

The driver remembers each run of a live shuffle. A sweep lists one folder on each disk, and asks the driver one question for it. The rule reads Spark's file names, so `spark.shuffle.useOldFetchProtocol` is now always off.
