# A repair that was lost still filled its gap

## How it showed

A site had repaired a small dataset, and its DataNodes then got new disks. It counted as a whole holder without a byte. A tester found it, on running processes.

## The cause

Repairs were counted by their names.

## The fix

A repair counts only if it is listed with its chunk's length.

## The test

`InputCustodyTest.aRepairThatWasLostFillsNoGap`.

## What it costs

Nothing.
