# A correction could not be refilled after every disk was replaced

## How it showed

A tester found it on running processes. A correction's base was removed, and each site got a new disk in turn. At the fourth, `derive` exited 4 for good: no site had the base's manifest.

## The cause

A repeated `derive` needs that manifest. Sites kept it, but nothing brought it back to a new disk.

## The fix

Whenever a site checks a derived dataset, it also checks its base's manifest, and fetches it from a peer if it must.

## The test

`CorrectionsIT.aSiteGetsBackTheManifestOfARemovedBase`.

## What it costs

One more manifest to read in each check of a derived dataset. `ready` does not wait for it, since any one site's copy will do.
