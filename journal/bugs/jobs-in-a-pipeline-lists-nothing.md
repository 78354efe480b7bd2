# `jobs` lists nothing in a pipeline

## How it showed

A mapper waited for its worker with `while [ $(jobs -r | wc -l) -gt 0 ]`. The count was always 0, so it read the worker's file too early, and an empty result was certified. `jobs -p | xargs kill` fails its task.
It was found on running processes by a model that tried to break the fixes of streaming and Hadoop tasks. It worked at `a76fefc3`.

## The cause

Bash shows its jobs to a builtin that is itself a stage, but not to a subshell, and `Shell.BEFORE_STAGE` puts each stage into two.

## The fix

Bash's own `jobs` gets no watch, since it reads no input and runs no program. So that nothing else hides behind the name, `jobs -x`, computed arguments and a function named `jobs` are refused.

## The test

`DeadStageTest.aStageMayCountTheCommandsJobs`.
