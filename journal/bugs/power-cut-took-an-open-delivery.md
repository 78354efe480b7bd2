# A power cut took an adopted file that its writer still had open on HDFS

## How it showed

A model that checked its record of requests against the promises had a writer flush a file at every site and leave it open. `adopt` bound it. It then shut the sites' file systems down without a flush, and no disk had the bytes.
Afterwards the job failed with `CannotObtainBlockLengthException`, and all sites stayed `ready` and counted as holders.

## The cause

A site did not wait if its DataNodes had `dfs.datanode.synconclose`, but that syncs a block only when it is closed.

The second fault had two halves. A listing that could not open the file fell back on the NameNode's length, which was the bound one, and the unchanged stamp spared the file a read.
And HDFS throws that exception when a file is opened, where only `FileNotFoundException` was expected, so a map reported a failure of its own and no damage.

## The fix

| Option | Verdict |
|---|---|
| Keep the 45 s for an open file | Not built. It rests on timing, and after a cut the file is unreadable until its lease has expired. From what is known of the DataNode, a writer that goes on also rewrites the checksum of the last 512 bytes, and recovery drops them if the two disagree |
| Take it if its writer has synced | A reader cannot tell `hsync` from `hflush` |
| Recover the lease | It cuts off a live writer, and needs leave to write |
| Refuse to list such a folder | `hash` and `prepare` must run beside uploads |
| **Hash it, but do not sign** | Chosen |

The listing from which the engine hashes names the open files, but for hidden and empty ones. It has that from the NameNode already, and nothing is kept that a restart could lose.
With such a file the site's reply has a digest and no statement. `hash` and `prepare` take that. `adopt` and `derive` need a statement, and name the file.
A bound file that is open at exactly its bound length is a gap in the copy, for `refill` and for the site's own checks.

An open file whose last block no DataNode serves is listed as empty, and reading it is damage, as for a closed file with a lost block.

## What remains

Files that were closed just before the DataNodes got the setting, open files that are longer than they were bound, and refills that overlooked an open file [were dealt with later](../deliveries-that-hdfs-has-synced.md).
From reading only: a lease recovery that is forced by hand closes a file without a sync.
The refill of a derived dataset is refused while a file of its base is appended to. A file that is opened for an append counts as no copy until it is closed.

## The test

`HdfsAnswersIT`, `SiteFilesTest.aDeliveryWithAnOpenFileIsNotSignedFor`, `HashingPlanTest` and `OpenHdfsFileTest`.

## What it costs

An open file can no longer be adopted or inherited, even if its writer has synced it. A dead writer's file holds up `adopt --with-temporary-files` until HDFS closes it, by default after 20 minutes. Closed files cost no call and no wait.
