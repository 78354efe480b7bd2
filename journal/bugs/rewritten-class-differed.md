# A class that was rewritten behaved otherwise than on Hadoop

## How it showed

A tester found it with `quorate try`, in the fix for classes that a task loads itself. A plug-in read `null` for its jar's version. Under a loader that looks at its own jars first, a plug-in did not link,
and its host went on with a default.

## The cause

A rewritten class was defined without its package. And only `loadClass`, which such a loader overrides, knew where to find the checks that the class now calls.

## The fix

The package is defined from the jar's manifest, also for the job's own classes. `findClass` finds the checks too.

## The test

The cases `version` and `child-first` of `ApacheHadoopIT.cachedFilesAndPrivateFilesGiveWhatTheyDoOnHadoop`.

## What it costs

Nothing.
