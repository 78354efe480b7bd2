# A Hadoop driver left out a part of a dataset that it looked for by a bare name

## How it showed

A driver added the input `night/late` only if it existed. With the dataset `night`, the result was 700 for 1,300, and its receipt verified. A tester found it, on running processes.

## The cause

A dataset's bare name is resolved when a job is submitted. The driver's own `exists` asked the local disk.

## The fix

The driver's file system remembers what was not found. A job that reads a dataset by its bare name is refused if the driver has missed something that the dataset has. The error gives the form `quorate:/night/late`.
Answering such lookups from the dataset would make a local output seem to exist whenever a dataset has its name.

## The test

`ApacheHadoopIT.aDriverCannotMissAPartOfADatasetThatItLooksForByABareName`.

## What it costs

A driver that makes such a lookup and ignores the answer is refused too.

## What remains

A second tester found that a lookup by `java.io.File` or `FileContext` is not seen. Nor is the job refused if it names its other input as `quorate:/night/due`.
Refusing that too would refuse a driver that clears a local output folder which has the dataset's name. Neither cure was built. `ApacheHadoopIT.norIfItsOtherInputHasTheScheme` is expected to fail.

## Since then

The adapter no longer works this way. It [shows a task what a cluster does](../what-a-hadoop-task-is-shown.md).
