# A slow mapper failed as hung

## How it showed

A model that tested the engine from outside set `engine.task_limit` to 4 s, and ran a mapper that finished a line every 0.2 s. The job failed: "The task made no progress for 4 s".

## The cause

The kernel reported progress only after every 64th line, key or value, so that fast jobs would not pay for it. A job that needed over a 64th of the limit for each never got that far.

## The fix

The thread that watches a task now also reads the kernel's count of those steps. Reporting each step would have put a call and two volatile reads into every job's innermost loop.
The lines that a batch mapper leaves to `map` were not counted at all, and now are.

## The test

`ProgressTest.eachLineThatAMapperFinishesIsProgress`.

## What it costs

One addition for each line that a batch mapper leaves over.
