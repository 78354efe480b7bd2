# A site with a new disk was ready without its input

## How it showed

The review of commit 4742309 found it admitted in the documents, and a scenario in the simulation then showed it. Three disks were replaced in turn, each after the last site had
said `ready`. An acknowledged dataset was left with one holder, on which no job can run.

## The cause

Readiness counted only output. Sites may not copy a dataset to each other, so no site can make up for lost input, and nothing waited for it.

## The fix

A site that has lost a dataset is ready only once it has it again, or 2f+1 peers have said that they hold it (`InputLoss`). Until then its state is `needs input`,
with the dataset's name and the command that refills it.

| Option | Why not, or why |
|---|---|
| Wait until the site itself is refilled | Every new disk would need a person before the site is ready, although three of four holders are as many as `put` promises |
| Every site is unready while a dataset has fewer than 2f+1 holders | One liar could deny its copy, and keep sites unready that have lost nothing |
| **Only a site that held the dataset waits, and only once** | Chosen. The journal tells whether it held it. After a lost journal it assumes so |

The statements in the binding are too old to count. A site that hears of a peer's loss therefore says what it holds itself.

## The test

`ReadinessScenarioTest`, from `aDatasetKeepsEnoughHoldersWhenEachDiskIsReplacedOnceTheLastSiteIsReady` on, and `RestartIT` on real processes.
Every seed ends by refilling the sites that need input, and demands that they become ready.

## What it costs

- A second new disk, or a first one for a dataset with only 2f+1 holders, needs a person before its site is ready. So does a delivered dataset whose files were deleted without `dataset rm`.
- That narrows the promise that a site becomes ready without repair by hand. It cannot hold together with the promise that `ready` lets the next site be struck, unless sites copy input.
- A site that starts is ready only after it has listed its datasets, and a second later if one is missing.
- A journal entry for each dataset that a site holds without having signed for it, or has lost. One announcement from each peer after a loss.
- A new field in `CustodyView`, and a new state in `quorate sites`. The lab waits for `ready` or `needs input`.

## What this missed

A site that was rolled back forgot that it had held a dataset. [That is mended too](ready-after-a-rollback.md).
