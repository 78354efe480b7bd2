# Signals that a task ignores still changed some calls

## How it showed

Further calls were made under a stream of ignored signals, on the machine and in the sandbox. Five kinds of wait, and long transfers to files and a terminal, were alike. Three cases gave another answer that counted:
`pwrite` to `/dev/urandom` was short, and `sigtimedwait` and a `signalfd` returned a signal that was ignored and not blocked.

A model that read the journal for open bugs listed it, and the model that mended it showed it with the tests below.

## The cause

Linux drops such a signal as it is sent, [unless its receiver is traced](../following-every-path.md#signals-that-a-task-ignores).

## The fix

Writes at a position go on like the others. A wait that has taken such a signal goes on too. The keeper does not see reads, so a task fails if it makes a `signalfd` for one.
The cause stays, and so the cure is still a table. A task that unblocks such a signal after it has made the descriptor is not noticed.

## The tests

`LiveSiteTest`: `IGNORED_SIGNALS_DURING_A_WRITE_TO_A_DEVICE`, `WAIT_FOR_AN_IGNORED_SIGNAL` and `READ_OF_AN_IGNORED_SIGNAL` failed before. `WAIT_FOR_A_BLOCKED_SIGNAL` is the other side.

## What it costs

A program that makes a `signalfd` for `SIGCHLD` first, and blocks the signal only then, fails.
