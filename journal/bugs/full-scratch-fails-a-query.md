# A lack of scratch space failed a query as a lack of memory

## How it showed

With 100 MiB of scratch space at each site, a query that had to spill more failed for good: "ran out of memory".

A model that tested the engine from outside found it.

## The cause

DuckDB limits its spills to 90% of the free space, and reports that limit as a lack of memory, on which sites vote.

## The fix

The limit is above any disk's size. So DuckDB meets the disk's own error, which is the machine's trouble and is retried. A failed commit, which hides the class of its cause, is the machine's trouble too.

## The test

`TaskResourcesTest.onlyTheDiskLimitsWhatDuckDbSpills` checks the limit. It fills no disk, since that takes a mount.

## What it costs

A query can fill the scratch disk to its last byte, as other jobs can.
