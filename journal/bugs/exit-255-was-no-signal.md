# A command that exited with 255 was taken for killed

## How it showed

A mapper called Perl's `die`. With three holders of the input and one of them down, the job stalled, where `exit 1` failed it at once. A tester found it, on running processes.

## The cause

Every status over 128 counted as a signal, and 2f+1 sites must see a signal.

## The fix

Only 129 to 192 do, since Linux has 64 signals. Among the statuses of several stages, a signal still decides.

## The test

Two cases of `StreamingTest.aScriptThatFailsYieldsNoOutput`.

## What it costs

Nothing. A program that itself exits with 129 to 192 still needs 2f+1, since a shell reports a signal in the same way.
