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

A job's later messages are lost.

## Many jobs together

A model that tested the fix showed that 300 jobs still wrote 1.2 GB. Spark's settings for rolling logs belong to the worker, and so cannot be the engine's. A limit for all jobs would silence an executor for the rest of its months.
So `MachineLog` passes 256 MiB to the log, and the rest to two rotating files of 32 MiB in the scratch folder. Those go with their executor. `ChildLogTest.manyJobsTogetherCannotFillTheLog` shows it.
