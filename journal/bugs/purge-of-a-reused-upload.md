# A late purge deleted a dataset that had just been put

## How it showed

With no fault: `dataset rm`, and then `put` of the same files under a new name. The `put` was acknowledged, and a minute later all four sites deleted the files.

The review of commit 4742309 found it, and showed it on running processes.

## The cause

Equal files share one folder. The core ordered the purge of that folder once, and the order waited behind two long scrubs. When its turn came, the store asked only
whether the folder had been idle for the last 10 s. The daily deletion of leftovers was ordered and checked in the same way. Also, a site that hashed the folder
while the order waited made no promise to keep it.

## The fix

The store notes when each deletion is ordered, and counts idleness back from then, so any later use refuses it. When a dataset is bound, or a job on a removed one,
the core withdraws every open order. That covers indexes, repairs, and a site that did not sign for the new name. A refused purge is decided again, and a hashing
in the meantime counts as a promise. Deletions have a thread of their own.

A promise lasts an hour, and a client may wait longer than that for the last site. So once the name is bound, `put`, `derive` and `from-job` ask the signers whether
the files are still there, and otherwise deliver them again before they report success.

Scrubs delete output only by decisions that never change, and needed nothing.

## The test

`LatePurgeTest`, `DatasetsTest.filesThatASiteDeletesBetweenItsStatementAndTheBindingAreSentAgain`, and `TidyingTest.aLeftoverThatWasUsedAfterTheOrderStaysHoweverLateThatIsCarriedOut`.

## What it costs

One new command from the core to its own store. One more round trip and listing for each upload; a lying site can make the others hash it twice.
A deletion that is withdrawn comes later: a purge by 16 s or more, leftovers by an hour.
