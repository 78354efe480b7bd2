# A failed stage of an earlier pipeline passed

This design has been replaced: see [Watching each stage](../watching-each-stage.md).

## How it showed

`awk ... | sort && echo done` passed though `awk` had died, and the result was certified. A tester found it, on running processes.

## The cause

`PIPESTATUS` was read once, after the command, so it knew only the last pipeline.

## The fix

Traps note every failed stage of every pipeline (`Shell`). `pipefail` would not do: it misses `a | b; c`, and lets `sort | head && c` depend on timing.

That first brought a wrong answer of its own. With `trap 'rm copy; exit' EXIT` a failed command ended with 0, since any other trap makes Bash forget the status that such an `exit`
keeps. That is refused, and so are a command's own traps on DEBUG and RETURN. A shipped script may have all three. [Subshells and the background](stage-that-failed-unseen.md) needed more.

## The test

`StreamingShellTest.aStageThatFailsInAnyPipelineFailsTheCommand` and `noTrapHidesAFailure`.

## What it costs

A trap runs before each command of the command line, which slows a loop that is written there; shipped scripts are not affected. `grep x | sort; true` now fails
when `grep` finds nothing, as `grep x | sort` always did.
