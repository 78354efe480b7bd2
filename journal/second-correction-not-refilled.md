# The second of two corrections could not be refilled

## How it showed

`c2` was derived from `c1`, and `c1` from a night. After `dataset rm c1` a site lost its disk. The documented way, to put the base's files under a new name and repeat `derive`,
exited 0 and left the site without `c2`.

## The cause

The files that `c1` added lie under the digest of its own manifest, which names other roots. No `put` has that digest, and the name `c1` cannot be derived again.

## The fix

When a site lacks files of a bound dataset's base, the repeated `derive` has it copy them into place from any of its uploads with the same file digests. The bound manifest says
where each belongs, so no ancestor's manifest is needed, and a client cannot overwrite another dataset with a manifest of its own making.
If the site still lacks some, the command exits 4 and says so.

## The test

`SiteFilesTest.theFilesOfEveryAncestorOfABoundDatasetAreRestoredFromAnyUploadWithTheSameBytes`, and `CorrectionsIT.aChainOfCorrectionsIsRefilledAfterItsEarlierLinksWereRemoved`.

## What it costs

The files lie twice at the site until the new name is removed. A client cannot tell a retry from a refill, so one site that lacks the base, or lies that it does,
makes a repeated `derive` exit 4. The first `derive`, and jobs on the dataset, are not affected. `MissingFilesRequest` has a new field.
