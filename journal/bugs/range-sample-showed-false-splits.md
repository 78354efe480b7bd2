# The sample for the ranges showed splits that did not exist

## How it showed

A sorted job failed if its `SplitMapper` relied on where splits start, or on having only one. A model that tested the engine from outside suspected it, and a unit test showed it.

## The cause

The sample gave one mapper windows of 8 KiB at random offsets.

## The fix

Such a job is sampled on its own whole splits, each with a new mapper: at most 256, and about 1 GiB.

Keeping the windows, and changing to splits only after an exception, would have cost working jobs nothing. It was dropped: an exception that only some machines meet would give their maps other ranges, without a failure.

## The test

`RangeSampleTest`.

## What it costs

The first map of such a job waits for up to 1 GiB to be mapped, or one split if that is larger. Large input that is sorted already gets less even partitions. The parts are cut elsewhere than by earlier releases; joined, they are the same.

A mapper of lines still gets windows, as the guide says. One that needs its file's first line fails on them, as it does on any file of several splits.
