# A site wrote to a store that it had refused, and signed for datasets in it

## How it showed

A model that tested recovery from outside put south's store at running west's path. West said whose it was, yet took an upload into it and signed, so one disk counted as two copies.
West also renewed the canary, and south took its own store for restored 22 times in two minutes. `site check` passed at west.

## The cause

Only the core's commands [asked whose the store is](two-sites-shared-a-store.md), and the writing of what a peer sends was exempt.

## The fix

The coordinator's `Store` knows its site. It is asked before each uploaded file and at an upload's end, before a client hears what is missing, before and after each survey, checksum or preparation, and before a probe or a sweep of drafts.
The first and last piece from a peer are no longer exempt.

## What remains

The engine does not ask, so work that has begun may still add files to a store that is mounted under it. A store that comes and goes between two checks is not noticed by them.

## The tests

`SiteFilesTest.anotherSitesStoreTakesNoUploadAndIsNotSignedFor`, `ForeignStoreTest.whatAPeerSendsIsNotWrittenToAnothersStore` and `SiteCheckTest.aStorePassesUnlessItIsAnotherSites`.

## What it costs

One listing of a small folder for each uploaded file, and up to two for each survey or item from a peer.
