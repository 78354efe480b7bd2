# A full scratch disk was voted on

## How it showed

Both active sites had 80 MiB of scratch space left, and a streaming mapper sorted 120 MB through temporary files. A mapper that checked the exit code of `sort` failed
its job for ever. One that did not check committed a wrong result, with a valid receipt.

The review of commit 4742309 reported it.

## The cause

The disk was checked once, after the task's files had been deleted, when it had room again. A failure whose text named the disk's error was reported to the planner, but still voted on.

## The fix

`ScratchWatch` looks at the free space every 2 ms while a task runs in a child JVM, and reads the child's error output. The streaming adapter reads its command's likewise.
If the disk had under 32 MiB free at any look, or the task printed or threw `No space left on device` or `Disk quota exceeded`, its outcome is trouble: a result, a failure and a hang alike. The child is ended too,
since a class may have been initialised from a file that was cut short.

The words of other errors, such as `Input/output error`, do not count. A broken disk fails the check after the task, and a passing error strikes one machine, which is outvoted.

A task that hides a refused write, on a disk that was never seen nearly full, is left to [trial writes](a-quota-was-voted-on.md).

## The test

`IsolationTest.aTaskThatMetAFullDiskHasNoOutcomeToVoteOn` and `StreamingTest.aCommandThatMetAFullDiskHasNeitherFailedNorSucceeded` write to `/dev/full`. `ScratchWatchTest` covers the free space.

## What it costs

A thread that wakes 500 times a second for each busy child. A job that prints or throws those two messages for another reason stalls until it is cancelled. Its reason quotes them, and says so.
Accepting them after some retries would certify the wrong result under a quota.
