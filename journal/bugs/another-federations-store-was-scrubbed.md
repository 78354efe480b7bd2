# A site deleted output from another federation's store

## How it showed

A model that tested the operator's tools from outside started the sites of a new federation once on the stores of an old one. Both had a job `night-1`. Within 30 s the old result was gone.

## The cause

A head with another federation's ID counted as no head, and a scrub deletes every part that the site's own receipt does not name.

## The fix

Each command to the store carries the federation's ID, and fails if the store is another's (`StoreOwner`). A check at the start alone would miss a mount under a running site.
Reading the head for each command would put a DataNode before every saved decision, so an empty file's name repeats the ID. The site says why it does not serve, and goes on once its own store is back.

## What remains

A store that only release 0.1.0 has used has no head, and nothing else in it names a federation.

## The tests

`ForeignStoreTest`, and `RebuildScenarioTest.sitesThatCannotUseTheirStoresSayWhy`.

## What it costs

One listing of a small folder for each command but a piece's.
