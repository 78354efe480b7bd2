# Reading ahead, and compressing only while the disks set the pace

Date: 2027-01-05
Status: Stands.
Problem: On a disk capped at 60 MiB/s, maps read at 50 MiB/s, because a core either read or sorted. Compression paid there, and cost CPU everywhere else.
Options: More tasks than cores; warming the page cache; a buffer in the heap. No compression, LZ4, zstd, or a choice by each machine.
Result: A buffer that is handed from task to task, and LZ4, both only while input arrives at under 200 MB/s. Maps read at 60 MiB/s. With slices and stripes, the night takes 286 s instead of 466 s.

All figures on capped disks are from [the target-shaped setting](../docs/internals/target-shaped.md), on virtual machines whose speeds differ by a factor of three and whose traffic
goes through tunnels that use their cores.

## Where the disk idled

Inside a split the kernel's own read-ahead kept the disk busy. It idled for half a second in every 2.6 s: while a map sorted and wrote, and while Spark
ended one task and started the next. With 128 MiB splits a batch is one map, so reading ahead inside a batch would have gained nothing. The executor has to know its next batch.

| Option | Why not, or the result |
|---|---|
| Two Spark tasks for each core | Not built. It halves the memory of every reduce, which doubles the slices |
| Read the next split and throw it away, to warm the page cache | Not built. It needs no buffer, but those bytes pass through the DataNode twice, and it does nothing for an object store |
| Short-circuit reads, and the DataNode's own read-ahead | Not tried. Both need Hadoop's native library, and neither reaches past a block. A DataNode took 4% of the core |
| A thread and a bounded buffer, handed to the next task | 60.1 MiB/s on each of four workers, against 48 to 53 on four others at the same time |

The driver names the batch that a core will probably get next. With one copy of each block that guess is right until the last wave. With more copies it is often wrong,
which was not measured; a wrong guess wastes one buffer. The buffer lies below the check against the manifest, so it is not part of the trusted base: a chunk that fails
the check is read again from the store. It lives wherever the task runs, so a child JVM has its own. No Hadoop or streaming job was timed on a capped disk.

## What else was in the way

- **A cold site lost its locality.** The engine waited 5 s for the NameNode to say where the splits lie, and then ran the whole job without knowing. On a head that had just
  started, maps then read at 45 MiB/s and took twice the CPU. It now waits for 30 s. We first kept the 5 s, and withdrew the stage when the answer came (`b62def8`).
  That was worse: with 24,394 small maps, the withdrawn stage's empty Spark tasks kept four cores from any work for minutes, and a standby started.
- **`adopt` had no locality at all.** A step of hashing now prefers the host of its first range. With the caps off, 52 to 55 GB took 95 s instead of 186 s. Under the cap it takes 227 to 243 s instead of 269 s; the disks need 207 s.
- **Samples.** Every executor samples the input for the stripes, and again for the slices, and its disk idles meanwhile. On HDFS a window costs two calls to the NameNode and three to DataNodes.
  512 windows took 20 s on a cold machine. Small reads are now positioned ones, and each sample has about 128 windows. The two together still take 10 to 12 s on a warm machine.
  Taking them once for a site, or many windows at once, would save most of that.
- **A takeover's scan starved the site's own reduces.** A reduce's small reads queued behind the scan on half of the disks, and the other half idled. With a site cut off at the end of its maps, the job
  was not done after 530 s, and we cancelled it. A smaller read-ahead in the kernel helped little. A standby now [runs its own stripes first](../docs/internals/protocol.md#when-a-standby-starts). Two jobs at one site can still meet this way.

- **A busy disk passed for a dead machine.** With blocks of under 10 KB, one fetch named so many that their holder was silent for 8 s, presumably reading their indexes. Spark then made all its outputs again.
  A reduce now asks a machine for at most 256 blocks at once. The next run, on three sites, had no failed fetch.

## What is still slow

- **Small blocks.** We expected the cap on operations to be the risk. It was not: the disks did 600 to 2,700 reads a second, of 12,500. But the reduces took 268 s instead of 100 s. For 2.7 GB of shuffle, a worker read 9 to 12 GB
  with the kernel's read-ahead at 8 MiB, and mostly 7 GB at 128 KiB. Without any it read 3 to 4 GB, and was slower still, for lack of CPU. Larger blocks are the cure, by merging them or by longer runs of maps.
- **Garbage in the last round** costs 568 to 628 s, against 505 to 514 s for a dark site. The honest partner runs the disputed reduce again about 13 times during its takeover's scan, and a worker's disk
  then idles for up to 30 s at a time. We did not find out why so small a reduce takes so long. A site could stop repeating a task once it has twice got the same result and its rival is being replaced.

## Compression

| On 9 MB of the settlement job's shuffle, in pieces of 64 KiB | Size | Core-seconds a GB, to compress and to expand |
|---|---|---|
| LZ4 | 0.73 | 1.4 and 0.3 |
| zstd, level 1 | 0.63 | 2.3 and 0.9 |

LZ4 against none was not timed on the capped disks. It spares a worker 0.5 GB of reading, which is 8 s at the disk's speed; [a model of a slow disk](layout-and-slow-disks.md) gained a sixth.
zstd would save a worker another 3 s of reading in a job of 280 s, for twice the CPU, so it was not built in. Each piece says how it is packed, so each task can choose. The
measurement that starts the read-ahead chooses LZ4 too. It sees the store and not the scratch disk: a site with a slow object store and fast scratch disks should set `none`.

With 2 GiB in the page cache, on HDFS and on an overloaded host, `auto` compressed nothing: the shuffle had the same 610,882,336 bytes as with `none`, against 438,402,181 with `lz4`.
The sixth job after each of two starts took 12.7 and 13.9 core-seconds with `none`, 13.9 and 12.6 with `auto`, and 15.7 and 14.5 with `lz4`.
