# A stage dies unseen in an exported function

## How it showed

In `step() { ./dies | sort; }; export -f step; bash -c step`, the first stage wrote 100 of 1,000 lines and exited with 3. The 100 lines were certified. This is the usual way to give a function to `xargs`.
It was found on running processes by a model that tried to break the fixes of streaming and Hadoop tasks. `a76fefc3` has the bug too.

## The cause

The text `step` has no pipeline, so it is accepted. The inner shell gets the watched function but not `quorate_shell_watch` and the functions that it calls, and a stage runs on if its watch cannot be set.

## The fix

A command that defines a function exports the functions that watch stages, so an inner Bash has them however it gets the function. Such a command's programs see them in their environment.

## The test

`DeadStageTest.anExportedFunctionHidesNoDeadStage`.
