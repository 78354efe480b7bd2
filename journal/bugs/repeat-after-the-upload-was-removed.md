# A Hadoop command could not be repeated without its upload

## How it showed

After `dataset rm ID.input`, the same `quorate hadoop` exited with 3. A tester found it, on running processes.

## The cause

The command always put its input, and a removed name cannot be put again.

## The fix

A binding outlives its removal. If it is to the very same files, the command goes on to submit, which needs no input for a job that is bound. Other files still exit with 3.

## The test

`ApacheHadoopIT.aRepeatAfterItsUploadWasRemovedGivesTheResultOnlyForTheSameFiles`.

## What it costs

Such a repeat hashes its input twice. A repeat after an *output* was removed still fails, and says so: the driver would have nothing to read.
