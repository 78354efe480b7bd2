# A correction held a whole shuffle on full disks

## How it showed

A tester [suspected it](jobs-filled-the-scratch-disks-together.md). A model that mended the engine showed it on an embedded engine with a scratch disk of 95 MB: 32 MB were prepared, and all but one small file was then replaced.
The job reused one map of nine, and its reduces found no room, however often they were asked for.

## The cause

Spark deletes only whole shuffles. A full disk dropped the cache's claim on a shuffle, but an open job kept every shuffle from which it had taken an output.

## The fix

A job now holds a kept shuffle only while it may read it. If it meets a full disk when no other machine is left for it, and has first met one at least 5 s before, it gives up each kept shuffle of which it wants only a part.
It also discards the intermediate outputs that were made from those, since Spark would need the shuffle to make them again. All of these are computed when the next round waits for them.

Giving up at the first full disk would cost a correction its reuse whenever earlier nights' outputs merely had to make way.

## The test

`FullDiskReuseTest`, with three cases in which the reuse must stay. The run on the small disk then ended with the right result; it is not kept, since it took 50 s.

## What it costs

Such a job computes those maps, and the reduces that had read them, once more, even if that frees little.
