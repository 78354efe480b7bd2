# A coordinator's limits exceeded its heap

## How it showed

A model that reviewed the documents added the limits up. No coordinator was seen to end so.

## The cause

Each limit was chosen by itself, as a share of the whole heap, so a larger heap did not help.

## The fix

[One budget](../one-budget-for-the-heap.md) sets aside what peers and liars can take, and divides the rest. Names now fill only a small share of the heap, so they have a gauge of their own for the alert.

## The test

`HeapScenarioTest.allLimitsTogetherLeaveRoomForALiar`, which was expected to fail, and now counts more and tries 1 to 31 sites. `theDefaultHeapGivesUpToTwelveSitesTheStandardLimits` reads the launchers.

## What it costs

The default heap may grow to 8 GiB, from 1. A heap that an operator has set gives a fifth of the limits at 4 GiB. A larger heap no longer gives clients' calls more than 256 MiB.
