# Why did the sealed night wait?

Date: 2027-01-10
Status: Stands. Sixteen SHA-256s at once lost; commit `8f54074c7` has them.
Problem: At full size [the sealed night took 186 s](the-night-after-the-takeovers-tail.md#frames-did-not-halve-the-night), and the plain one 169. It idled 17 to 30 s before the first read, and `adopt` took 32 s.
Options: List many folders in one call; list less often; share what was read, in the store or over the engine's socket; a new layout.
Result: The first two, and the socket. The scan has no work that is done twice, and stays bound by its cores.

## How we looked

One site on HDFS with f = 0 and two workers had 6,020 sealed files of 22 KB from ten banks, so that the head's work was at full size. All of it ran on four cores of a host with a load of about 100, on JDK 25.
The NameNode's own counters gave the calls. Each column is one run on a restarted lab, with a coordinator that had listed the night and an engine that had not.

| | Before | Batches, and fewer listings | And the engine is handed the seals |
|---|---|---|---|
| One listing: calls to the NameNode | 12,200 | 400 | 330 |
| Its core-seconds there, and in the coordinator | 1.2, 2.1 | 0.6, 1.3 | 0.4, 1.4 |
| From the call to prepare to the first map, seconds | 6.8, and again 7.7 | 6.3 | **0.9** |
| Small files that the engine read first, each from a DataNode | 12,040 | 12,040 | 0 |
| The engine's core-seconds in that `prepare` | 21 | 19 | 8 |
| A `prepare` with nothing to map, seconds | 10.5, 8.8 | 4.8 | 5.6 |
| `adopt`, seconds | 7.4, 10.3 | 4.6 | 6.2 |
| Its calls to the NameNode | 48,000, 85,000 | 950 | 1,100 |

Each run left one more dataset of the night, which a site checks again after a binding. So the later `adopt`s did more: the order was the first figure before, the two changes, and the second figure before.

## What it was

- **A file is whole if its folder lists every part**, and each file has a folder. That was two calls for each file, four times in `prepare` and four times around `adopt`.
  HDFS can list many folders in one call, from Hadoop 3.3 on. Such an answer can only show that a file is whole; whatever seems to be missing is asked for alone, as on any other store.
- **An engine's first listing read two small files for each seal.** More threads gained little here, since it is processor time. The coordinator had just read the same files, and now sends them with the command.
  They count only while the store lists them with the same time and length. A copy in the store was the other way: it would have put a write through two DataNodes before the first map, and needed rules of its own for age and removal.
- **Two listings served nothing.** One vouched for digests that the seals have anyway, and ended in a synced write. The other only asked whether the site has any of the files.
- The client checked 6,020 signatures one after the other, and now does so on all its cores. That was not timed by itself.

**Wrong guess, probably: that `adopt` waited for the saving of prepared maps.** No step of it asks an executor. It has two small synced writes, the manifest and the decision, and a plain `adopt` took 3.2 s when three sites had been idle for 19 to 23 s.
But it listed three times in a row before the binding, it waits for the last site, and one head had lost 3.4 of its cores. The machines begin to save after 20 quiet seconds, so the writes that we saw would follow from a slow `adopt`.
This lab has no capped disks, so that is an argument and no trace.

## The scan

Both executors under `perf`, for three jobs on 673 MiB in splits of 8,900 KiB, after three others:

| Core-seconds a GB | One by one | Sixteen chunks at once |
|---|---|---|
| zstd | 0.94 | 0.98 |
| SHA-256, with the output's | 0.82 | 0.59 |
| Copies | 0.13 | 0.18 |
| All of the executors, less the compilers | 4.9 | 5.1 |

zstd takes 0.8 in a loop by itself, and SHA-256 0.65, so each byte is decoded once and hashed once. The same files took about 0.7 less when plain, and their DataNodes 0.3 more.
[Vectors](cheaper-input-sums.md#sha-256) need a megabyte in one array, and so a further copy. They saved 0.18 of 4.9, which the totals did not show, and would have added to the code that no vote checks. They were taken out again.

## What stands in the way

- **Decoding and a SHA-256 cost 1.6 core-seconds a GB**, where a plain file's tag costs 0.1. A receiver could make tags only with the store's key, which it must not have. So frames pay only where a core has less disk than the 100 MiB/s of lines that it then maps.
- A listing still has three entries with their blocks for each file, and takes a core over a second. Only a layout without a folder for each file would end that.
- `prepare` looks for holes before it does anything else, which takes a client 2.5 core-seconds, and `adopt` checks the same signatures again.
- A coordinator forgets what it has read after half an hour, and then reads all seals again, 48 at a time.
