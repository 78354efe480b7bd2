# An audit followed a cancelled job, or another client's

## How it showed

It was found by a model that tested the clients from outside. The audit had another `resultDigest` than the night, after a cancelled try or another client's run of the same job.

## The cause

`AuditedJobs` took any job in the unprepared layout, whatever its outcome and client.

## The fix

Cancelled and failed jobs are passed over. The rest are ranked: the auditor's own, no audit itself, committed, earliest. If they differ, a warning names the job that was followed.

## The test

`KeptLayoutsTest.anAuditPassesOverACancelledJobAndALaterRerun` and `anAuditPrefersItsOwnClientsJobToAnEarlierOneWithAnotherSalt`.

## What it costs, and what remains

If one client committed the same command in two layouts, nothing says which was the night. The audit follows the first.
