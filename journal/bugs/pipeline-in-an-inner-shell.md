# A stage died unseen inside `bash -c`

## How it showed

A model that tested streaming from outside submitted `bash -c './dies | sort'`, which is how Hadoop's users write a pipeline. The first stage wrote 100 of 1,000 lines and exited with 3, and the 100 lines were certified.

## The cause

The traps that watched stages did not reach an inner shell, and only `eval` and `source` were known to run text.

## The fix

`SimpleCommand` accepts a shell only with a script's name, or with literal text that has no pipeline. An argument that could be a pipeline is accepted only for a shipped program or one that is known to be no shell,
which also covers `flock -c` and `split --filter`. The refusal shows how to write a script that fails on a dead stage. [Watching each stage](../watching-each-stage.md) has the design.

## The test

`DeadStageTest.aFormWhoseStagesCannotBeWatchedIsRefused` and `theScriptThatARefusalAdvisesFailsOnADeadStage`.

## What it costs

`bash -c 'a | b'` must be written as `a | b`. A rare program that takes an argument like `'a|b'` needs a script around it.
