# Watching each stage of a streaming command

## The problem

A stage of a pipeline that dies does so at every site, and its short output would be certified. Traps on DEBUG, ERR, RETURN and EXIT used to read `PIPESTATUS`, and a reader of Bash's nesting
refused the places where Bash runs none of them. That was a list of forms known to be wrong, and each tester added to it: [an inner shell](bugs/pipeline-in-an-inner-shell.md) and
[a trap that was reset](bugs/pipeline-after-a-reset-trap.md) were the latest.

## The options

| Option | Why not, or why |
|---|---|
| Accept only one plain pipeline | It is the smallest. But the guides show loops, groups, `$(a \| b)`, `(a \| b) &` and `source`, and those must keep working |
| `set -e -o pipefail` before the command | It misses `a \| b && c; d` and `echo $(a \| b)`, and makes `sort \| head` depend on timing |
| Let the sandbox's tracer report each process that fails | It cannot tell a stage from a test such as `grep -q`, and some hosts have no sandbox |
| Accept a plain part of the language, and put a watch around each stage | Chosen. The watch works wherever the stage is, so no rule depends on when Bash runs a trap |

Only the last was built. `Stages` finds where each stage starts and ends, and refuses at the first text that it does not know. `Shell` puts each stage into a subshell of a subshell that
waits for it and notes its status. The stage cannot reach that trap. The waiting subshell also holds the pipe open until the note is written, so the next stage cannot end on a short input before then.

[Rewriting the text was rejected earlier](bugs/stage-that-failed-unseen.md), since a misread quote would change a result at every site. That reader took any character for a token. This one refuses quoting whose end is not
certain, text is only added, and a command without a pipeline runs as it was written. `DeadStageTest` compares generated commands with plain Bash; one run of 1,500 found no difference and no unseen death.

## What it leaves

A program answers for the processes that it starts itself: a script, or `system` in `awk`. Quorate cannot read every language, and refusing each quoted bar would refuse ordinary `awk` and `grep`.
A command that is no stage, such as `a` in `a; b` or in `echo $(a)`, keeps Bash's meaning.

## What it costs

Each stage has one more process, which shows only in a loop that starts a pipeline for each line. No trap runs before every command any more. Neither was timed.
Some sound commands are now refused, and [the guide](../docs/guide/streaming.md#when-a-command-fails) lists them. A site cannot recompute the lost output of an earlier job with such a command.
A function that ends with a pipeline must write `a | b || return` if its caller tests the status, unless `b` is `grep`. Many forms that were refused, such as `a | b &`, now run.
