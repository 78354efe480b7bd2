# The refusal of a thread's name was certified

## How it showed

At sites that ran as root, a mapper that wrote to `/proc/self/comm` was certified with `Read-only file system`. A model that tried to break the sandbox's fixes found it.

## The cause

The keeper let that refusal pass unnoted.

## The fix

The open makes a file in memory, so the write succeeds. A task that then reads a `comm`, or asks `prctl` for its name, fails.

## The tests

The coordinator's `SandboxTest.itCanNameAThread` and `itReadsThatNameOrFails`.

## What is left

`stat` and `status` show the old name, and the descriptor reads as a plain file. Such a task counts.
