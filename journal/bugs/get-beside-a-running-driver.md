# `get` put the receipt among a running driver's data

## How it showed

A driver that reads every file of its output met `_RECEIPT`, if `get` wrote to that folder meanwhile. The author of [an earlier fix](overlapping-drivers.md) found it by reading.

## The cause

To `get`, the folder of a running driver looked like that of one that was killed, so it completed the folder.

## The fix

`get` and `from-job --through` refuse a folder that a driver is using, before they make any file there. Leaving the receipt out would end with 0 and a folder that does not verify,
and waiting would hang a driver that runs `get` itself.

A driver keeps `_SUCCESS` open for writing, and locked. Linux drops the lock once the driver reads that file and closes it, so `RunningDrivers` also looks for the open file in `/proc`.
It cannot see a driver that has dropped its lock and runs as another user or on another machine. Commands with different homes must not share output folders in any case.

## The test

`GetTest.aGetPutsNoReceiptAmongTheDataOfARunningDriver`.

## What it costs

Such a `get` exits with 2. One into a folder with `_SUCCESS` and no receipt looks through the user's open files.
