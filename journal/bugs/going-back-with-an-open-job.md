# Going back to the older release gave a wrong result

## How it showed

All sites were stopped in the middle of a striped job, and started with the build of commit 4742309. The job committed 2,934 of 3,000 accounts. A tester found it, on running processes.
With no job open, the older coordinators crashed on the newer outcomes.

## The cause

[The check for open jobs](job-open-during-an-upgrade.md) is in the newer release only. The journal's format was still 1, so the older one started.

## The fix

The format is 2, and the older release refuses that. A site raises it only when it runs and first writes, so an upgrade that is refused can still be taken back.
The first version raised it before the ports were taken; a tester found that.

## The test

`UpgradeTest.aCoordinatorNotesTheVersionOfItsJobsAndRefusesAJournalWithAnOlderOne`.

## What it costs

A site that has run this release cannot go back to 0.1.0, even with no job open.
