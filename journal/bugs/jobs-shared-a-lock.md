# Jobs that shared a JVM could lock the same object

## How it showed

It was among the [doubts that were tried](doubts-that-were-tried.md#jobs-that-share-a-jvm-can-lock-the-same-object). If two jobs lock a class of the JDK or a constant string, one that hangs makes the other wait for the task limit.
A test showed that such a job may share the JVM. The wait itself was reasoned.

## The cause

`CodeScan` did not look at what a job locks.

## The fix

`LockCheck` lets a `synchronized` block pass only on `this`, or on a final `Object` field of the same class that is assigned nothing but a new object. A job with any other block runs in child JVMs.
A `static synchronized` method locks its class, so a job with one shares the JVM, but not its classes.

The first attempt failed three of the new cases, because `CodeScan` did not pass instructions on fields to the next visitor.

## The test

`CodeScanTest.soDoesCodeThatLocksAnObjectWhichAllJobsShare`, which was expected to fail before. That class also has more locks that must move a job, locks that must not, and the built-in jobs.

## What it costs

Some jobs that lock only their own objects now run in child JVMs too, which is slower: those that lock a parameter, a local variable, their own class by its literal, or a field of another type or class.
The scan sees only the job's code, so not a lock that an allowed member of the JDK takes for it.
