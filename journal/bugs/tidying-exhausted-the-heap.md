# The hourly tidying exhausted the coordinator's heap

## How it showed

Fifteen datasets of 10,001 files with long paths were each acknowledged. At the next tidying the coordinator died of an `OutOfMemoryError`, and again after each restart. All sites hold the same files.

A model that tested the clients and stores from outside found it, on running processes.

## The cause

To learn the names directly under `uploads/` and `indexes/`, the tidying listed every file of every dataset at once. Each dataset had a limit, but their sum had none.

## The fix

Listing only the top names would not do, since `indexes/` has one for each file of each dataset. So nothing that grows with all files is kept now:

- Folders and manifests are read as streams, in a purge too.
- A look judges a sample of bounded size: the paths that are already ageing, and others at random. A Bloom filter of the needed digests was the other option, but it fills up, and then frees nothing.
- Sparing after a lost journal takes no sample, and marks each blob and upload as it passes.
- The check of a dataset looks at the repairs of its own files only, one at a time.
- No listing of the store's own folders is without a limit any more.

Reading the code also showed that drafts were aged by comparing the store's dates with the coordinator's clock. With a store that is a day behind, that deletes live drafts, and their writes fail.
`AbandonedDrafts` now takes the time from a new, empty file in the store.

## The tests

`LeftoversTest`.

## What it costs

A site deletes at most about 50,000 unused indexes a day for each GiB of heap, and as many blobs and uploads. Where needed indexes far outnumber that, it takes many looks to find an unused one.
The indexes of a removed dataset do not wait for this: its purge deletes them.
