# A lazy output had empty parts

## How it showed

With `LazyOutputFormat`, Hadoop makes no file for a task that writes nothing. Quorate made one, so a driver that counts parts, or a next job that writes something for each file, got another answer.
A tester found it, on running processes.

## The cause

A receipt lists one part for each partition, and the client made a file for each.

## The fix

Such a job has the parameter `quorate.omit.empty.parts`, which its receipt proves. `get`, `verify`, `from-job` and `try` then know no file for a part of length 0. The sites vote on all parts as before.
A SequenceFile gets its header with its first record, so that one without records is empty too.

A tester then found that a job after one that wrote nothing was refused, since it had no input file. It now runs as on Hadoop, with reducers and no mapper.
Its dataset holds one empty file that no mapper is given.

## The test

`ApacheHadoopIT.aLazyOutputHasNoEmptyParts`, `aJobThatWritesNoPartMayBeTheInputOfAnother` and `onlyTheLazyPartsWithRecordsAreFiles`, and `GetTest.aJobThatOmitsEmptyPartsHasFilesForTheOthersAlone`.

## What it costs

An older client misses those files when it verifies the folder.
`from-job` sends the parts after a gap itself, since a site copies a part only to the file with its number.

## Two later fixes

A job that wrote nothing could not have the output `quorate:/NAME`, since a dataset needs a file. It now gets one empty file that drivers are not shown (`ApacheHadoopIT.itMayAlsoBecomeADataset`).

A text part whose records all have neither key nor value had no file, where Hadoop makes an empty one. A receipt's parts cannot tell the two apart, so the task says it in a counter (`ApacheHadoopIT.aLazyPartMayHaveOnlyRecordsWithoutBytes`).
The client [reads that counter in the receipt](verify-ignored-an-empty-lazy-part.md).
