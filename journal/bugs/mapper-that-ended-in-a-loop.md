# A correct mapper that ended in a loop failed

## How it showed

A mapper that ended in `while read ...; done` failed for ever. A tester found it, on running processes.

## The cause

The command's status was taken from `PIPESTATUS`, which after a loop holds the loop's failed test.

## The fix

The command's status is Bash's. [Traps](failed-stage-of-an-earlier-pipeline.md) look at the stages of pipelines.

## The test

`StreamingShellTest.aCommandThatSucceedsInBashSucceeds`.

## What it costs

Nothing.
