# Failed attempts kept their stack traces

## How it showed

A model that tested the core read it in the code: a site that is cut off goes on through maps that all fail. In the simulation each such task took 38,008 bytes, and was counted for 1,024.

## The cause

Each of a task's three attempts kept its own text, though only one task's is ever signed.

## The fix

An attempt keeps 100 characters, and equal texts are shared. The latest whole traces of all jobs are kept apart, in 32 MiB (`FailureTexts`), and the one that is signed is taken from there.
A quota for each job would have cost a small job its trace on a site that runs thousands of tasks at once.

## The test

`HeapScenarioTest.tasksThatFailWithLongTextsTakeNoMoreThanTheyAreCountedFor`.

## What it costs

If some 4,000 other tasks fail before a peer confirms a failure, this site's statement has only the start of the text. The words on invalid input are voted on, so each task still keeps them whole, once.
