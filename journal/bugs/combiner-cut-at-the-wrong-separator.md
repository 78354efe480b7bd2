# A combiner's lines were cut at the mapper's separator

## How it showed

A combiner's sums went to several partitions, with a valid receipt. A tester found it, on running processes.

## The cause

In Hadoop a combiner is a reducer, and its lines are cut as a reducer's are.

## The fix

The combiner uses the reducer's separator. That first brought a wrong answer of its own. A combiner that wrote `key,sum`, as its mapper did, had whole lines for keys, and one key's sums went to
several partitions. In Hadoop they stay where they were, so the partition is now chosen by what would be the mapper's key.

## The test

The three tests of combiners in `StreamingShellTest`.

## What it costs

A combiner whose keys would lose a field that they are sorted by is refused.
