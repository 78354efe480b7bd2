# A slow uplink was taken for dead sites

## How it showed

A model that checked clients' requests against the promises put a file of 8 MiB over an uplink of 1 Mbit/s. With all sites sound, `dataset put` exited 4 in mid-upload, and so did every repeat.

## The cause

The client gave up if fewer than 2f+1 pings came back in 15 s. They shared the upload's connection, and waited behind the hundreds of kilobytes that its socket had queued.

## The fix

A site that takes in bytes counts as alive. That alone would not do, since the client sees nothing move while the socket's queue drains after the last piece.
So a site that has not answered after 3 s is also pinged on a connection of its own.

## The test

`SlowUplinkTest.sitesThatAreStillReceivingAreNotTakenForDead`.

## What it costs

A slow or silent site is dialled once more every 15 s. If the usual connection hangs while new ones work, the command waits until TCP ends it, or for its timeout.
