# A mapper's plug-in saw a shortened path

## How it showed

A mapper found its rule through a `ServiceLoader`, or by a name that it put together. The rule looked for a folder's name in the split's path, and found none: 700 for -700.
The author of [an earlier fix](mapper-did-not-know-its-file.md) knew of it, by reading.

## The cause

A split's path is shortened if a search of the tasks' code finds nothing that asks for it. The search did not reach these classes.

## The fix

The search now follows `META-INF/services`, and interfaces with default methods. No search can follow a computed name, so the rest is checked as the task runs.
The driver tells tasks that their paths are shortened, and a split then has a `ShortenedPath`. The job's code may ask for its last name, and may open it.
If it looks at any more, the job fails, and the error says to name the class in a setting. `mapreduce.map.input.file` is then unset, as it always is in Hadoop's new API.
An input format may still print its split, since correct ones do so for their log.

## The test

`ApacheHadoopIT.soDoesAClassThatAServiceLoaderFinds` and `aClassWhoseNameIsComputedCannotGoOnWithAShortenedPath`. Each case gave 700 before.
The case `by-name` of `aMapperKnowsItsFileByThePathThatTheJobKnowsItBy` shows what still works.

## What it costs

A class with a computed name fails the job even if it only logs such a path.

## What remains

An input format that searches its split's `toString()` sees the shortened path. A tester got 700 for -700 that way, with `try`. `ApacheHadoopIT.andIfItsReaderSearchesTheTextOfItsSplit` is expected to fail.
We weighed two cures, and built neither. A refusal would fail every format that logs its split, since that is the same call. The whole path for every job with its own format would keep those from being repeated if they read a randomly named folder.

## Since then

The adapter no longer works this way. It [shows a task what a cluster does](../what-a-hadoop-task-is-shown.md).
