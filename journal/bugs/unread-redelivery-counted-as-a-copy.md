# A file that was delivered again with other bytes counted as a copy

## How it showed

A model that tested the operator's tools from outside gave a site a new disk, and delivered a corrected, longer file in place of the bound one. `dataset refill` exited 4 at first, and 0 when it was repeated.

## The cause

A listing in which no file was too short ended a loss. That was meant for a mount that comes back, but it cannot tell such a mount from a new delivery.

## The fix

After a start, a loss or a replaced store, each file needs evidence. Either the site remembers hashing it, or its last chunk matches an index, which a store has only if the whole file was once read there. A file that has grown always gets the second check.
Without evidence the copy has a gap: it serves jobs, which check every chunk, but counts for nobody's readiness. Calling it lost would have kept a site out of a night for which its files merely came late.

## The test

`InputCustodyTest.aLongerFileCountsOnlyIfItStillHasTheBoundBytes` and `filesThatAreDeliveredToANewDiskCountOnlyOnceTheyHaveBeenRead`.

## What it costs

At a start and once an hour, a read of 64 KiB for each file whose hashing the site does not remember. Files that are delivered again count only once `dataset refill` or `adopt` has had them read.
A change in the middle of a file whose index has survived is still found only by a job, or by hashing.
