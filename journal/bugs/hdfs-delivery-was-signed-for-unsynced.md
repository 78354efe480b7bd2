# A site signed for a delivery that HDFS had only in memory

## How it showed

[The design](../hdfs-and-power-cuts.md) admitted it, and a model that read the journal listed it as a suspected loss. No power was cut to show it.

## The cause

A default DataNode does not sync a block when it is closed, and the site signed as soon as it had hashed the file.

## The fix

| Option | Verdict |
|---|---|
| Append nothing to the file, and sync | It reaches only the last block, needs leave to write, and changes a delivery |
| Copy the delivery | Twice the space, and one more pass over the night |
| Refuse unless the DataNodes sync | No default HDFS could adopt anything, nor one whose pages are closed |
| Go by the file's age | A delivery may keep the sender's time |
| **Wait until Linux has written the blocks** | Chosen |

The site asks a few DataNodes for `dfs.datanode.synconclose` while it hashes. Unless they show it, it signs 45 s after it has hashed the files (`Writeback`). Files that were hashed or prepared earlier are not waited for again.
The lab's DataNodes now sync, as the guide advises.

Two faults of that exception were found by reading, by the model that built it. The age of a hashing was the site's time less the NameNode's date, so a NameNode whose clock was behind ended the wait early after a restart.
Both are now the NameNode's. And a file counted as new after an upgrade or a change of owner or mode, since its stamp changes, so a refill waited 45 s for each dataset. Only its inode, time and last block count now.

## What remains

The wait rested on Linux's default of 30 s for a dirty page, and on disks that keep up. No client of HDFS can see either, so [a refusal has replaced it](../deliveries-that-hdfs-has-synced.md), and its tests are gone with it.

## What it costs

45 s for each `adopt`, `dataset hash` or `refill` of new files on a default HDFS. With the setting, one trial file and a few pages in ten minutes.
