# A daemon outlived its task

## How it showed

A process that a streaming command had started with `setsid`, and whose parent had ended, ran on after the task. The author of the adapter admitted it in the documents.

## The cause

The guard knew a command's processes only by their session.

## The fix

It also kills every process whose environment names the command's own folder, as `PATH`, `HOME` and `TMPDIR` do. A daemon that clears its environment too still escapes. Catching
that takes a cgroup or a PID namespace, and the site's systemd unit allows neither. A job is trusted code, so it does not hide on purpose.

## The test

`StreamingTest.norIsADaemon`.

## What it costs

One `grep` through the environments of the user's processes, when a command ends.
