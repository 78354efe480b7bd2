# Transfers ignored the timeout

## How it showed

`dataset from-job --timeout 5s` ran for 128 s on a slow link. A tester found it, on running processes. The author of the fix found by reading that `hadoop --timeout` covered neither uploads nor downloads.

## The cause

`PartFetcher` had no deadline, and `hadoop` gave each upload a day.

## The fix

The caller's deadline reaches the download of each part, also from a dataset's holders. `hadoop` gives a job's upload, wait and download one timeout together, and each transfer at least 30 s.

## The test

`SlowLinkTest.makingADatasetOfAnOutputEndsAtItsTimeoutThoughBytesArrive`.

## What it costs

`from-job` now gives up on a download after its default of 24 hours; with `--through`, a repeat keeps the parts that have arrived. Without `--timeout`, `hadoop` has no limit on an upload.
Hashing local files, and waiting for another command that writes the same folder, are not cut short.
