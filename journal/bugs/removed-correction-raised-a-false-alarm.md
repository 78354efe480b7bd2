# Removing a superseded correction raised a false alarm

## How it showed

`c1` replaced a bad file of a night, and `c2` was derived from `c1`. After `dataset rm c1` the console showed the bank as `after_close`, and advised adding the bad file again. A model that tested earlier fixes from outside found it.

## The cause

Removed datasets were dropped before the lineage was followed, so it never reached the dataset that has the file as it was delivered.

## The fix

The lineage goes through removed datasets, and passes over one only if its manifest is gone. The newest dataset is still one that is not removed.

## The test

`DeliveriesTest.aCorrectedFileStaysInWhenEarlierDatasetsAreRemoved` and `aRemovedDatasetIsNotTheNewest`.

## What remains

A site keeps a removed dataset's manifest only for a dataset that was derived directly from it. Once that of the adopted night is gone, a replaced or dropped file shows as `after_close`.
Going by the file's time would hide a late file that has an old one.
