# A reserved word as a name or a pattern let a stage fail unseen

## How it showed

`for case in 1; do FAILS | cat; done | sort` gave one line of three and exit 0, where the same loop over another name is refused. So did a `case` with the pattern `select)`.
A tester found it, with `try`. [Another fix](case-pattern-taken-for-a-pipeline.md) had made it worse.

## The cause

The reader of shell commands took the word for the start of a compound command, and lost track of the nesting.

## The fix

No word is reserved right after `for`, `select` or `case`, nor in a pattern.

## The test

`StreamingShellTest.aReservedWordAsANameOrPatternHidesNoStage` and `aBarePipelineInTheBackgroundIsRefused`.

## What it costs

Nothing.
