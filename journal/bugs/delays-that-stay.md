# Three delays that stay

The review of commit 4742309 found them by reading this journal. Each costs only time, and has a test that is expected to fail. The first [has since been mended](../takeovers-without-waiting.md).

## A liar can cost a striped job more than 2.5 runs

Simulated, with a scan that takes as long for one stripe as for all:

| Case | No fault, s | With the liar, s | Runs |
|---|---|---|---|
| 6 stripes at quarter-end; a site hangs from the start | 264 | 744 | 2.8 |
| 6 stripes; a site gets every map wrong once, and signs nothing | 55 | 156 | 2.8 |
| The same with 18 stripes | 65 | 266 | 4.1 |
| The same with 60 stripes | 90 | 416 | 4.6 |

Since [guesses have a budget](guesses-added-up.md), the case of 18 stripes takes 171 s. With 12 maps in each stripe, not 40, it still takes 3.5 runs.

Stripes share a scan only if their maps are asked for together, and each stripe decides its own tie-breaks and takeover. With 18 stripes the correct sites
also ran about twice their share, partly one map to a scan, before the takeovers came at 120 s, 165 s and 175 s. A cure must gather those steps without delaying the first.
Tests: `StandbyScenarioTest.aSiteThatHangsCostsTwoAndAHalfRunsWhereDisksSetThePace` and `aLiarThatDisputesEveryMapOfManyStripesCostsTwoAndAHalfRuns`.

## A paused driver loses its executors

Spark measures an executor's silence by the clock, so a driver that wakes after over 8 s ends them all. A site that is paused so again and again may never finish, and a standby then replaces it.
Spark reads its timeout once, so it cannot back off. A longer one delays the recovery from every dead machine. A cure must take that decision from Spark, through private parts of three of its versions.
[Since mended](../bad-machines.md#a-paused-driver) in that way. Test: `ClusterFaultsTest.keepsItsExecutorsWhenTheWholeSiteWasPaused`.

## One job's scan can starve another job's reduces

This was [seen within one job](../reading-ahead.md) on slow disks, and mended there. For two jobs it follows from the code, and was not measured. It ends with the scan.
Holding back all scans while a reduce runs would let one hung reduce hold up every other job, and make the site look slow to their standbys. A cure must share out the disks' time.
Test: `TwoJobsTest.aScanWaitsWhileAnotherJobsReduceReadsTheSameDisk`, which shows only that the two meet.
