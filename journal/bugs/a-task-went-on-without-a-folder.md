# A task went on without a folder of the site

This design has been replaced: see [What a task is shown](../what-a-task-is-shown.md).

## How it showed

`sort -T /other/disk f | uniq -c` in a shipped script gave one line for 300,001, and every site certified that. A tester showed it, on running processes.

## The cause

[A task's sandbox](a-job-could-delete-the-store.md) shows the site's folders read-only. `sort` failed at every site alike, and the script's last command did not.

## The fix

A task that has met `EROFS`, "Read-only file system", has failed. The error is found wherever that of a full disk is:

| The task | Where the error is found |
|---|---|
| A streaming command | In its trace, for a call that makes or changes a file. A question such as `test -w` does not count. Nor do the caches of Python and fontconfig, which differ between sites and change no result |
| One with `quorate.allow.unshipped.files`, which has no trace | In its stderr |
| A task in Java | In what its JVM and its processes print. The JVM [prints it even if the task catches it](java-code-hid-a-refused-write.md) |

A scratch disk that has turned read-only gives the same error. It also refuses the executor's trial write, which is judged first, so that machine casts no vote.

## The tests

`ReadOnlyFolderTest`, `SandboxRefusalsTest.aTaskThatGoesOnAfterAWriteOutsideItsFoldersFails` and `ChildSandboxTest.norHasOneThatGoesOnWithoutAFolderOfTheSite`.

## What it costs

A correct command fails if it tries to save another cache outside its folders. The error names the file. A task without a trace fails if it only quotes those words on stderr.

## What remains

An untraced process whose stderr is discarded can hide this error, [as it can that of a full disk](java-code-hid-a-refused-write.md#what-remains).
