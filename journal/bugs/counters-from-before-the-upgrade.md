# Counters from before the upgrade

## How it showed

A job ended under commit 4742309, and the sites were upgraded. Then each got a new disk, once all were ready. The job's `rejected lines` was gone for good.
A tester found it, on running processes.

## The cause

Outcomes have [held the totals](counters-lost-with-their-signers.md) only since version 4 of the protocol. An older one has their digest, and cannot be changed.
Its totals lay at its signers, and nothing copied them.

## The fix

A site that lacks the totals of such a stripe asks its peers, checks the answer against the digest, and journals it (`OldCounters`). It is *restoring* meanwhile.
So all sites have them soon after the upgrade, and a new disk gets them back.

Totals may have been lost before the upgrade. So the wait also ends when all peers lack them, or after two minutes when all do but those that may be faulty: f, or f-1 beside a lost journal.
The site then asks again every hour.

## The test

`OldCountersScenarioTest`. Four of its five cases fail without the fix; the fifth guards against a wait without end.

## What it costs

Two new messages, which count as catching up. A site asks for 32 stripes a second, so 10,000 old stripes keep it *restoring* for five minutes, after the upgrade and after a lost disk.
A peer can draw 8 MB of answers in 32 s, and then in periods that double. Newer jobs cost nothing.
