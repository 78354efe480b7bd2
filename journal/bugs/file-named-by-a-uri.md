# A Hadoop task went on without a file that it named by a URI

## How it showed

A task opened a zip file of the submitter's as a file system, or gave a name to an `XMLReader`. It caught the error and went on, as every site would.
The adapter's documents admitted it, and a developer showed it with `try`.

## The cause

Files, paths and URLs are checked by their type. A string or a URI is checked only in the calls that are known to take it for a file, and these calls were not listed.

## The fix

`FileCallRewriter` now also lists `newFileSystem`, and the readers of SAX and DOM. A URI is checked where a string would be.

The first fix also checked `setSystemId`. A tester showed with `try` that a mere label such as `urn:feed:1` then threw an exception, and that a mapper which skips bad records wrote nothing.
So a source or result of XML is now checked when it is used, and only if it has no stream. A URI that the JDK cannot open is left to it. A split's path is refused as a document's name, since Hadoop could open that.
Another tester showed with `try` that a label which was given to a constructor still failed the job. That too is now checked only in use.

## The test

The cases `zip-by-uri`, `xml-reader`, `system-id`, `xml-split` and `xml-source` of `ApacheHadoopIT.aTrialFindsEveryFileThatTasksDoNotHaveWhateverTheyCatch`. Each went on before. `own-zip` shows that a task can still use a zip file of its own, and `xml-label` any label.

## What it costs

Nothing that was measured.

## What came later

A file that only a document names [was mended later](file-named-by-a-document.md).
