# Counters that were lost with their signers' disks

## How it showed

The two sites that ran a job got new disks in turn, each once all sites were ready. The output was restored. The counters were gone for good,
and a Hadoop driver that read one failed from then on. The outside check passed, since it took a warning for an excuse.

The review of commit 4742309 found it, and showed it on running processes.

## The cause

The receipt had only the totals' digest. The totals lay in the signers' journals, and nothing copied or restored them.

## The fix

The totals travel beside each result statement, into the stripe's certificate and into the outcome. The register keeps and restores them as it does every decision.
A statement says that it needs its totals (`needs_counters`), and counts nowhere without them, so a liar cannot offer an outcome that leaves them out.
Older statements do not say so, and older receipts verify as before. The outside check now requires the counters in every answer.

## The test

`CountersScenarioTest.theyOutliveTheDisksOfBothSigners`; the simulation's oracle, which looks for the right totals in every outcome; `StripedReceiptsTest`; `DoctoredRejectionsTest`.

## What it costs

The totals cross each link with a statement, and again wherever an outcome is fetched: about 25 bytes each time for a stripe of settlement.
A small job whose totals take tens of kilobytes can exceed the floor of the traffic bound with them.
The totals of a job that ended before this change are [copied from its signers](counters-from-before-the-upgrade.md).
