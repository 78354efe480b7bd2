# Reducing a large partition in slices

Date: 2027-01-05
Status: Stands, but for the size of blocks and of the heap ([large-blocks](large-blocks.md)). The figures for the target's disks are arithmetic.
Problem: A reduce wrote nearly all that it fetched to its disk and read it again, once its partition was larger than its memory.
Options: Merge every map's output as a stream; cut each segment at its own quantiles; cut at bounds from a sample of the input.
Result: The sample, and a task's own quantiles where there is none. Workers write 1.00 to 1.06 times the intermediate data, in place of 1.9.

## The design

Each slice of a partition is a partition of Spark's shuffle. One reduce fetches them in turn, and its reducer sees one sorted stream.
[engine.md](../docs/internals/engine.md#slices) has the rules. Three choices keep the cuts out of the trusted base, and spare the tasks any agreement:

- **A slice ends with the first record of a later one.** The reduce therefore knows a lower bound of all that each segment still holds, from bytes that
  the segment's digest covers. No format of a piece changed.
- **Each task picks a power of two**, from its own segment times the number of tasks. Fewer cuts are always among more cuts, so tasks with other memory or other sizes can be read together.
- **The sample is taken only once a map finds a segment large**, and nothing that goes wrong in it fails that map.

| Option | Verdict |
|---|---|
| Fetch from each run as the merge needs it | Exact for any input, and needs no sample. But Spark's public calls fetch a partition only from all runs at once. Not built |
| Own quantiles alone | The median of 1,300 records is off by 1.4%, and the worst of 90,000 maps by 6%. So 300 MB of 5 GB would be carried through every slice, and sorted input would be carried whole. Kept for later rounds and for files that cannot be split |
| The bounds of the first map, passed on by the driver | The first wave has none, and sorted input gets useless ones. Not built |
| **A sample of the mapper's output** | One more pass of the ordinary collector, over 4 to 512 MiB |
| Leave empty blocks out of the file | Spark would keep a bitmap of 16 KB for each of 42,000 runs, in every executor. An empty block of 24 bytes also keeps the check of completeness as it was |

## Bytes written

One site of two machines on one host, with 33 MB for each task, and partitions of 150 to 186 MB. The bytes are those that Linux counts for the executors
and their children, less the parts, over the intermediate data. One run each; both sides gave the same digests.

| Job | Before | With slices |
|---|---|---|
| Settlement: ordinary, quarter-end, storm, dirty | 1.90, 1.94, 1.92, 1.93 | 1.02, 1.01, 1.01, 1.01 |
| Sort: random, sorted, and with one line a fifth of the input | 1.91, 1.88, 1.89 | 1.00, 1.00, 1.00 |
| Word count | 1.92 | 1.00 |
| Streaming, in child JVMs: random, sorted, one key | 1.95, 1.95, 1.93 | 1.04, 1.05, 1.06 |

The kernel alone reduced one partition of the target's shape: 5 GB in 90,000 segments, from memory, twice each, on a busy host.

| Memory | Slices | Spilled | Core-seconds |
|---|---|---|---|
| 1,360 MiB | none | 4.45 GB | 26, 29 |
| 1,360 MiB | 8 | 0 | 29, 29 |
| 900 MiB | 16 | 0 | 41, 37 |

So slices save the disk's time and no CPU. An empty block costs its run about 3 µs: 440,000 of them took a job from 7.8 core-seconds to 9.2 (medians of six).
By that, the standard setting pays about 0.6% for 8 slices that it does not use, and the target about 0.3 core-seconds a GB for 32.

## Blocks at the target

These are worked out, not measured. A map writes 55.6 KB for each of 4,000 partitions. Batches hold three maps, and fewer at the stage's end, which makes 42,000 runs.
A core's share of the disk is 62.5 MB/s and 12,500 reads a second.

| Heap for 16 cores | Partitions | Slices | Mean block | Reads a second | With LZ4 | Bytes read, in whole pages |
|---|---|---|---|---|---|---|
| 48 GB | 4,000, in one stripe or six | 8 | 14.9 KB | 4,200 | 5,800 | 1.03 to 1.28 times |
| 32 GB | The same | 16 | 7.4 KB | 8,400 | 11,700 | 1.03 to 1.55 times |
| 48 GB | 4,000 in each of six stripes | 2 | 9.9 KB | 6,300 | 8,800 | 1.21 to 1.41 times |

The lower factor holds if the page that two slices share is still cached ten seconds later, and the higher if it never is. Spark also reads 16 bytes of an index file for
each block. A machine's index files take 170 MB, and each of their pages serves 128 blocks or more, so we count on the cache for them. Without it the reads would double.
**The target's machines therefore need a heap of 48 GB.** With 32 GB the disks are near their limit.

Four things had made every run a single map, which is 90,000 runs and 18,000 reads a second:

| Was | Is |
|---|---|
| A batch was slow after 3 s, and a large map takes 14 | Batches of maps of 32 MiB or more get twice the mean time, but no more than 24 MiB/s would take |
| A run held an eighth of a core's heap | A quarter |
| A run that ended early cut batches to a quarter | To no fewer than did fit, if those were at most four |
| A core used at most 2 GiB of the heap | 4 GiB |

**A wrong guess:** we first shrank every batch only to three quarters of what had fitted. With small maps, two sites' votes then drifted further apart than `MapOrderTest` allows.

**Another:** we took the carried records to be few, and always copied them. A sort then wrote 1.31 times its data in one run of two. The likely cause, which a test reproduces: one map that cuts more finely than the others makes
most of a slice wait, and the copy did not fit. Such records now stay in place. Four more runs gave 1.10 and three times 1.00.
A task's memory had also followed the JVM's changing figure for its heap, and is now fixed.

A map also spilled at 256 MiB, which is all that one buffer can address. It now fills several, and the stripes of one scan share their memory.

## Left

- The sample has at most 4,096 windows, and [none for a Hadoop or streaming mapper](bugs/the-sample-failed-a-map.md). Input that is sorted needs a few for each slice, so with thousands of partitions it still spills.
- So does input that cannot be sampled, such as compressed files, if it is sorted or has tens of thousands of maps.
- At 4,000 partitions there are at most 32 slices. Of a partition beyond about 28 GB, the part of each slice that does not fit is spilled.
- A Hadoop job with its own key class or comparator, and a streaming job that sorts by fields, sort again in the reduce, and spill there. With one partition of 536 MB and
  102 MiB for a task, a Hadoop job wrote 1.10 times its intermediate data with `Text` keys, and 2.13 times with a comparator of its own (one run each).
- A map whose output is larger than its memory spills as before.
- At the target two sites may vote on a map two maps' time apart, about 28 s. A standby waits 39 s at least. No run has tried that.
