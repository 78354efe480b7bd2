# A class that a Hadoop task loaded itself went on without a file

## How it showed

A mapper defined a class with a loader of its own. That class tested for a file that was not shipped, found none, and the result was certified. The documents admitted it, and
the author of the [earlier fix](unshipped-files.md) wrote the test.

## The cause

Only the task's own loader passed classes through `FileCallRewriter`.

## The fix

The calls that load code are rewritten too. The bytes given to `defineClass` or a `Lookup` are rewritten on their way (`LoadedCode`), and every `URLClassLoader` is a
`RewritingClassLoader`. What cannot be rewritten fails the task: native code, module layers, and a loader from which the checks cannot be reached.

Code that the JDK or Hadoop loads for the job stays unseen, since their classes are not rewritten. A tracer cannot help here: tasks share a JVM, which looks for absent files all the time.

## The test

`ApacheHadoopIT.aClassThatATaskLoadsItselfCannotGoOnWithoutAFile`, with nine ways to load code. The case `loaded` of `SideFiles` shows that such a class finds a shipped file.

## What it costs

A job with a native library must set `quorate.allow.unshipped.files`. Classes of a job's own `URLClassLoader` are rewritten anew in each task.
