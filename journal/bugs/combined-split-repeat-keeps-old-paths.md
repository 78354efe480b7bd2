# A repeat keeps the old paths that a combined split showed

## How it showed

A second job's reader took the day from `CombineFileSplit.getPath`. The command ran with the folder `monday` between its jobs, and was repeated with `tuesday`. The repeat exited with 0 and wrote Monday's records, where it should have been a conflict.
It was found on running processes by a model that tried to break the fixes of streaming and Hadoop tasks. `a76fefc3` has the bug too.

## The cause

`SubmitCheck.READS_PATHS` matches `/FileSplit.getPath` but not `CombineFileSplit`'s methods, and a reader is given its split without calling `getInputSplit`. So the folder stays out of the job's identity.

## The fix

`getPath`, `getPaths` and `toString` of every class whose name ends in `Split` count as reading a path. This is still a list of calls, so a reader that only joins its split to a string is not seen.

## The test

`SubmitCheckTest.aReaderThatAsksACombinedSplitForAPathReadsPaths`.
