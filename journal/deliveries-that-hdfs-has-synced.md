# Deliveries that HDFS has synced

## The problem

A default DataNode leaves a closed block in memory. A site [waited 45 s](bugs/hdfs-delivery-was-signed-for-unsynced.md), and then signed that it held the files. That is a guess at Linux's writeback, and time proves nothing.
It also asked only the DataNodes of one trial file, and believed the setting for files that were older than it.

## The options

All were judged by reading Hadoop's `BlockReceiver`, which alone syncs a block, and only while it receives one. No power was cut.

| Option | Verdict |
|---|---|
| Append nothing, with `hsync` | It reopens only the last block, needs leave to write, and changes the file's time and stamp |
| Raise the replication, so that a synced copy is made | That copy is synced only under the same setting |
| Copy the delivery with a sync | Twice the space, and a second pass over a night whose disks set the pace |
| Believe the setting 45 s after a DataNode's start | A timer again, and every restart would delay a night |
| **Refuse unless every DataNode shows `dfs.datanode.synconclose`** | Chosen |

The site asks every DataNode that its listings name and that still serves, beside the hashing. An answer of yes counts while it is renewed in the background, every ten minutes, so an `adopt` after a `prepare` waits for no page.
A secured cluster hides the pages, so there the operator's word counts, in the site's file. We did not take it from an `hdfs-site.xml` on the class path, which may have been edited without a restart.

**Turning the setting on** syncs nothing that is there. So a site that has once heard no writes a mark into its store, and refuses until the operator has run `sync` and deleted the mark.
Remembering which files it had seen would have needed a list for each folder, and would have missed those in other folders. The former release ignores the mark.

**Open files.** A longer open file passed for one that is appended to, though it may have been delivered again. The file's ID would not tell the two apart, since a writer can truncate and append.
And an append moves the last block back among those being written, and rewrites its last checksum. So no open file counts now. Jobs still run on it.
A refill that fell back on reading files by name overlooked open ones, and so did one that was told only of the first hundred. The site now refuses such a read for a refill itself.

`Writeback`, `EarlierHashing` and the hash memory's ages are deleted.

## What it costs

A default HDFS adopts nothing until it has the setting. One DataNode without it stops its site's signing, which a federation tolerates at f sites. The first question to each DataNode was not timed at full size.
A site's own check still counts the files of a dataset that an earlier release adopted on a default HDFS, or an upgrade would lose them all.

## What cannot be told apart

A file is closed, and its DataNode is restarted a second later. The site first asks afterwards, and the page shows the setting. In one history the DataNode had it before the restart too, and in the other it did not.
The NameNode, the blocks and the page are the same in both, and HDFS records nowhere how a block was written. A restart may cost only time, so the first file must come to be signed for. The second then is too.
