# A lazy output ignored the separator that its task had set

## How it showed

With `LazyOutputFormat`, a reducer set the separator to a comma in `setup`. The part had tabs, where a cluster writes commas.
A model that tested Hadoop jobs from outside found it, on running processes, by comparing with HDFS and YARN 3.5.0.

## The cause

`PartFormat` read its settings before `setup`. Hadoop makes a lazy writer at the first record. The classes of a SequenceFile had the same mistake.

## The fix

A format reads all of its settings once, when Hadoop would make its writer. A map without reducers that changes a SequenceFile's classes fails the job, since another task writes the header.

## The test

The case `surroundings` of `AgainstYarnIT` sets one separator before the first record, and another after it.

## What it costs

Nothing.
