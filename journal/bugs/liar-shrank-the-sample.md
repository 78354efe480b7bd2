# A liar could have the stripes cut from a few lines

## How it showed

The review of commit 4742309 found it, by reading [this journal](../fixing-the-layout.md). While one correct site had no files or answered late, a liar that reported
300 bytes had the stripes cut from those, though the other two sites had a gigabyte. The stripes were then uneven all night. That costs only time.

## The cause

The sample is what the 2f+1 best supplied sites all have. With one site behind, the liar is among them.

## The fix

If that is under 1 MiB while f+1 sites have as much or more, `prepare` only hashes, and warns that nothing is mapped yet. The next call tries again.
A liar can still choose which megabyte is sampled, as the order in which the banks deliver does.

## The test

`KeptLayoutsTest.aLiarCannotShrinkTheSampleToAFewLinesWhileAnotherSiteHasNothing`, and `norCanItHoldUpASmallNightByBoasting`.

## What it costs

Without a liar too, mapping waits for a later call while two of four sites have received only the first few bytes.
