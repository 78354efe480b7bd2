# A lack of scratch space failed a query as a lack of memory

## How it showed

With 100 MiB of scratch space at each site, a query that had to spill more failed for good: "ran out of memory".

A model that tested the engine from outside found it.

## The cause

DuckDB limits its spills to 90% of the free space, and reports that limit as a lack of memory, on which sites vote.

## The fix

At first a limit above any disk's size was given as a property of the connection. DuckDB shows that setting, but on small disks it still stopped at 90% of the free space.
With `SET`, once the database is open, DuckDB meets the full disk, and the query commits once there is room. A failed commit, which hides the class of its cause, now counts as the machine's trouble.

## The test

`TaskResourcesTest.aFullDiskIsReportedAsThatAndNotAsALackOfMemory` fills a mount of 20 MiB, and fails with the first attempt. `onlyTheDiskLimitsWhatDuckDbSpills` checks only the setting, but needs no bubblewrap.

## What it costs

Without the limit, a query could fill the scratch disk to its last byte, as other jobs can.
