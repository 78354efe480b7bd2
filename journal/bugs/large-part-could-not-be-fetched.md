# A large part could not be fetched

## How it showed

Two healthy sites held a committed part of 400 MB on disks that read 20 MB/s. `get` gave up on both, every time. At 200 MB/s the same takes a part of 3 GB.

The review of commit 4742309 found it, and showed it on running processes.

## The cause

A site hashed the whole part before it sent the first byte, and a client passes over a site that sends nothing for 15 s. So a fixed limit lay on work that grows with size.
Manifests and other blobs were served the same way.

## The fix

A site sends at once, and checks as it reads. A damaged copy ends in an error in place of its last piece, and starts a scrub. If a second copy lies beside it, the next download takes that one.
The client always checked every byte itself, and its limits are on progress only.

## The test

`SiteFilesTest.aDownloadBeginsBeforeTheWholeItemHasBeenRead`. `onlyAGoodCopyOfACommittedPartIsServed` now expects a damaged copy to fail with `DATA_LOSS` at its end, not `NOT_FOUND` at its start.

## What it costs

A client learns of a damaged copy only after nearly all of it has crossed the link. A good copy is read once instead of twice.
