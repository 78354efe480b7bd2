# A wiped site was never ready beside a stalled job

## How it showed

It was known from the work on [parts lost before the commit](part-lost-before-the-commit.md), which caused it, and a scenario in the simulation showed it. A job had stalled in its last round,
since one task never gave the same result twice. A site then lost its disk, and stayed *restoring* until the job was cancelled, even if it had never run the job.

## The cause

The site could not know whether it had signed for a part. Its statement might be on a slow link, or with a liar. So it waited for every stripe whose last task a peer had voted on,
and a stalled stripe never gets its copies.

## The fix

A site says beforehand that it will sign for a stripe, and signs only once 2f-1 peers have journaled that (`Intents`). After a lost journal it waits only for the stripes that a peer names.
No site means to sign before all of a stripe's tasks are agreed, so a stripe that has stalled before that is named by none. A peer that has lost its own journal learns the intents again before it is ready.

| Option | Why not, or why |
|---|---|
| Wait only for stripes that a peer knows to be agreed | The site's last vote and its statement may both be on a slow link. It would be ready, and the job could then commit with a copy that does not exist |
| Stop waiting after some time | No time shows that a liar has no statement |
| Have peers reject statements from before the loss | A receipt is checked offline, by its signatures alone |
| **Record the intent at peers first** | Chosen. It is a write-ahead log on other sites' disks |

## The test

`OpenOutputScenarioTest`, from `aWipedSiteBecomesReadyBesideAJobThatHasStalledInItsLastRound` to `noSiteSignsBeforeAPeerHasRecordedItsIntent`. The seeds lose, repeat and change the new messages like any other, and charge them to the job's traffic.

## What it costs

One round trip and a peer's sync before a site's first statement on a stripe, so about 80 ms a job. Each such statement takes two messages of about 30 bytes for each peer. The messages are new, so the protocol's version is 5.
