# A stage died unseen after a trap was reset

## How it showed

A model that tested streaming from outside got short output certified from `(trap - EXIT; ./dies | sort) | uniq`. A pipeline in a trap's action, `shopt -s lastpipe` and `sort <(./dies)` did the same.

## The cause

The traps that watched stages lived in the command's own shell, where the command could remove them or run where they do not. Every form was accepted that was not known to do so.

## The fix

[Each stage now has a watch of its own](../watching-each-stage.md), so the first form fails its task. The other three are refused.
Status 141 used to be forgiven always. It now fails the task unless the stage's reader has really gone.

## The test

`DeadStageTest.aDeadStageFailsTheTaskWhereverItIs` generates commands with one dying stage. `aFormWhoseStagesCannotBeWatchedIsRefused` and `sigpipeIsADeathWhileTheNextStageStillReads` have the rest.

## What it costs

Process substitutions, here-documents and some rarer syntax must move into a shipped script.
