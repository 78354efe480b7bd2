# A site that had repaired a chunk could not sign for a correction

## How it showed

A model that recorded clients' requests flipped a bit of one site's input, and a job had the site fetch that chunk from a peer. The site was ready, and counted as a holder.
When another site went dark, `dataset derive` waited until its timeout: "its copy is missing or changed".

## The cause

A repair lies beside its file. Jobs read through it, but the survey of a correction's inherited files hashed the bare file.

## The fix

A file with repairs is left out of that survey, and read as a job would read it, as a grown file is. Only excusing its wrong digest would not do on HDFS, where the survey cannot read a damaged file at all.

## The test

`SiteFilesTest.aRepairedFileOfTheBaseCountsIfItReadsAsBound`.

## What it costs

Each correction reads the base's repaired files once.
