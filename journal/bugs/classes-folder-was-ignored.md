# A jar's `classes/` was ignored

## How it showed

A Hadoop task did not find a resource in its jar's `classes/`, and the command exited with 0. A tester found it, on running processes.

## The cause

Only `lib/*.jar` was unpacked.

## The fix

`classes/` and all archives and folders in `lib/` become jars of the job.

## The test

`ApacheHadoopIT.aJobsOwnSettingsResourcesAndPartsAreWhereHadoopHasThem` compares with Hadoop's own `RunJar`.

## What it costs

Nothing.
