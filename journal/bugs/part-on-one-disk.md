# A ready site had a part on one disk

## How it showed

On HDFS with two DataNodes, a part was written while one was away. A minute after its return the site said `ready`, and the part still had one replica. Destroying that worker lost the site its copy.
Another time, a site that had lost both disks scrubbed 2 of 43 outputs in 3.5 minutes.

The review of commit 4742309 found it, and showed it on running processes.

## The cause

Nothing looked at replication. The NameNode had ordered a copy to the absent DataNode, and waited five minutes before it ordered another.
The slow scrub came from HDFS's client, which retries each missing block for many seconds.

## The fix

`ReplicaWatch` counts a job's replicas before the site signs and at each scrub, and those of all jobs now and then. While a part has one replica and is meant to have more, the site is *restoring*.
It still signs, or one dead worker would make a site faulty. A part that the NameNode knows to lack a block counts as lost without being read.
The lab's NameNode orders a copy again after 10 s.

Writing the part again would be quicker than waiting, but would race with scrubs, downloads and removals.

A part also ceases to lie on one disk when that disk is lost. That starts a scrub; at first it only made the site ready.

## The test

`ReplicaWatchTest`, and `OutputCustodyTest.aSiteIsNotReadyWhileAPartLiesOnOneDisk`.
The lost disk is in `theLossOfAPartsLastReplicaIsNotTakenForItsRepair`.

## What it costs

A site of two workers that writes output with one of them down is not ready until HDFS has caught up. One with a single DataNode must set `dfs.replication` to 1.
The NameNode gets one more listing for each scrub and statement, one more call for each part that is read, and listings of all output for up to 2% of the time.
A replica on a DataNode that the NameNode has not yet given up still counts.
