# A last stage failed unseen in an argument of a tested command, or in `eval` and `source`

This design has been replaced: see [Watching each stage](../watching-each-stage.md).

## How it showed

`echo "$(a | b)" && c` passed although `b` had died, and its short output was certified. So did the forms that [are refused](stage-that-failed-unseen.md), if `eval` or `source` ran them.
The author of that fix found both, and left a test that was expected to fail.

## The cause

Bash runs no trap on ERR anywhere inside a tested command. To the other traps, the substitution looks like `x=$(a | b) || c`, which handles the failure.
And only the command's own text was read.

## The fix

`UnseenPipelines` now finds a substitution that ends with a pipeline, and whose status is lost inside a tested command. It also looks into `[[ ]]`, `${ }`, `$(( ))` and here-documents,
and counts `!` as a test. In a command that has one, the traps at the end of a subshell, or of a function in one, also check the last stage. Refusing the form would have been simpler,
but `if [ "$(echo $x | cut -c1)" = a ]` is too common.

A shipped file that is read with `source` is checked as if it stood there. `eval`, and `source` of any other file, are refused before the job is bound.

A tester then got `for p in 1; do a | b; done | sort` certified with `a` dead, on running processes: Bash runs no trap on EXIT for such a stage. It is refused, with the form to write.
So are a function that starts with a pipeline of groups, and a dropped status in one that is written `f ( )`. A throwaway search then ran about 7,000 nestings of 29 forms around a failing stage. Each was refused or failed, but for six that never run that stage.

A second tester found, with `try`, a dead stage in a function that was called as `$step || exit`, and in a substitution with a trap on EXIT of its own. A computed name now counts as a call of each function, and such a trap is refused.
The first fix had also broken correct commands. It took `for source in` and `columns=(source target)` for calls. And after `grep | while`, no `grep` in a tested substitution could find nothing;
now that holds only if the loop is in a substitution itself.

## The test

`StreamingShellTest.aLastStageThatFailsInAnArgumentOfATestedCommandFailsTheCommand`, `aStageThatEndsWithAPipelineHidesNoStage`, `textThatIsNotKnownBeforehandIsRefused` and `aFileThatIsSourcedIsCheckedWithTheCommand`.
For the second tester's finds, `noComputedCallArrayOrTrapHidesAStage`, `aWordThatIsNoCommandMayBeAnything` and `aGrepInALoopAfterAnotherMayFindNothing`.

## What it costs

A command with `eval`, or one that sources a file of the site's, must move into a shipped script. One that tests `$program` is refused if any of its functions drops a pipeline's status. In a command with such a substitution, `(a | b) || c` fails the task if `b` fails,
and each command in a subshell costs one more call of a function. A refused form in a sourced file is found by `try` or by the first task, and not at `submit`.
