# Two sites restored an old job's counters for ever

## How it showed

A job with 12,000 counters had committed before the upgrade. The two sites that lacked its totals never became ready. A tester found it, on running processes.

## The cause

The limit on a peer's message was that of a new job, 10,922 counters. So the signers' answers were dropped, and they seemed never to answer.

## The fix

A message may hold as many as the transport parses, about 83,000. A new job's totals are still checked against its own limit before they are kept.

## The test

`OldCountersScenarioTest`, the case `moreOfThemThanAJobMayHaveTodayCanBeReported`.

## What it costs

A liar's message can be larger before it is dropped, within the transport's limit as before. An old job with still more counters would keep its sites waiting; none has been seen to commit.
