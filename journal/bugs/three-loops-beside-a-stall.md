# Three loops beside a stalled job

| How it showed, and who found it | The cause | The fix | The test |
|---|---|---|---|
| A site ran disputed tasks again without pause, and its claims passed the traffic bound. The author of another fix, on a new seed | One machine had a full disk, and the other gave a result. Each result counted as the end of the trouble, and released all stuck tasks. The site also stepped aside and back each time | Trouble has ended only if the task got further than before. A site that has an output for an open task does not step aside for trouble in a rerun | `BadMachinesScenarioTest.aDisputedTaskThatTakesTurnsWithAFullDiskIsRetriedRarelyAndInSilence` |
| A stalled job that was deferred sent without end. A review, by reading | Every heartbeat repeated the requests to defer it | They are sent like claims: once, under the same checksum, and again after a loss. The simulation's meter now charges them | `MemoryOrderScenarioTest.aJobThatWasDeferredFallsQuiet`, `aSiteThatMissedADeferralLearnsOfItOnItsReturn` |
| The core slowed down when a liar disputed every task while a job was queued. The author of another fix | The queue asked in each step whether the job was stalled, which searched all open tasks | The queue's answer is renewed once a second | `DiagnosisCostScenarioTest` |

## What it costs

A site whose disks are all full in a rerun no longer says so in the stall reason, but only in `explain`. A stalled job may keep its place for a second longer.
The checksum of claims now covers deferrals, within version 5 of the protocol.

## A false alarm

Two seeds said that a site with a new disk was ready before it had made up for a part. In both, the site had just decided that the job was cancelled,
and the oracle reads decisions only once the step is synced. `DiskReplacer` now asks the site for such a decision, and checks its signatures. Parts of open and committed jobs are checked as before.

## What remains

Each new disk makes the sites send a job's votes again. About one `--disks` seed in 2,000 replaces so many disks during one small job that it passes its floor.
`TrafficScenarioTest.aSmallJobKeepsToTheFloorWhileOneDiskAfterAnotherIsReplaced` shows it. No fixed bound can hold for any number of replacements.
