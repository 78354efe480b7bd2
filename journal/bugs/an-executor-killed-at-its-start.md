# An executor that was killed at its start stopped all tidying

## How it showed

A model that tested the engine from outside killed an executor just after Spark had made its folder. From then on, each executor that died on that machine left all its shuffle files.

## The cause

An executor took the one unclaimed folder on a disk for its own. The early victim's folder stayed unclaimed, so there were always two, and no later executor claimed any or looked for those of dead ones.
Executors that started together on one machine had the same trouble.

## The fix

Where several folders are unclaimed, an executor takes the one that is newer than its own process. If executors have started together, each waits until Spark has written a file for one of its tasks,
and claims the folder that holds it. Claiming earlier would only have narrowed the gap.

The first attempt asked Spark's block manager for the folders. That worked, but the call is not public, which the engine's rule and `SparkApiIT` forbid.

The early victim's own folder stays. It holds no shuffle file, and nothing proves that it is not another application's.

## The test

`KeptMapsClusterTest.aDeadExecutorsFilesGoThoughAnEarlierOneWasKilledBeforeItClaimedItsFolder`, and `ScratchSweeperTest`.

## What it costs

Nothing measurable. An executor that started beside another, and is killed within 10 s of beginning its first file, still leaves that file.
