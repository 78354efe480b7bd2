# A lazy output had empty parts

## How it showed

With `LazyOutputFormat`, Hadoop makes no file for a task that writes nothing. Quorate made one, so a driver that counts parts, or a next job that writes something for each file, got another answer.
A tester found it, on running processes.

## The cause

A receipt lists one part for each partition, and the client made a file for each.

## The fix

Such a job has the parameter `quorate.omit.empty.parts`, which its receipt proves. `get`, `verify`, `from-job` and `try` then know no file for a part of length 0. The sites vote on all parts as before.
A SequenceFile gets its header with its first record, so that one without records is empty too.

## The test

`HadoopIT.aLazyOutputHasNoEmptyParts` and `onlyTheLazyPartsWithRecordsAreFiles`, and `GetTest.aJobThatOmitsEmptyPartsHasFilesForTheOthersAlone`.

## What it costs

An older client misses those files when it verifies the folder. A job that writes nothing cannot become a dataset, nor be a next job's only input; both are refused.
`from-job` sends the parts after a gap itself, since a site copies a part only to the file with its number.
A lazy text part whose records all have neither key nor value fails the job: Hadoop makes an empty file for it, and the receipt cannot say so.
