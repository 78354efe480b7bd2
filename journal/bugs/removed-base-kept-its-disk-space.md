# A removed base kept its disk space after its last correction was removed

## How it showed

A model that tested the operator's tools from outside pruned a night and a dataset derived from it. The correction's file was deleted, and the night's files stayed at every site.

## The cause

A purge deleted only the dataset's own upload. The night's purge spared its files for the correction, and nothing came back to them before the daily tidying of leftovers.

## The fix

A purge also deletes the uploads that the dataset has inherited, unless another dataset has files there or may be about to.

## The test

`LatePurgeTest.theFilesOfARemovedBaseGoWithTheLastDatasetThatWasDerivedFromIt`.

## What it costs

A new field in `Purge`. A base whose files were hashed within the last hour is still left to the tidying.
