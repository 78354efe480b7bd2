# A mapper could not unwrap its split

## How it showed

Under `MultipleInputs`, mappers get at their file by reflection. That threw here, and a mapper that skips bad records had an empty result certified. A tester found it, on running processes.

## The cause

Hadoop wraps such a split in a `TaggedInputSplit`, and the adapter gave the plain `FileSplit`.

## The fix

The context of such a map has Hadoop's own wrapper. The record reader still gets the plain split, as in Hadoop.

## The test

The case `by-tag` of `ApacheHadoopIT.aMapperKnowsItsFileByThePathThatTheJobKnowsItBy`.

## What it costs

A mapper that casts such a split to `FileSplit` used to run here, and now fails as it does in Hadoop.
