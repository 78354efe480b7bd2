# The second of two corrections could not be refilled

## How it showed

`c2` was derived from `c1`, and `c1` from a night. After `dataset rm c1` a site lost its disk. The documented way, to put the base's files under a new name and repeat `derive`,
exited 0 and left the site without `c2`.

The review of commit 4742309 found it, and showed it on running processes.

## The cause

The files that `c1` added lie under the digest of its own manifest, which names other roots. No `put` has that digest, and the name `c1` cannot be derived again.

## The fix

The repeated `derive` fetches the uploaded files that a site lacks from the other sites, and sends them there. The bound manifest says where each belongs and what its bytes are,
so no ancestor's manifest is needed, and a client cannot overwrite another dataset with a manifest of its own making.

The first attempt had the site copy them from another upload, and exited 4 while it lacked any. But a client cannot tell a retry from a refill, so one site could then fail
every retry. Now the command refills whatever a client can, and a site that still lacks the dataset is named in a warning, as after a `put`.
If fewer than 2f+1 sites can sign, it exits 4. It used to exit 2, as did a `put` whose second delivery failed, although the name was bound.

## The test

`SiteFilesTest.aFileGoesUnderAnAncestorsRootOnlyAsABindingSays`, and `CorrectionsIT.aChainOfCorrectionsIsRefilledAfterItsEarlierLinksWereRemoved`.
For the exit code, `DatasetsTest.aRepeatThatTooFewSitesCanSignForIsNoBadRequest` and `aPutThatHasBoundItsNameIsNeverCalledRefused`.

## What it costs

The files cross the client's link twice. A site that has one with the right length and other bytes is sent all of the base's uploaded files.
A client that may submit can now read uploaded files, as its jobs always could. `UploadPiece` has a new target.
