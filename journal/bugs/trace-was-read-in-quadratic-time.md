# A command that made many files crawled

## How it showed

A mapper that made 5,000 files took over 100 s, where it had taken 33. A tester found it, on running processes, before it was released.

## The cause

The trace had begun to show the path of each open file. The pattern that finds names in a line backtracked over that path.

## The fix

The pattern does not backtrack. It matches the same lines.

## The test

`StreamingFilesTest.theTimeToReadALineOfTheTraceGrowsOnlyWithItsLength`.

## What it costs

Nothing.
