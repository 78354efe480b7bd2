# HDFS and power cuts

The outside check cut the power at all four sites, on separate machines, 3.7 minutes after their first start. No NameNode came
back: each had an image of 0 bytes beside an intact checksum, edit log and blocks. All acknowledged output was out of reach.

Hadoop syncs its edit log, and the store asks for every block to be synced, so we had taken the whole of HDFS to be durable. But
Hadoop never syncs an image, neither the one that formatting writes nor the one that a start saves once the last is an hour old.

The lab's NameNode now formats into a draft folder, syncs it and renames it. Syncing after each start would have left a moment in
which a new, unsynced image is the only one that Hadoop will load, so the NameNode is also kept from saving any further image. The
price is that each start replays all edits, which suits a stand-in and not a store that lives for years.

The regression test is the outside check's run on separate machines with power cuts: one host cannot drop unsynced writes.
A provider's own HDFS needs the same care, and Quorate cannot give it: no call of an HDFS client syncs the NameNode's image, or a file that someone else has closed.
The review of commit 4742309 found that only this file said so. [The operating guide](../docs/operating/operating.md#hdfs-and-power-cuts) now says what to set.
`site check` verifies what a client can see: `dfs.datanode.synconclose`, on the web pages of the DataNodes that take a trial file (`HdfsAnswersIT`).
It cannot verify the NameNode. Whether an image survives depends on a mount option or a power supply, which HDFS reports nowhere. Only a superuser can have an image saved, and that one is not synced either.
That advice has not been tried with real power cuts. A torn image [has since been found to be recoverable](bugs/a-power-cut-tore-the-namenodes-image.md).

## A failed write that looked like a bad request

A later run on separate machines, at `697ec26`, broke the verdict `COMPLETES` with one call. With one site destroyed, another's HDFS refused new blocks for 14 s. A
`dataset from-job` met that, and then waited out its 180 s, although the site had long been taking uploads again.

The first guess was that the client never repeats an upload. It does, unless the site says that the request is at fault. HDFS throws one and the same exception from the
write and from the close; Java cannot add an exception to itself as suppressed, and throws an `IllegalArgumentException` instead; and from the store, that means a bad path.
`Draft` now throws an exception of its own when the close fails (`d256f4d`), and `DraftTest` fails without that. No lab had shown it, since a full disk there throws a new exception each time.

The run on separate machines was not repeated. Why HDFS refused is not known: its disks were 11% full, and the site was restoring many small outputs at once, for each of which
HDFS may have reserved a whole block.
