# Every core-second

Date: 2027-01-10
Status: Stands.
Problem: A night on one host costs all sites 9.4 core-seconds a GB, for a goal of 7. Tuning the kernel alone had twice gained nothing there.
Options: Loops whose sizes are constants; loops without calls; the compiler's options; sorting packed; leaving pairs unpacked.
Result: The tasks cost 14% less in the real process, with the same digests and the same pieces. **The goal is missed**: what is left is spread over some thirty loops.

## Where they go

`perf` sampled eight cores, with all their processes and Linux, during the fault-free nights of `testing/bench/run sweep --size 4G --cores 2`, at `e940d695` on JDK 25.
That is the standard setting at a quarter of its size. The host was a busy EPYC (Zen 5). The benchmark itself counted 8.1 to 10.5 in these runs.
Figures are core-seconds a GB at all four sites.

| What | AVX-512 | Held to AVX2 | Grows with the input |
|---|---|---|---|
| Reading: in Linux; the copy to the heap | 0.35; 0.07 | 0.33; 0.06 | yes |
| The input's check: NH; its HMACs | 0.14; 0.04 | 0.18; 0.04 | yes |
| Line ends | 0.12 | 0.13 | yes |
| Parsing | 1.04 | 1.32 | yes |
| Dealing to stripes and partitions | 0.52 | 0.52 | yes |
| Packing, of segments and of what is set aside | 0.52 | 0.49 | yes |
| Sorting, in maps and reduces | 0.58 | 0.56 | yes |
| SHA-256 of the segments | 0.34 | 0.35 | yes |
| Unpacking, and dealing to a reduce's ranges | 0.27 | 0.26 | yes |
| Matching and totals | 0.13 | 0.13 | yes |
| Checksums | 0.05 | 0.05 | yes |
| Copies into and out of the exchange | 0.11 | 0.11 | yes |
| Its sockets and their threads | 0.24 | 0.25 | yes |
| Page faults, and clearing fresh memory | under 0.01 | under 0.01 | |
| The rest of the tasks: later rounds, samples, opening files, interrupts | 0.73 | 0.72 | partly |
| Executors' compilers; their collectors | 1.06; 0.02 | 1.00; 0.02 | no |
| Executors' calls to their driver, and other threads | 0.47 | 0.52 | no |
| Drivers | 0.83 | 0.89 | no |
| Coordinators | 1.47 | 1.60 | no |
| All | 9.1 | 9.6 | |

- **Nothing hides outside the kernel.** The tasks take 4.9, which is the kernel's harness on the same busy host (1.05 at a site) with reading and its check. The 0.67 that we had quoted is that of a quiet core.
- **Page faults, the collector and copies**, our suspects, are 0.2 together.
- The last four rows are 17 core-seconds a night, and so weigh a quarter as much in the standard setting.

## What the compiled loops showed

Profiles by line had misled us before, so we laid `perf`'s samples over the disassembled code. Two threads share a core, and the loops that we read ran at two to three instructions a cycle.
So time follows the number of instructions. Three things added to that number:

- **A call in a loop, however rare, sends the loop's variables to the stack.** A field's look-up had 45 instructions with the call for a new value in it, and 16 without.
  Such loops now return at the rare case, and their caller deals with it and calls again.
- **A size that is no constant keeps every check of an index.** `PairLoops` therefore loads one class anew for each size of pair, with the size as its class data.
  [We had refused that](packed-records.md#the-roofline-and-what-stands-in-the-way) as a copy of five classes for each form. It is one class of loops, for each of at most 30 sizes.
- **Writing words to a place that changes with each pair** checked each word twice: 75 instructions a pair. Dealing now lists the pairs of each stripe, and then writes each stripe's in a row, in about 50.

## Each change

`KernelCosts` on an ordinary night of 768 MiB, with maps of 32 MiB and six partitions a stripe, on JDK 25 held to AVX2. Each variant had a JVM on each of four or eight cores, **and shared that core with the variant that it is compared with**.
Both then meet the same neighbours. On cores of their own, equal code had differed by 8%; now means differ by about 2%. Figures are core-seconds a GB at one site. All digests were the same.

| Change | Before | After | Kept |
|---|---|---|---|
| Loops for each size alone, still with calls in them (AVX-512, maps of 128 MiB) | 1.06 | 1.01 | yes |
| With that: no calls in look-ups, in filling buckets or in assembling a parsed line; dealing by lists; ordering a payment's two reports in a loop of its own | 1.15 | 1.04 | yes |
| Stripes from two whole words and not three parts, which the compiler vectorised only by halves: percent of the samples | 2.0 | about 3.5 | no |
| Without that, and with eight codes unpacked at a time | 1.04 | 1.02 | yes |
| A pair's words copied by an inner loop, which leaves eight instructions of checks | 0.99 | 1.01 | only beyond five words |
| Both halves of a window matched in one loop, by two ranges; one test for any dropped line; fewer steps for a report's flags | 1.01 | 0.99 | yes |
| A loop of its own for an amount's width (`948c35a77`): percent of the samples | 4.3 | 4.6 to 5.8 | no. We had blamed its long chain of dependencies |
| No fetching of a block before it is filled; fetching 32 KiB ahead: percent of the samples | 5.3 | 4.7; 5.7 | no. It was built for another processor, on which we could not measure |
| No fetching of a bucket before it is sorted: percent of the samples | 3.6 | 4.9 | no |
| Both sums of NH in one loop, timed alone and in turn in one JVM: AVX2; AVX-512; JDK 17 | 0.040; 0.035; 0.074 | 0.031; 0.026; 0.043 | yes. It came after the figures below |
| No inlining of these loops, by JVM options | 1.04; 1.03 | 1.03; 1.02 | no: within the noise |
| `InlineSmallCode=1000`, on cores of their own | 1.05, 1.11 | 1.06, 1.14 | not here. It takes 28% off the optimising compiler's time, and about as much in the real process |

| All that was kept | Before | After |
|---|---|---|
| Ordinary: scan; a map's sort, digest and packing; reduces | 0.65; 0.25; 0.23 | 0.57; 0.21; 0.20 |
| Their sum; a takeover's maps | 1.14; 0.125 | 0.98; 0.102 |
| Quarter-end; storm; dirty (two cores each) | 1.18; 1.02; 1.82 | 1.04; 0.93; 1.65 |
| Ordinary on JDK 17 (two cores) | 1.41 | 1.31 |
| Segments of 15 records, as at full size (three cores, before the last step): scan; sort, digest and packing | 0.94; 0.66 | 0.85; 0.66 |

In the real process, held to AVX2 and sampled as above, the tasks' threads went from 5.21 to 4.48, and to 4.64 in a later sitting.
What had not changed shows how alike the sittings were: the reading in Linux took 0.33, 0.34 and 0.35, and the input's NH 0.18, 0.18 and 0.20.

In the standard setting, with the changes down to the eight codes and with other work on takeovers, six traced nights without a fault cost 7.8 to 8.5. The 9.4 was taken in another sitting, so that is no comparison in turn.
With all of them, three nights cost 7.6 to 8.4, [in turn with the release's 9.9 to 10.4](seconds-that-nobody-works.md#against-the-release).

## What stands in the way

Of the tasks' 4.5, **1.2 is near the hardware's limit**: reading at 12 GB/s, SHA-256 at 1.6 GB/s, NH, checksums and the exchange's copies.
Parsing is about 1.05, in eight loops of which the largest is 0.23. No other loop is over 0.3. The goal needs a quarter off everything, where this found a seventh off the tasks.

These were not built, by arithmetic on the same profiles:

- **Sorting packed pairs.** Waiting for the buckets' memory is 0.2, and 24 bytes in place of 40 would save 0.08 of that, and two moves of a word. It adds a look-up of about 0.05 for each field.
- **Leaving pairs unpacked where memory is ample.** Packing and unpacking are now about 0.45. Copies and sockets would grow by 0.3.
- **One dictionary for a job.** A piece meets some 130 new values in 6,200 look-ups, about a quarter of their 0.2. Picking a piece's own values out of a lasting dictionary costs as much.
- **A parser fused for one format.** It needs vectors in the job's own code, and such a job runs in JVMs of its own, not in the executors.
