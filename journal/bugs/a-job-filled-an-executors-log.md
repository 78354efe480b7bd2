# A job could fill a disk through an executor's log

## How it showed

All that a task printed stayed in its executor's `stderr`, which Spark does not cut while the engine runs.

The review of commit 4742309 reported it.

## The cause

What a child JVM printed was copied to the log without a limit. Only the embedded engine's log is rotated.

## The fix

`JobLog` copies the first 4 MiB of each job on each executor, and then says that the rest is left out. The rest is still searched for a full disk's error.
Code that can print never runs in the executor's own JVM.

## The test

`IsolationTest.aJobCannotFillTheLogAndWhatIsLeftOutIsStillReadForAFullDisk`.

## What it costs

A job's later messages are lost. The log still grows by up to 4 MiB a job, so a worker's folder must still be pruned.
