# An ignored alarm slowed every call

## How it showed

A process with threads that had once ignored `SIGALRM` took 9 s or more for 50,000 writes, not 0.03 s. A model that tried to break the sandbox's fixes found it.

## The cause

The keeper watched it though it had no timer.

## The fix

It is watched only once it has both ignored such a signal and set a timer, in either order.

## The tests

`LiveSiteTest`'s `NO_STOPS_WITHOUT_A_TIMER`.

## What is left

A process that has done both is watched until it ends.
