# Empty partitions added to a streaming counter

## How it showed

A model that tested streaming from outside ran a usual reducer, which writes and counts its last key at the end. With one key in four partitions the result had one line, and the certified counter was 4.

## The cause

For an empty partition Quorate dropped the reducer's lines, as Hadoop does, but still obeyed its counter lines. Hadoop's source drops both; no cluster was asked.

## The fix

`ScriptReducer` has the counters of such a run dropped. The command still runs, and still fails the task if it fails.

## The test

`StreamingTest.aReducerThatGotNoPairsCountsNothing`.

## What it costs

A reducer that counts its own runs no longer counts those of empty partitions.
