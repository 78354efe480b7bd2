# A driver could delete what its repeat was reading

## How it showed

A driver deletes or renames its first job's output, while a repeat of the same command lists it as the second job's input. The repeat can bind a part of the files, and that result is committed.
The author of [the earlier fix](overlapping-drivers.md) found it, by reading.

## The cause

Nothing kept two commands of one ID apart, and a driver is any program.

## The fix

They take turns (`DriverTurn`). Each locks its ID's byte of `hadoop.lock` in the client's home, or of a file in `/tmp` if the home is read-only, before the driver starts.
Commands with different homes are not kept apart, so they must not share output folders.

## The test

`EarlyRefusalTest.aRepeatDoesNotStartItsDriverWhileTheFirstRuns`.

## What it costs

A repeat waits for the first command, even if that hangs or is stopped. `--timeout` ends the wait, with exit code 4.
