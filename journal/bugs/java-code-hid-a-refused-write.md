# Java code hid a refused write

This design has been replaced: see [What a task is shown](../what-a-task-is-shown.md).

## How it showed

A task caught the `IOException` of a refused write, or left it to a `PrintWriter`, and its short output was voted on.
The author of [the trial writes](a-quota-was-voted-on.md) found by reading that they miss a refusal which no later write meets again.

## The cause

The executor saw a disk's error only if the task printed or threw it.

## The fix

The JDK makes an exception of each refused write before a task can catch it, also of one that only `close` reports.
`DiskErrorAgent`, a Java agent of each child JVM, changes the three constructors that get the C library's text. They print it if it is that of a full disk, a quota or a read-only folder.
The executor already reads what a child prints: the first two are trouble, and the third [fails the task](a-task-went-on-without-a-folder.md).

Only the bare text counts, so a job's own exception may quote it. `Files.isWritable` does not count either.

## The tests

`IsolationTest.aRefusedWriteThatJavaCodeHidesIsTrouble` and `SandboxRefusalsTest.soDoesOneThatCatchesTheErrorInJava`.

## What it costs

A child JVM starts later. On a busy host, an empty JVM took 0.28 s with the agent and 0.11 s without. The built-in jobs do not run in children.

## What remains

The agent sees no refusal that makes no exception: one of native code, of a process that the task starts, or of `File.mkdir`, which returns false. A task that replaces `System.err` hides the text too.
`IsolationTest.aTaskThatHidesARefusedWriteHasNoOutcomeToVoteOn` starts such a process, and is still expected to fail.

Only a tracer sees those calls. A JVM under `strace -f --seccomp-bpf` was tried, outside the engine. It found the hidden error, but a process can have only one tracer, so a `strace` that the JVM started,
as it does for each streaming command, could not run. Every site would also need leave to trace for every job, and 200,000 writes took 5.9 s instead of 0.2 s.

On NFS, a streaming command can lose a write that is refused only when its file is closed. Tracing `close` would not settle that: the file of a shell's `> file` is closed by `exit` or `dup2`,
which report the error to nobody. The trial writes close their files, so they find a scratch disk that stays full.
