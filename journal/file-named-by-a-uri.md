# A Hadoop task went on without a file that it named by a URI

## How it showed

A task opened a zip file of the submitter's as a file system, or gave a name to an `XMLReader`. It caught the error and went on, as every site would.
The adapter's documents admitted it, and a developer showed it with `try`.

## The cause

Files, paths and URLs are checked by their type. A string or a URI is checked only in the calls that are known to take it for a file, and these calls were not listed.

## The fix

`FileCallRewriter` now also lists `newFileSystem`, the readers of SAX and DOM, and `setSystemId`. A URI is checked where a string would be.

## The test

The cases `zip-by-uri`, `xml-reader` and `system-id` of `HadoopIT.aTrialFindsEveryFileThatTasksDoNotHaveWhateverTheyCatch`. Each went on before. `own-zip` shows that a task can still use a zip file of its own.

## What it costs

A system ID that only labels a stream must now name a file that the task may use, as it already had to in a constructor.

## What remains

The JDK can open a file that no call of the job's names, such as an external entity of an XML document. `HadoopIT.aFileThatOnlyADocumentNamesIsCheckedToo` shows it.
Forbidding entities would not help, since the task can catch that error too. A cure must watch the JDK's own opens, with a Java agent or by tracing the child JVM. That has not been tried.
