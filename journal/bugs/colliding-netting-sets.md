# Netting sets that were chosen to collide

## How it showed

One bank's valid lines cost 38.7 CPU-seconds for 10 MB, and the time grew with the square of their number.

The review of commit 4742309 reported it.

## The cause

`TotalsTable` probed without a bound, under a fixed hash that can be inverted.

## The fix

A search ends after 16 slots, and the set goes into a tree. What a reduce emits is unchanged.

A bank can still choose payments that all go to one partition, since the partitioner is fixed too. One reduce then has all of that bank's lines, and takes as long as
one core needs to sort and add them, spilling if it must. That grows with their number, not with its square, but more machines do not help.

## The test

`TotalsTableTest` counts the probes for 5,000 sets that share a slot.

## What it costs

A colliding line costs 16 probes and a search of a tree. The jar of the built-in jobs has a new digest.
