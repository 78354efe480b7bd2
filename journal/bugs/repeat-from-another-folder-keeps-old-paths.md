# A Hadoop command in another folder got the first folder's records

## How it showed

One command with one ID ran in `2027-01-05/` and then in `2027-01-06/`, on equal bytes. Its mapper took the day from its split's path. The second run wrote the first day's records, and exited with 0 after a warning.
A model that tested Hadoop jobs from outside found it, on running processes.

## The cause

The working directory, and the folder between two jobs, were left out of a job's identity, though tasks see both.

## The fix

The working directory is part of the identity, so such a repeat is a conflict. A job that reads only datasets has the root as its working directory, and still repeats from anywhere.
The folder between two jobs is part of it if the tasks' code asks for its split or the split's path. It cannot always be, since drivers often name that folder at random, and a repeat is how a command resumes.

## The test

`ApacheHadoopIT.aRepeatFromAnotherFolderConflictsSinceItsTasksWouldSeeOtherPaths` and `aRepeatWhoseSecondJobWouldSeeAnotherFolderConflictsToo`.

## What it costs

A command with local input must be repeated from its first folder, or its result fetched with `get`. A driver with a randomly named folder exits with 3 when repeated if the job that reads the folder looks at its split.

The scan of the code missed some ways to a path, and [has been replaced](task-learnt-its-path-unnoticed.md).
