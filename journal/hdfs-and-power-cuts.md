# HDFS and power cuts

The outside check cut the power at all four sites, on separate machines, 3.7 minutes after their first start. No NameNode came
back: each had an image of 0 bytes beside an intact checksum, edit log and blocks. All acknowledged output was out of reach.

Hadoop syncs its edit log, and the store asks for every block to be synced, so we had taken the whole of HDFS to be durable. But
Hadoop never syncs an image, neither the one that formatting writes nor the one that a start saves once the last is an hour old.

The lab's NameNode now formats into a draft folder, syncs it and renames it. Syncing after each start would have left a moment in
which a new, unsynced image is the only one that Hadoop will load, so the NameNode is also kept from saving any further image. The
price is that each start replays all edits, which suits a stand-in and not a store that lives for years.

The regression test is the outside check's run on separate machines with power cuts: one host cannot drop unsynced writes.
A provider's own HDFS needs the same care, or name folders on several machines.
