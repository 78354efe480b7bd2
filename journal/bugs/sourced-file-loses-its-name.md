# A sourced file with a pipeline loses its name

## How it showed

A sourced library looked for a shipped file of rates in `$(dirname "${BASH_SOURCE[0]}")`. It found none and used its default, so 100 was certified in place of 700.
It was found on running processes by a model that tried to break the fixes of streaming and Hadoop tasks. It worked at `a76fefc3`.

## The cause

`Shell.watched` has Bash read the watched text from `<(...)`, so `BASH_SOURCE` is a path in `/dev/fd`.

## The fix

A sourced file that has both pipelines and `BASH_SOURCE` is refused when its task starts, with the advice to name the folder `.` or to run a script. To keep the name, the watched text would have to replace the shipped file, which the command may also read as data or give to another shell.

## The test

`DeadStageTest.aSourcedFileKnowsItsFolderOrIsRefused`.
