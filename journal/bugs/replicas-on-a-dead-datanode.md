# Replicas on a dead DataNode counted for `ready`

## How it showed

A model that searched the journal for unmended losses reasoned that a site could say `ready` without its copy, so that an operator would take down the last one.
A NameNode lists a dead DataNode's replicas for ten minutes, and a site listed its input only once an hour.

A model that checked its record of clients' requests then showed a related bug on running processes. A delivery was hashed, and one site lost its blocks. `adopt` still counted that site as a holder.

## The cause

A site believed the NameNode's list of replicas. And the listing of a delivery did not look at replicas at all, since hashing would read the files; but a file whose digest is remembered is not read.

## The fix

The coordinator's `DataNodeWatch` reads one byte from each DataNode that a listing has named, every 2 s. A replica counts only while its DataNode serves.
When one ceases to, the site lists its input and counts its output's replicas at once. The listing of a delivery fails if no DataNode serves one of its blocks.

The first attempt only ordered the listing. But the manifest lay on the dead DataNodes too, so the check failed, and the site stayed a holder while it waited for a manifest that it could not store.
After a lost disk, one failed check now counts as the loss of the copy.

A bare connection would be a cheaper probe, but a DataNode that has come back with an empty disk would pass it. No probe's answer deletes anything.

## The tests

`LostDisksIT` kills a site's two DataNodes in turn, and waits for it to report first its output and then its input. `DataNodeWatchTest`, and `OpenHdfsFileTest.aDeliveryWithALostBlockIsRefused`.

## What it costs

A site of 250 DataNodes opens 125 short connections a second. A listing that is the first to name a hung DataNode waits 10 s for it.
With two replicas, a site is now `restoring` from seconds after a DataNode's death until that returns, or HDFS has made new replicas, which by default it begins after ten minutes.

A loss still goes unseen for a few seconds, for as long as the listings take, and for some 20 s more if the manifest is out of reach too. Open and erasure-coded files count by the NameNode's word alone, and so does one failed disk of a DataNode that serves from others.
