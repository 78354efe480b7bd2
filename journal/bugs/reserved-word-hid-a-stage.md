# A reserved word as a name or a pattern let a stage fail unseen

This design has been replaced: see [Watching each stage](../watching-each-stage.md).

## How it showed

`for case in 1; do FAILS | cat; done | sort` gave one line of three and exit 0, where the same loop over another name is refused. So did a `case` with the pattern `select)`.
A tester found it, with `try`. [Another fix](case-pattern-taken-for-a-pipeline.md) had made it worse.

## The cause

The reader of shell commands took the word for the start of a compound command, and lost track of the nesting.

## The fix

No word is reserved right after `for`, `select` or `case`, nor in a pattern.

The next tester found three more forms that were misread, such as `for x do`. That one is now understood. For the rest there is one rule: a command with a pipeline is refused if it leaves a compound command open, or closes one that is not.
A later tester found that this refused correct commands with `fi done`, which needs no semicolon. It also found that nested braces, as in `${x:-"${y}"}`, hid every later pipeline, and so gave a wrong result. Both are now understood, braces up to three deep.
Yet another found the same with a brace in quotes, as in `${x:-"{}"}`, and wrote the pattern that now reads quotes and escapes there. Any bar in a command now counts as a pipeline for the rule above.
Each tester has found another form, so more are likely. Two misreadings that cancel each other out would still go unseen.

## The test

`StreamingShellTest.aReservedWordAsANameOrPatternHidesNoStage`, `anUnusualNestingHidesNoStage` and `aBarePipelineInTheBackgroundHidesNoStage`.

## What it costs

A correct command in a rare form, such as `for x in 1; { a | b; }`, is refused. It runs as a shipped script.
