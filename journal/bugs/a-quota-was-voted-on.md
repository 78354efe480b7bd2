# A write that a quota refused was voted on

This design has been replaced: see [What a task is shown](../what-a-task-is-shown.md).

## How it showed

A task wrote a temporary file, met a limit that the disk's free space does not show, hid the error and deleted the file. Its wrong output was reported as a result.

The developers found it while they checked earlier fixes.

## The cause

[The watch on the scratch disk](a-full-disk-was-voted-on.md) knew only the free space and what the task printed. A user's quota, a lack of inodes and a limit on the size of files show in neither.

## The fix

`TrialWrites` asks the disk itself. While a task runs in a child JVM, it writes every 100 ms: 4 KiB, and as much again as the task has just written, up to 1 MiB. If the task has written files, it finally writes as much again, up to half the free space, or as much as was deleted since the disk was
fullest if that is more; and up to 32 MiB beyond. A trial also fails if the disk has under 20,000 free inodes (`FreeInodes`). If any of that is refused, the task's outcome is trouble, and so is that of every task that runs beside it in the executor.

The first version went by the free space alone, which another user's writes can hide, and did not count inodes. A tester got both wrong results certified, on running processes.

What remains is a refusal that no later write meets again: one on another device, a single large `fallocate`, a quota on the number of files, a quota that another process fills for under 100 ms,
or one that leaves a task over half the free space while another user writes to the disk.
`IsolationTest.aTaskThatHidesARefusedWriteHasNoOutcomeToVoteOn` shows the first with `/dev/full`, and is still expected to fail. Linux counts no failed writes, so nothing outside the task's
processes differs afterwards. Only tracing their system calls can tell. That was tried: `strace -f --seccomp-bpf` finds the refusal,
but it costs 30 µs a write, made a shell loop six times slower, and needs a right to trace that containers often lack. It is [in use for streaming commands](refused-write-of-a-command.md), which are traced in any case, and not for tasks in Java. Their own code is [watched in another way](java-code-hid-a-refused-write.md).

## The test

`ScratchDiskTest.aTaskThatHidesARefusedWriteAndDeletesItsFileHasNoResult`, under a limit on the size of files, since a test cannot set a quota.
`aRefusedWriteIsFoundThoughOthersTakeTheSpaceThatItsFileLeft` adds the other user, and `TrialWritesTest` the inodes.

## What it costs

Up to 10 MiB a second for each child that writes files, and 256 KiB for each task, which are deleted before they leave the page cache. At first every trial had 1 MiB, and a job that wrote no file
of its own failed `LargePartitionTest`'s bound on writes. A task with temporary files or spills writes all their bytes once more; on `tmpfs`, also those of its pipes.
A task is refused unless all that it has written, and 32 MiB, would fit the limit at once. Each executor runs `stat -f` once a second while a child has a task, and more often when inodes are scarce.
