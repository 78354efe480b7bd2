# A command hid a refused write that no trial met

This design has been replaced: see [What a task is shown](../what-a-task-is-shown.md).

## How it showed

A command wrote to a full device, sent the error to `/dev/null`, and its short output was voted on. The author of [the trial writes](a-quota-was-voted-on.md) found that they miss it,
as they miss one large `fallocate` and a quota on the number of files.

## The cause

Only a tracer sees a call that fails. Streaming commands had one, but it did not look at writes.

## The fix

The trace includes the calls that write. After `ENOSPC`, `EDQUOT` or `EFBIG` in any traced call, the machine is in trouble and casts no vote. Commands are now traced even if no file lies beside the job.

`close` is not traced, though NFS may report a full disk only there: a process that loses its tracer fails each traced call, and the command then hung on pipes that it could not close.

## What remains

That case on NFS; commands with `quorate.allow.unshipped.files`, which are not traced; and [the processes that a task in Java starts](java-code-hid-a-refused-write.md#what-remains).

## The test

`StreamingFilesTest.aCommandThatHidesARefusedWriteHasNeitherFailedNorSucceeded`.

## What it costs

Each write stops its process. In single runs on a busy host, `awk` over 20 million lines took 6.1 s, against 2.4 s, and a shell loop that echoes 100,000 lines took 10.4 s, against 0.9 s.
`-D quorate.allow.unshipped.files=true` spares that, with both checks.
