# Three ways in which a Hadoop job gave another answer than the local runner

## How it showed

Each exited with 0. A job's own `mapreduce.cluster.count` reached no task. A resource in the jar's `classes/` was not found. A driver renamed the output of a job without reducers, and found no `part-m-*` in it.

## The cause

Settings were dropped by prefix, to keep the submitter's cluster out of the job's identity. Only `lib/*.jar` was unpacked. And the name `part-m-` was a pretence of one `FileSystem` about one path, which a rename, `java.io` or the driver's own `fs.file.impl` went around.

## The fix

Under those prefixes, only names that Hadoop has are dropped. Settings that may hold credentials are never shipped, and a task that asks for one fails. `classes/` and all archives and folders
in `lib/` become jars of the job. The parts are renamed on disk, and the pretence is gone; `verify` and a repeated `get` accept either name.

## The test

`HadoopIT.aJobsOwnSettingsResourcesAndPartsAreWhereHadoopHasThem` compares with Hadoop's own `RunJar`, and repeats the command. `SideFiles` has a task that asks for `fs.s3a.rate`.

## What it costs

A verifier of one's own must accept `part-m-` in the folders that `quorate hadoop` writes. Receipts are unchanged.
