# A grouped block forgot its slices

## How it showed

A model that tested the engine from outside sorted 150 ordered logs of 1 MB, on sites with one worker of one core. After 390 s no reduce had ended.
The engines called sound files incomplete, and had made their maps again 1,208 times.

## The cause

Each block of a shuffle file names the next slice of its partition that has a piece. The writer looked for that slice among the pieces that it still held, which is right only if the blocks
are written in order. But a small first slice lies with its group, and Spark writes the groups last. By then the later slices were no longer held, so the block said that none followed.

It could not give a wrong answer. A segment's first piece always lies in the first slice, and the kernel refuses a segment without its last piece.

## Whether a settlement met it

Four settlements of 600 MB ran on commit a76fefc3, at two sites with one worker of one core and 512 MiB. All four results were right.

| Night | Layout | Sound outputs that were made again |
|---|---|---|
| Storm | The default, and splits of 1 MB | 0 and 0 |
| Quarter-end | The default | 0 |
| Quarter-end | Splits of 1 MB, one stripe, two partitions | 137 |

So a hot key did not cause it there, but a partition larger than a task's memory did, when it came from maps with small blocks.

## The fix

The writer remembers which places it has written, so the order no longer matters. The same four settlements then made nothing again. That the job was never called stalled is [another bug](retries-that-the-coordinator-never-saw.md).

## The test

`ShuffleOutputTest.eachBlockNamesTheNextSliceInWhateverOrderTheyAreWritten`.

## What it costs

One bit for each block, while a file is being written.
