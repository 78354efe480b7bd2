# A Hadoop task went on without a file that only a document named

## How it showed

A task parsed XML with an external entity. The sites lacked that file, and the task caught the error and went on. The author of [an earlier fix](file-named-by-a-uri.md) knew of it, and left a test that was expected to fail.
The author of this fix found more with `try`. A parser goes on by itself if an include has a fallback. And it did not find a cached file either, since it looked in the folder of the whole JVM.

## The cause

Only the job's own calls were checked. A parser opens these files by itself.

## The fix

Tasks have three parsers that they do not bring themselves.

- The JDK's opens every such file as a URL. While a task runs, `DocumentFiles` stands in for the JVM's handler of `file:` URLs, and checks those that the module `java.xml` opens.
- Hadoop's parser for StAX, and the one for its configurations, each have one class that opens files. Those two are now rewritten as the job's own classes are.

| Another way | Why not |
|---|---|
| A Java agent | `try` runs tasks in the client's JVM, so every command would have to start with it |
| A resolver on each parser | The job may set its own, and a transformer makes parsers that the job never sees |
| A check of each exception that the job catches | An include with a fallback throws none |

A tester found with `try` that `file://localhost/x` no longer equalled `file:/x` in a task. The stand-in now compares hosts as the JVM's handler does.

## The test

`ApacheHadoopIT.aFileThatOnlyADocumentNamesIsCheckedToo` has five cases, and each went on before. The case `documents` of `cachedFilesAndPrivateFilesGiveWhatTheyDoOnHadoop` reads cached files and resources in those ways.

## What it costs

A job fails if a document names a file that is not shipped, even one that the submitter lacks too. That is the rule for the job's own calls as well.
A tester showed with `try` that this fails a job that ran before: a configuration in its jar had an include with a fallback, and nobody had that file. `ApacheHadoopIT.aConfigurationMayIncludeAnOptionalFileThatNobodyHas` is expected to fail.
The check stays. Hadoop looks for that file in the working directory too, and a site cannot tell whether the submitter has it there. Without the check, such a job would get a wrong answer.
The JDK has no public way to replace this handler, so the adapter reads one private field through `sun.misc.Unsafe`. That was run on Java 17 and 25. On a Java that forbids it, a site runs no Hadoop task, and says why.

## What is not checked

Files that the JDK reads for its own settings, such as a trust store that a system property names. Tasks get none of the driver's system properties.

## Since then

The adapter no longer works this way. It [shows a task what a cluster does](../what-a-hadoop-task-is-shown.md).
