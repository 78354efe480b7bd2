# A task's TMPDIR was too long for a socket

## How it showed

A streaming mapper with Python's `multiprocessing.Manager()` failed with `AF_UNIX path too long`. A model that tried to break the sandbox's fixes found it.

## The cause

A socket's path may have 107 bytes. `TMPDIR` lay deep in the site's scratch folder, and had 170.

## The fix

A sandbox's temporary folder is `/dev/tmp`, in the same memory as before. That hides nothing of the machine's, and is alike at all sites and in a trial.
`TMPDIR=/tmp` was rejected: a write there changes the child's view, so every task would need a new JVM.

## The test

`SandboxRefusalsTest.aTaskCanServeASocketBelowItsTemporaryFolder`.

## What remains

A streaming command's `TMPDIR` has up to 75 bytes, which leaves 32. The random names in it stay, since they make sites differ on a task that emits its path.
