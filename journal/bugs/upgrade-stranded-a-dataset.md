# An upgrade stranded a dataset of many files

## How it showed

A model that tried to break [the heap's budget](../one-budget-for-the-heap.md) bound 240,000 files with release a76fefc3 and `-Xmx4g`.
After the upgrade every site said that it needed the input, and jobs on it stalled.

## The cause

The budget lowered the limits for a given heap, and they also applied to what was bound already. An open job above the new limit on tasks likewise waited for ever.

## The fix

The budget's limits decide only what is newly accepted. What is bound keeps the former limits, which `HeapBudget` derives from the whole heap.
A site applies the lower limit on files before it takes an upload, prepares or signs, unless a bound dataset has files under that root. A bound job above the lower limit on tasks runs alone.

## The tests

`ManifestCacheTest.aHeapOfFourGigabytesHasRoomForTheBoundFilesOfTenNights`, `SiteFilesTest.moreFilesThanASiteAcceptsAreCheckedAndRefilledOnceTheyAreBound` and `HeapScenarioTest.aJobThatWasBoundUnderAHigherLimitStillRuns`.

## What it costs

While a site works on such a dataset or job, its limits together may exceed its heap.
A new job is held to the lower limit on tasks even if its dataset is old, and a dataset derived from an old one to the lower limit on files.
