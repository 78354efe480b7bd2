# Why are all workers idle before and after a scan?

Date: 2027-01-10
Status: Stands. The figures for 100 workers are in [the-exchange-on-many-machines](the-exchange-on-many-machines.md).
Problem: In a night of 263 s all workers idled for 46 s: 18 before the first read, and 28 from the last read to the first reduce. None of it was traced.
Options: Take each wait out where it arises; or fill the page cache while the heads work, and leave the waits.
Result: The first. There was no one cause, but some twenty of a few tenths of a second to a few seconds.

## How we looked

One site on HDFS with f = 0 and two workers had 6,115 files of 133 KB, in 91,447 maps and 4,002 partitions, so that the heads' work was at full size and the workers' was small.
Java's flight recorder dumped the threads of the coordinator, the engine and the executors four times a second. The host had a load of 16 to 70 on 32 cores, so these are single, noisy runs, and the recorder slows them further.

| Seconds | Before | After |
|---|---|---|
| The call to `prepare`, to the first map | 8.5, of which about 1 made the client's archive of classes | 4.0 |
| The last map, to `prepare`'s return | 2.0 | 1.5 |
| `adopt` | 4.6 | 2.7 |
| The call to `submit`, to the first reduce | 3.3 | 3.3, at three times the load |

That lab has no slow cores and no hundred DataNodes, so the causes below that grow with those were found by reading, and in the samples of four sites of 8 and of 16 workers.
**No change was timed by itself**, but for the two with figures of their own.

## What we found

| Cause | Cost | Change |
|---|---|---|
| Listing the files and storing the manifest were each a Spark job, on whichever executor was free. That one had never listed, and at full size has one core | 0.4 to 0.9 s each here, and four in a night | The driver does both. An `adopt` of known files needs no executor |
| Noting that nothing had changed listed the folder again, and an intact manifest was written before it was found to be there | A listing and a write in each `adopt` | Both look first |
| `adopt` did not know yet whether DataNodes sync, and listed twice more in case they do not | 0.5 s | `prepare` asks them |
| The coordinator listed for the sample, and a second later to see whether there is room | A listing | The first counts for both |
| A first listing asked each DataNode for a byte, one after another | 100 round trips to cold disks | Side by side |
| The first maps waited for the driver's next tick | Up to 0.5 s | They start once 64 for each core are located |
| Spark's first stage loads its classes in the driver and in each executor | 0.7 s here | An idle engine runs an empty one |
| **A preparation did not read ahead at all**, since no digest guards such a buffer | The disk stood still whenever the core was busy for long | A CRC-32C guards each chunk in the buffer, and it carries the stamp of the file that it came from |
| The buffer held 0.7 s of the disk | A compiler's seconds were lost for good | It takes half of what a small map leaves of its memory, for up to 20 maps |
| Indexes were written in waves of 64 | Each wave waited for its slowest disk | 128 at a time, without waves |
| Each chunk's sums were two objects in Java's serialisation | 25 million objects through the driver | One array for a map |
| At its end a preparation hashed 90,000 keys, built and judged as many outputs, and then summed them six times, all in cold code under the planner's lock | 1.0 to 1.5 s | Each file's are gathered as it ends. Sums are kept for each holder, so a machine that joins or leaves no longer costs a pass over all outputs either. The manifest is stored meanwhile |
| Opening a job looked each map up once for each stripe, only to learn whether to locate it | 0.35 s | Maps that may be kept are located when they turn out not to be |
| The client of a bundle had no archive of classes, as a release's has | 1.21 s for 0.89, medians of four in turn, three times a night | It has one |
| The warm-up never hashed while it mapped, packed pairs, made tiny segments or read HDFS | A first preparation of 1.2 GiB took 6.5 core-seconds more than a second one | It does all four. That was 3.7 in one run |

## On 100 workers

With all of that, one site of 100 workers with 4 GB each began to read after 9 s, and its `adopt` took 2.6 s. That is one run.
The workers had their first maps at 6 s, and then stood at 3% of their cores for three seconds, while a few DataNodes sent 3 to 9 MB/s.
We take that to be the manifest of 450 KB and the jar, which every executor fetched from the same two one-core machines. A striped job's first reduces need the manifest too.

| Option | Verdict |
|---|---|
| Ten replicas, as Hadoop gives a job's files | A small HDFS would call them under-replicated for ever, and the write passes ten machines |
| Spark's broadcast | Below 4 MiB it is one piece, which all fetch from the driver at once |
| **The driver reads blobs of up to 4 MiB when a job begins, and executors ask it** | Each is checked by its digest, and read from the store otherwise. Its gain has not been timed |

A larger manifest still comes from its two or three DataNodes. Locating the splits took 2.5 s there, beside the first maps, and `prepare` returned 1.2 s after its last map.

## What failed, and wrong guesses

- **We expected the slices' sample to hold up every machine.** A map asks for it only if a segment is large, and at this size none is.
- **We expected syncs of indexes in `adopt`.** On HDFS there are none.
- **JDK 25's cache of linked classes** gained nothing over the plain archive: 0.86 to 1.05 s beside 0.81 to 0.96, and it takes 10 s to make.
- **Filling the page cache during the sample** was not built. Which of a block's two hosts maps it is settled only with the plan, so half of such reads could be wasted, and all would pass through the DataNode twice.
- The warm-up cannot compile the job's own code, and the JVM compiles the calls into it again. That is most of what remains of the 3.7 s.
- **Batching the reused maps' events** was not built. With four sites a coordinator's core thread took 3 s for 271,000 of them, spread over votes, tallies and parsing, and the reduces do not wait for it.
  Another 1.3 s were 180 collections, because a lab's JVMs start with 32 MiB. A bundle's coordinator now starts with as much as a release's.

## Small files

100,000 small files still make `adopt` several times as slow, where the aim is 1.5. On four cores and a local store, 36,000 files of 23 KB took 3.0 s to hash, or 285 µs of a core each, and 0.3 s for each of three listings.
Half of that is in Linux: each file has its own sync and its own direct read, which [its stamp needs](bugs/write-through-a-memory-map.md), and each opening changes threads twice.
The listings alone would use up the aim.

| Tried | Result |
|---|---|
| Resolving a path's links twice for an opening, not five times, and one look fewer at its stamp | 15.8 and 15.5 core-seconds for 18.2 and 15.6. Dropped, since it changed the fence for no clear gain |
| Finding the folders to sync once for each folder, not for each file | An `adopt` of known files took 0.96 and 0.65 s for 1.16 and 0.88. Kept |
| A direct read past the file's end, which would take the lock without the disk | Not built. As we recall, older kernels return before they take it |
| No memory of small files' digests, and one `syncfs` | Not built. By arithmetic it gives 2.2 times, and every `adopt` and check would open them all again |

## What remains

Three clients' starts take about 0.6 s each, and their round trips as much again. A night lists its folder five times while workers wait, at 0.25 to 0.5 s each.
The sample that cuts the stripes takes a cold core 1 to 2 s. The driver needs about 1 s to answer 271,000 tasks from kept outputs before the first reduce starts.
