# A Hadoop job's own setting was dropped

## How it showed

A job's own `mapreduce.cluster.count` reached no task, and the command exited with 0. A tester found it, on running processes.

## The cause

Settings were dropped by prefix, to keep the submitter's cluster out of the job's identity.

## The fix

Under those prefixes, only names that Hadoop has are dropped. Settings that may hold credentials are never shipped, and a task that asks for one fails.

## The test

`ApacheHadoopIT.aJobsOwnSettingsResourcesAndPartsAreWhereHadoopHasThem` compares with Hadoop's own `RunJar`. `SideFiles` has a task that asks for `fs.s3a.rate`.

## What it costs

A task cannot read a setting that may hold credentials.
