# A write that a quota refused was voted on

## How it showed

A task wrote a temporary file, met a limit that the disk's free space does not show, hid the error and deleted the file. Its wrong output was reported as a result.

## The cause

[The watch on the scratch disk](a-full-disk-was-voted-on.md) knew only the free space and what the task printed. A user's quota, a lack of inodes and a limit on the size of files show in neither.

## The fix

`TrialWrites` asks the disk itself. While a task runs in a child JVM, it writes every 100 ms: 4 KiB, and as much again as the task has just written, up to 1 MiB. If the task has written files, it finally writes as much as was deleted since the disk was
fullest, and up to 32 MiB more. If any of that is refused, the task's outcome is trouble, and so is that of every task that runs beside it in the executor.

What remains is a refusal that no later write meets again: one on another device, a single large `fallocate`, or a quota that another process fills for under 100 ms.
`IsolationTest.aTaskThatHidesARefusedWriteHasNoOutcomeToVoteOn` shows the first with `/dev/full`, and is still expected to fail. Linux counts no failed writes, so nothing outside the task's
processes differs afterwards. Only tracing their system calls can tell. That was tried: `strace -f --seccomp-bpf` finds the refusal,
but it costs 30 µs a write, made a shell loop six times slower, and needs a right to trace that containers often lack. It is not in use.

## The test

`ScratchDiskTest.aTaskThatHidesARefusedWriteAndDeletesItsFileHasNoResult`, under a limit on the size of files, since a test cannot set a quota.

## What it costs

Up to 10 MiB a second for each child that writes files, and 256 KiB for each task, which are deleted before they leave the page cache. At first every trial had 1 MiB, and a job that wrote no file
of its own failed `LargePartitionTest`'s bound on writes. A task with temporary files or spills writes their peak size once more.
A task is refused if its files fit a limit with less than 32 MiB to spare.
