# An audit takes the layout of a job with other options

## How it showed

It was found by a model that tried to break the fixes of SQL.
A night runs with no options. The same job is then prepared and run on that dataset with `--partitions 3`. The night's audit, with only `--no-reuse`, has the second job's result digest. Before audits looked in the register, it had the night's.

## The cause

`AuditedJobs.findAmong` prefers the latest job that took a kept layout, even to one whose specification is exactly what the audit's options give.

## The fix

A job with exactly the audit's specification now comes first. Among several prepared jobs on one dataset, the audit still takes the latest, unless its options tell them apart.

## The test

`KeptLayoutsTest.anAuditPassesOverALaterPreparedJobWithOtherOptions`.
