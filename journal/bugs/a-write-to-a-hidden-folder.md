# A task went on without a folder that its sandbox hides

This design has been replaced: see [What a task is shown](../what-a-task-is-shown.md).

## How it showed

`sort -T /var/tmp/sort f | uniq -c` in a shipped script gave 1 for 300,001, and that was certified. Every site had the folder. A tester showed it, on running processes.

## The cause

A task has its own, empty `/tmp`, `/var/tmp` and `/dev/shm`. So the error was `ENOENT`, and [the check for refused writes](a-task-went-on-without-a-folder.md) looks for `EROFS`.

## The fix

A streaming command fails if its trace shows that it could not make a file or a folder below an entry of those three, and that it never made or found that entry (`HiddenFolders`).
The rule does not look at the host's folders, so the verdict does not depend on what lies there.

## The tests

In `ReadOnlyFolderTest`: `soDoesOneThatHidesAWriteToAFolderThatTheSandboxHides` and `aCommandMayMakeItsOwnFolderThereOrOnlyLookForOne`.

## What it costs

A correct command fails if it tries to write a log that it does not need into such a folder. The error names the file.

## What remains

A task can still go on without a file that it only reads there. So can one that has no trace, or that tests for the folder or changes into it before it writes.
Two cures were weighed, and neither was built:

- To show the host's entries read-only. A file that someone left at `/tmp/x` would then fail a correct task that writes its own `/tmp/x`, at that site only. And the sockets there, such as those of `tmux`, run commands outside the sandbox.
- To count every lookup that fails there. Correct programs look for locks and scratch files before they make them, or without ever making them.
