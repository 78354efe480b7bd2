# The limit of one host

Date: 2027-01-10
Status: Stands. It continues [every-core-second](every-core-second.md) and [seconds-that-nobody-works](seconds-that-nobody-works.md).
Problem: With a site dark at its last statement, a night of 16 GiB took 6.33 s, for goals of about 5.0 (0.6 of the release) and 5.2 (an expert's Spark).
Options: Sizes that fit the caches; a cheaper parser; no packing; less compiling; cheaper sockets.
Result: The kernel costs 5% less, **which does not show in a whole night**. All three goals are missed: the kernel alone and the proof's waits take 4.7 s.

## The kernel on a full machine

All earlier tuning ran on one thread of a Zen 5, but the nights are timed on 32 threads of a Zen 3. We guessed that its smaller caches and its memory set the pace.
So `KernelCosts` now runs on every core, with the maps and reduces of the standard setting. Figures are core-seconds a GB at one site.

| Threads; what differs | All | Scan | A map's sort, digest and packing | Reduces | A takeover's maps |
|---|---|---|---|---|---|
| 32 | 1.47 | 0.90 | 0.28 | 0.28 | 0.13 |
| 16 | 1.44 | 0.88 | 0.29 | 0.28 | 0.13 |
| 2 | 1.01 | 0.58 | 0.22 | 0.19 | 0.11 |
| 32; maps of 16 MiB, an eighth as large | 1.41 | 0.88 | 0.25 | 0.28 | 0.13 |
| 32; reduces an eighth as large | 1.48 | 0.89 | 0.27 | 0.32 | 0.13 |

**The guess was wrong.** Sixteen threads are as slow as 32, and tasks an eighth as large gain 4% at most. Two threads that share a core would explain that, but the guest cannot see its neighbours.
So sorting 24 bytes in place of 40, which saves memory traffic and adds look-ups, was again not built.

These took turns with the usual sizes in one JVM of 32 threads, three passes each (`b7ffc771a`, `68cd72482`). Differences under 0.02 are noise.

| Tried | Before | After |
|---|---|---|
| Reads of 64 KiB; pieces of 32 KiB; dealing in blocks of 4 KiB | 1.49 | 1.48; 1.49; 1.48 |
| Batches of 64 lines; of 128 | 1.49 | 1.57; 1.50 |
| Batches of 512 lines, in two sittings | 1.37, 1.31 | 1.41, 1.31 |
| Blocks of 32 pairs; of 512; no fetching before filling; none before sorting | 1.47 | 1.47; 1.48; 1.47; 1.46 |
| **A map's partitions sorted in four ranges that fit the cache** (`f67ba6c22`) | 1.37, 1.31 | 1.40, 1.35. The sort gains 0.01, and filling more buckets costs 0.04 |
| A reduce in 128, 512 or 1,024 ranges, not 256 | 1.37, 1.31 | 1.38, 1.32; 1.36, 1.34; 1.39, 1.34 |
| No inlining of the loops; `InlineSmallCode=1000`, each in a JVM of its own | 1.40, 1.40 | 1.41, 1.37; 1.43, 1.40 |

## Each change

The scan's core-seconds a GB on the Zen 5, held to AVX2, with all variants sharing each of four cores. All digests were the same.

| Change | Before | After |
|---|---|---|
| A line is assembled in two lean loops, which leave rare lines to a third. Rejected lines are counted, not searched for. The lines' bounds are checked as vectors | 0.670 | 0.647 |
| Digits are joined by subtracting an excess, which needs no masks | 0.647 | 0.640 |
| A run's width is measured in a loop of its own, and its window gets one store less. [A first attempt](every-core-second.md#each-change) had lost | 0.640 | 0.628 |
| Not kept: no packing at all. The whole kernel went from 1.16 to 1.04, but the night's records would no longer fit the exchange's memory | 0.652 | 0.604 |

Together, on the full Zen 3 and in turn, the kernel went from 1.48, 1.46 and 1.41 to 1.40, 1.40 and 1.38. By counting instructions we had expected nearly three times that gain.
The expert's Spark uses the same parser, so it cannot close the gap to that.

## What stands in the way

| Part of a night with a dark site | Seconds | How we know |
|---|---|---|
| The kernel at four sites, on 32 cores that never idle | 2.99 | 1.39 core-seconds a GB, in memory and without Spark |
| Checking the input, and its copy to the heap | 0.15 | [A profile](every-core-second.md#where-they-go) on the faster processor |
| The takeover's kernel, on one site's 8 cores | 0.50 | The same harness |
| Round trips, and noticing the dark site | 1.04 | [A trace](seconds-that-nobody-works.md#one-host) |
| **The limit of this design** | **4.7** | |
| Coordinators, drivers, compilers, sockets, the last round, and cores that idle at a phase's end | 1.9 | What is left of 6.58 |

The goal of 5.0 s leaves 0.3 s for that last row. In two traced nights the scan took about 3.3 s, where its kernel and the check need 2.5, and the reduces 1.15 s for 0.64. We found no large piece in the difference:

- A coordinator uses a sixth of a core throughout, with no hot method. A message between an executor and its driver costs about 3 ms.
- The exchange's sockets cost 1.85 core-seconds for each GB that they carry, in wake-ups and six copies, of which the largest is a seventh.
- In an executor's fourth and fifth job, the longest compilation took 0.1 s.

A standby's cores idle for 0.6 s before its takeover. It could sort a stripe on suspicion, but a third site may do that only once a digest is missing.
Maps that began before the binding would gain 0.17 s, and would run requests that may never be bound. Neither was built, nor was any change to the last rounds.

## Against the release

Three alternating turns on JDK 25, with every answer right ([all runs](../testing/bench/results/one-host.txt)).

| Seconds, and core-seconds a GB | `e1d4f033` | `18c79ecc` | Ratio of medians | That of `e683c638`, in another sitting |
|---|---|---|---|---|
| A site dark at its last statement | 8.58, 8.78, 8.26 | 6.58, 6.49, 6.82 | **0.77** | 0.76 |
| Garbage in the last round | 14.4, 12.6, 10.8 | 6.19, 5.97, 6.07 | 0.48 | |
| No fault | 7.61, 6.96, 6.46 | 5.63, 5.33, 5.64 | 0.81 | 0.77 |
| Its CPU time | 11.4, 10.3, 9.23 | 8.57, 7.78, 8.48 | 0.82 | 0.78 |
| From files | 10.6, 10.1, 9.74 | 8.40, 8.26, 8.34 | 0.83 | 0.83 |
| The expert's Spark | 5.95, 5.31, 5.27 | 5.20, 5.29, 5.49 | | |

We had expected 0.15 s and 0.3 core-seconds less. The ratios are slightly worse instead, by less than the release's own runs differ. The two builds did not take turns, so a small loss elsewhere is not ruled out.
A later job in the same labs took 5.21 s and 7.76 core-seconds a GB, for the release's 7.00 and 9.65.

`9a31f351`, which has the same kernel, ran once in two other settings, while its cores often waited for their host:

| Seconds | No fault | A site dark | Garbage | The expert's Spark |
|---|---|---|---|---|
| A quarter-end | 6.40 | 7.58 | 7.66 | 9.19 |
| An ordinary night on JDK 17 | 7.90 | 9.09 | | 7.31 |

## Why the banks' plain night was slow

Its job took 14.1 s, where its size suggests 6.5. That scenario's lab kept every job's maps, so the exchanges were full when the night began, and eight of them had to make room on one disk.
Now no bank's night starts while anything is kept. On one machine the job took 11.7 s before and 8.1 after, and on a quieter one 6.56. We did not trace the wait itself.
Users meet it too, if a large job follows another whose maps are kept and fill the memory.

| Over the plain night | `237f19e4`, with the flaw | `18c79ecc` |
|---|---|---|
| One reduce; prepared | 1.66; 1.19 | 1.02; 0.98 |
| 100,000 files; prepared | 2.05; 1.76 | **2.62; 3.0** |

So the flaw had hidden how far small files miss their goal of 1.5, and had made the aimed night look worse than it is.

## Earlier figures

The bad nights, once each, in seconds or over the row that is named:

| | `237f19e4` | `e1d4f033` |
|---|---|---|
| A site dark at its first statement | 6.35 | 12.6 |
| Over that: it withholds its votes; trickles; has half its speed | 1.10; 1.03; 1.10 | 1.45; 1.20; 1.09 |
| Prepared, with a site dark; over that, a coordinator's restart | 4.77; 1.75 | 4.31; 1.74 |
| Jobs of 1 MiB an hour; their slowest 1% over the typical wait | 115,000; 1.41 | 67,700; 1.63 |
| The night beside them, over the night alone | 0.99 | 1.02 |

On 1 MiB, `a5ec2a74` took 2.3 to 2.8 s for a Java job, 5.2 for a streaming one, 6.3 to 6.7 for Hadoop's word count, and 5.9 to 6.2 for a query, whose goal is 3 ([the runs](../testing/bench/results/commands.txt)).
