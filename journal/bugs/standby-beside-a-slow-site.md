# A standby started beside a site that was only slow

## How it showed

Standbys ran in 5 of 16 jobs without a fault, at sites with two cores beside three, or embedded beside HDFS. Found by the review of commit 4742309, on running processes.

## The cause

A stripe was overdue 40% of a run after the faster site had finished, or 8 s if that was more. It made no difference that the slower site's votes were still coming, and were right.

## The fix

While votes keep coming and no stripe is contested, the standby waits longer: up to 50% of a run plus 8 s. The last new vote must be under 8 s old, or under 5% of the job's time if that is more.
We first allowed it to be an allowance old. But a job of a few long tasks varies by a tenth from run to run, and a liar then cost it 2.58 runs.

| The faster site's run | Slowest site that starts no standby, before | Now |
|---|---|---|
| 10 s | 1.8 times as long | 2.3 |
| 30 s | 1.4 | 1.76 |
| 10 minutes | 1.4 | 1.51 |

## Why it cannot be mended further

Two promises meet here: no standby runs without a fault, and one liar costs at most 2.5 runs and 10 s.

Let a run take T, and let a correct site need s T. A liar can send exactly that site's messages at the same times, and keep its last vote. Up to s T a standby sees the same in both cases.
If it spares the correct site, it starts no earlier than s T against the liar. Intermediate data may not cross sites, so it needs a whole run, and the job ends at (s + 1) T or later.
So the second promise allows s T to be 1.5 T and 10 s at most, less the time to commit. The new wait is that limit.

Dropping the second promise would only move the limit. A standby that spares every slow site never starts against the liar that keeps its last vote, and then the job does not complete.
Claims do not help, since the liar can make them too: of its cores, its pace, or that its tasks advance.

An operator who knows that the sites differ can raise `timing.allowance`, which adds as much to what a liar costs.

## The test

`FaultFreeScenarioTest.aSiteWithTwoCoresBesideOneWithThreeCausesNoTakeover` and `aSiteThatKeepsVotingHasHalfARunAndEightSecondsMore`. The other side is held by
`TakeoverTimingScenarioTest.aLiarThatCrawlsAndKeepsItsLastVoteCostsTwoAndAHalfRunsAndTenSecondsAtMost` and `StandbyScenarioTest.aSlowLiarThatSignsNothingCostsNoMoreThanPromised`. `aSiteWithHalfTheSpeedOfItsPeerCausesNoTakeover` shows what stays.

## What it costs

A liar that crawls costs up to a tenth of a run and 8 s more than before. That uses up the bound, so a standby that is slower than the active site now passes it.
A slow site whose tasks end far apart gains nothing. The head start for a site that finishes no task for long is unchanged, and very uneven maps can still cause one.
