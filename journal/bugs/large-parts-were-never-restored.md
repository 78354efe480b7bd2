# Large parts were never restored

## How it showed

One of two holders was wiped, after the input had been removed. The other took 15 s to read a part. Ten of 128 parts were copied, and then no more.

The review of commit 4742309 found it, and showed it on running processes.

## The cause

The holder hashed a whole part before it served the first piece, and the receiver gives up on a peer that sends nothing for 12 s. Its next try asked for other parts, whose checks queued
behind the abandoned ones. A storage proof waited for the same check.

## The fix

A piece is read and sent without that check, since the receiver verifies the whole part before it names it. So an abandoned read costs one piece. The holder still checks the part, meanwhile,
on one thread with a bounded queue. If its copy is damaged, it refuses further pieces and scrubs.

The check itself starts the scrub. At first only a refused piece did, so damage in a small part, or in one that was sampled for a storage proof, was found and forgotten.

The receiver reads a whole part back after its last piece. Parts now have a writing thread of their own, so that a job's code or input does not wait for that. They still wait for each other.

## The test

`SiteFilesTest.aPeerGetsAPieceBeforeTheWholeItemHasBeenRead`.
`damageThatIsFoundAfterAPeerHasHadItsPieceStartsAScrub` and `aBlobFromAPeerDoesNotWaitWhileALargePartIsReadBack`.

## What it costs

A holder may send some or all of a damaged copy before it finds out, which spends budget. The receiver discards it, and asks the next holder or recomputes the part.
