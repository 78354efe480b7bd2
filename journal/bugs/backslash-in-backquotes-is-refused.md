# A backslash between backquotes is refused

## How it showed

``cut -d "`printf '\t'`" -f 2`` is refused since "a stage could fail unseen", though it has no pipeline. `$(printf '\t')` works.
It was found on running processes by a model that tried to break the fixes of streaming and Hadoop tasks. It worked at `a76fefc3`.

## The cause

`ShellWords.takesExpansion` takes no backslash between backquotes, though one before a letter is plain text there.

## The fix

A backslash is accepted wherever Bash keeps it. One before `$`, a backquote, `"`, another backslash or the end of a line is still refused, since Bash may remove it before it reads the commands.

## The test

`DeadStageTest.backquotesMayPrintATab`.
