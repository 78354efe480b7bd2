# Removing a superseded correction raised a false alarm

## How it showed

`c1` replaced a bad file of a night, and `c2` was derived from `c1`. After `dataset rm c1` the console showed the bank as `after_close`, and advised adding the bad file again. A model that tested earlier fixes from outside found it.

## The cause

Removed datasets were dropped before the lineage was followed, so it never reached the dataset that has the file as it was delivered.

## The fix

The lineage goes through removed datasets, and passes over one only if its manifest is gone. The newest dataset is still one that is not removed.

## The test

`DeliveriesTest.aCorrectedFileStaysInWhenEarlierDatasetsAreRemoved` and `aRemovedDatasetIsNotTheNewest`.

## A second fix

A site kept a removed dataset's manifest only for a dataset that was derived directly from it. So a day after `night` and `c1` were removed, the alarm was back.
It now keeps those of all the ancestors that a dataset's binding names, which are the nearest 16: `TidyingTest.theManifestsOfAllAncestorsAreKeptUntilTheCorrectionIsRemovedToo`.
That costs up to 15 more manifests on disk for a correction, until it is removed.

## What remains

A site may lack the adopted dataset's manifest: if it has lost its store or was away since before the removal, if an earlier release deleted it, or if no dataset within 16 corrections of it is left.
It then showed a replaced or dropped file as `after_close`. It now shows `unknown`, also for a file that really is late, and the example's alert fires for that state too, so no late file is silenced.
A file that a known dataset inherits with other bytes is still `after_close`. These ways to know more were weighed, and not built:

| Option | Why not |
|---|---|
| Go by the file's time | It would hide a late file that has an old one |
| Go by the digests that the store remembers | `prepare` and `dataset hash` have late files hashed too |
| Fetch every ancestor's manifest from the peers | Earlier releases have deleted many at all sites, and [such searches hold up new jobs](wiped-site-sought-deleted-manifests.md) |
| Follow the bases without a limit | A dataset that is derived anew each day would keep every manifest for good |
