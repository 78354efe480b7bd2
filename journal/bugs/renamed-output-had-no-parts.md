# A renamed output had no `part-m-` files

## How it showed

A driver renamed the output of a job without reducers, found no `part-m-*` in it, and exited with 0. A tester found it, on running processes.

## The cause

The name `part-m-` was a pretence of one `FileSystem` about one path, which a rename, `java.io` or the driver's own `fs.file.impl` went around.

## The fix

The parts are renamed on disk, and the pretence is gone. `verify` and a repeated `get` accept either name.

## The test

`ApacheHadoopIT.aJobsOwnSettingsResourcesAndPartsAreWhereHadoopHasThem` compares with Hadoop's own `RunJar`, and repeats the command.

## What it costs

A verifier of one's own must accept `part-m-` in the folders that `quorate hadoop` writes. Receipts are unchanged.
