# A stage failed unseen in the background, or in a subshell

This design has been replaced: see [Watching each stage](../watching-each-stage.md).

## How it showed

`a | b & wait` and `{ a | b; echo end; } | sort` passed although a stage had died, and the short output was certified. The author of [the check of stages](failed-stage-of-an-earlier-pipeline.md)
found both, and wrote the tests.

## The cause

Only a trap on ERR can tell a last stage whose status is tested from one whose status is lost, and functions and subshells did not inherit that trap. For a pipeline in the
background Bash sets no `PIPESTATUS` at all.

## The fix

`errtrace` passes the trap on. A command's own trap on ERR would replace it, and is refused. `grep` may still find nothing at the end of a pipeline in a subshell, since `n=$(a | grep -c x)` is correct.

Two forms reach no trap, and `UnseenPipelines` refuses them before the job is bound: `a | b &`, and a pipeline whose status is dropped inside a group that is tested.
For the first we tried Bash's table of jobs, which has each stage's status. Bash deletes an ended job from it before a trap can look, so the verdict would depend on timing. Rewriting the
command's text would serve both, but a misread quote would then change a result at every site alike. A refusal that is misread cannot.

A tester then got three more forms certified, on running processes. Bash runs no trap on EXIT for a loop, `if` or list in the background, and a subshell of only groups never sets that trap. Both are refused.
And in `grep x | while ...` Bash names the `grep` as the failed command, so a command with such a pipeline has no exception for `grep`.
The tester also saw a correct `n=$(a | LC_ALL=C grep -c x)` fail. The exception now allows for plain assignments.

A last stage in an argument of a tested command, and text for `eval` or `source`, were [mended later](stage-in-a-tested-argument.md).

## The test

`StreamingShellTest`.

## What it costs

Some correct commands are refused, and must be written in the form that the message gives. In a function or subshell, as outside, an untested last stage that ends with 1 now fails the task.
