# Every retry left a shuffle on the disk

## How it showed

A nondeterministic job has one task retried until it is cancelled. Each retry left its output on a scratch disk, until that was full.

The review of commit 4742309 found it admitted in the documents.

## The cause

A task that runs again writes a new shuffle, and a job's shuffles were deleted only when it was closed.

## The fix

Every 5 s the engine deletes the shuffles of open jobs that hold no wanted output, that no stage is writing, and that no needed shuffle was made from.

## The test

`SparkStagesTest.theShuffleOfAnOutputThatWasReplacedIsDeletedWhileItsJobIsOpen`.

## What it costs

A walk over each job's runs and stages every 5 s. The engine still keeps a small record of each stage until the job is closed.
