# The engine wrote to another site's store

## How it showed

By reading, after [the coordinator was mended](another-federations-store-was-scrubbed.md). A model that mended the engine then showed it: with another site's mark in the store, a running job's last task wrote its part there.

## The cause

Only the coordinator knew the federation and the site, and so only it asked whose the store is.

## The fix

The engine's settings name both. Its store is an `OwnedVolume`, which asks before any file is made, and before one gets a lasting name. Checks at each caller would have missed indexes and remembered digests, which are written deep inside a read.
The task has trouble and the probe fails, each with the owner's name, until the site's own store is back.

## The tests

`EmbeddedFaultsTest.addsNothingToAnotherSitesStoreAndGoesOnWithItsOwn`, and `OwnedVolumeTest`.

## What it costs

Two listings of a small folder for each part, and one or two for each index. Executors must be able to list `quorate-register/owner`. A mount in the moment between a check and the write is still missed.
