# After a power cut at all sites, no NameNode started

## How it showed

The outside check cut the power at four sites on separate machines, and each NameNode was left with an image of 0 bytes. [Only the lab's own HDFS was mended then](../hdfs-and-power-cuts.md).
A model that searched the journal for unmended losses pointed out that a provider's HDFS would still lose every result.

It was reproduced with Hadoop 3.5.0's own `NameNode` class and its default checkpoints, by killing it and truncating its newest image: once the image of the formatting, and once a later one. It refused to start both times.

## The cause

Hadoop syncs its edit log but never an image, and tries only the newest image.

## What cannot be done

No client can prevent the tear. The NameNode writes images at times of its own, and no call of its protocol syncs one: `saveNamespace` only writes another unsynced image.
Delaying an acknowledgement does not help either, since each later image puts all older files at risk again. A second copy outside HDFS would have to hold all output for good, on the coordinator's disk.

## The fix

We had taken the data to be lost, and that was wrong. By default Hadoop keeps the image before the newest, and all edits since.
`quorate site recover-namenode FOLDER` checks the images against their checksums, and sets aside those that are newer than the newest intact one. The NameNode then replays its synced edits.

The image of the formatting has none before it, and that was the one torn in the real cut. But it holds only an empty namespace, so the command writes it anew, as an image without sections.
Formatting a scratch folder would give one too, but also wipes any edit folders that the provider's configuration names.

In both reproductions the NameNode then started, and every file read back, including one written after the torn image. With one edit log deleted as well, it refused to start, rather than start without those files.

## The tests

`LostDisksIT`, in which a real NameNode starts from a rewritten first image and still has a dataset, and `NameNodeRecoveryTest`.

## What it costs, and what is left

The command must run on the NameNode's machine, by hand after a cut or before every start. It reads one image. Until then the site is down, and has lost nothing.
It was tried on truncated files, not with a real power cut, and not with JournalNodes.

Files that others deliver to HDFS are synced only if the DataNodes have `dfs.datanode.synconclose`. A client can sync only a block that it is writing, so Quorate would have to rewrite the deliveries, which it never changes.
A cut at all sites within seconds of a delivery can so damage an adopted dataset. Jobs then stall until it is delivered again; none reads the damaged bytes.
