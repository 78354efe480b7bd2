# A sourced file with a pipeline loses its name

## How it showed

A sourced library looked for a shipped file of rates in `$(dirname "${BASH_SOURCE[0]}")`. It found none and used its default, so 100 was certified in place of 700.
It was found on running processes by a model that tried to break the fixes of streaming and Hadoop tasks. It worked at `a76fefc3`.

## The cause

`Shell.watched` has Bash read the watched text from `<(...)`, so `BASH_SOURCE` is a path in `/dev/fd`.

## The fix

None yet.

## The test

`DeadStageTest.aSourcedFileKnowsItsFolder`, which is expected to fail.
