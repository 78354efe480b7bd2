# Making the kernel faster

## The problem

The kernel was about 3 of the 4.3 core-seconds that a site spent on a GB of settlement, and a standby that takes over spends them a
second time. Word count cost ten times as much, and settlement's last task grew with the number of partitions.

## How it was measured

Figures are core-seconds of thread CPU time per GB of input, for the kernel alone: files in the page cache, segments in the heap, no check of the
input, JDK 17, the parallel collector. The machine had about twice as many runnable threads as cores. Medians of the same code differed by up to a
fifth, more than most changes. Taking turns task by task in one JVM did not help.

What did: run the variants at the same time, in JVMs of their own, repeat the job in each, and add up **each task's best time**. That
usually repeats within 3%. It is the figure used unless one is called a median, and it is lower than what a busy site sees. Every settlement was compared with the
generator's answer; word count and sort were compared with the old code's digests.

## Result

Median of three JVMs each. Nights are 1.9 GB in 64 partitions; the sort is of 0.7 GB of payments; the text is 0.27 GB in two maps, drawn by Zipf's law from a million words.

| Job | Before | After | Before, median passes | After, median passes |
|---|---|---|---|---|
| settlement, ordinary | 2.85 | 2.25 | 3.41 | 2.72 |
| settlement, quarter-end | 2.60 | 2.21 | 3.13 | 2.77 |
| settlement, storm | 2.45 | 2.05 | 2.55 | 2.26 |
| settlement, dirty | 2.69 | 2.22 | 3.04 | 2.56 |
| settlement, 0.7 GB with 4 MiB a task, so all spills | 3.88 | 3.59 | 4.37 | 4.05 |
| sort | 4.64 | 3.77 | 4.88 | 4.01 |
| word count | 43.6 | 17.2 | 46.6 | 19.1 |
| word count with 8 MiB a task, one cold pass | | | 63.5 | 29.7 |

No format and no golden digest changed. Settlement's intermediate keys and partitions did, so all sites need the same version of that job, as of any.

## Settlement, step by step

The profile was flat: no method had more than 7% of the samples. Each row is one comparison, on 0.7 GB.

| Change | Phase | Without | With | Kept |
|---|---|---|---|---|
| Each partition's records in blocks of its own | sort, checksum, hash | 0.61, 0.66 | 0.49, 0.49 | yes |
| Line ends found with vector instructions | read, parse, emit | 1.10, 1.11 | 1.02, 1.07 | yes |
| A partitioner that reuses the key's scrambled first word | read, parse, emit | 1.01, 1.03 | 0.98, 0.99 | yes |
| A UUID's digits interleaved, not joined; a date read in pairs | read, parse, emit | 0.98, 0.99 | 0.90, 0.90 | yes |
| Ties in the merge broken by the JDK's `mismatch`, alone | round one | 0.87 | 1.10 | |
| Each run prefetched 1 KiB at a time, alone | round one | 0.87 | 0.80 | |
| Both | round one | 0.87 | 0.77 | yes |
| Payments added to the totals 64 at a time | round one | 0.79 | 0.77 | yes |
| Short keys compared by words | round one | 0.76 | 0.75 | yes |
| Transparent huge pages | all | 2.23 | 2.22 | no |

**Blocks.** Records used to lie in the order of emission, so reading them in sorted order missed the cache once for each. Now one partition
is read in stretches of 16 KiB and sorted while it is in the cache, and the index is only as large as the largest partition. With 5 MiB maps, whose records fitted the cache
anyway, the gain was nil (0.47 and 0.47). At 4,000 partitions it was 0.91 against 0.77.

**Line ends.** Java 17 cannot search bytes with vectors. But its compiler vectorises a loop that marks each LF in a copy, and `Arrays.mismatch` against zeros then finds the marks.

**Round one hardly moved**, though its rows look like gains. Run beside the old code it took 0.75 against 0.78, and on the large nights the difference
lies between nothing and 0.12. The 0.87 above is slower than the old code, and we did not find out why. The last two kept rows are within the noise.
We had guessed that the merge waited for memory; the profile after prefetching shows the cost spread over the tree, the ties and the comparison of keys.

**A wrong guess.** A `Records.prefix` without a branch was meant to help short words. Round one measured 0.77 with it, where code before it had measured 0.72 to 0.75, and it was taken out.

## Word count: counting equal pairs

The combiner must run once for each key, on the whole multiset ([canonical-digest.md](canonical-digest.md)). So the kernel cannot combine early, but it can
*count*: `RepeatedPairs` keeps a pair that comes again as one record and a number, and the combiner is later shown every copy, in order. Which pairs are counted depends on
memory and on the order of emission, and changes no byte. A property test checks that against combining by hand, with a combiner that is neither associative nor commutative.

| Design (each beside the one above it) | Before | After |
|---|---|---|
| A hash table, looked up at each `emit` (median) | 46.8 | 24.6 |
| Lookups in batches of 128, so that their cache misses overlap (median) | 23.1 | 19.6 |
| The mapper finds a word's end eight bytes at a time | 19.1 | 16.5 |
| Hashing and comparing the encoded record as a whole; not kept | 16.5 | 16.1 |

- We expected about 7 from the first row. Two cache misses for each lookup were most of its profile.
- The table takes up to half of the task's memory and is never spilled, so spills needed no new format. When it is full, new pairs go the usual way. If the common words change
  late in a map with little memory, the gain is lost for that part.
- Counting would only cost a job whose pairs all differ. So one pair in 32 is hashed on trial, and counting runs only while a quarter of the pairs repeat. The trial is in
  every figure above. Pairs over 512 bytes, and rounds without a combiner, are never counted.
- What is left: two hashes (the partitioner's and the table's), the lookup, and a call of the combiner's loop for each copy. Calling the partitioner only for new
  pairs would save one hash. But then where a partitioner throws would depend on memory, and failures are voted on too.

## Sort

The blocks gave most of the gain (2.34 to 1.61 for sorting and hashing). A range search without branches took emitting from 0.98 to 0.81, and reading a two-byte length without a loop took the
sort to 1.46. The reduce is unchanged.

## Settlement's last task

`-D subtotal-partitions=64` adds a round, keyed by set, before the last. With 0.7 GB in 4,000 partitions (medians of three):

| | The last task reads | The last task | The added round, all 64 tasks | Round one's sort and hash |
|---|---|---|---|---|
| two rounds | 52.6 MB | 0.59 s | | 0.09 s |
| with subtotals | 1.2 MB | 0.02 s | 0.60 s | 0.19 s |

The last task then reads one record for each set, whatever the night's size. At the target that should turn an estimated 40 to 50 s on one core into about a second on each of 64; that was not run.
It was not the default at first ([now it is](heavy-sets-or-payments.md#the-last-task), and the parameter is gone). With 1.9 GB in 128 partitions the last task takes some 0.2 s, a round also costs a stage and its votes (not measured), and a plan is made without knowing the number of partitions.

## A cold JVM

One pass over 0.7 GB with five threads, CPU of the whole process, three runs. Warm, it would be about 2.5.

| JVM | Core-seconds per GB |
|---|---|
| the old kernel | 11.3 to 14.4 |
| the new kernel | 13.0 to 13.7 |
| with transparent huge pages | 11.5 to 13.7 |
| with lower thresholds for the optimising compiler | 11.0 to 14.3 |
| with `-XX:-TieredCompilation` | 7.7 to 10.1 |

So a cold machine loses some 8 core-seconds, and none of the changes here reduced that. Two threads lose much less in their tasks than five, which suggests that they fight over the first
compiler's profile counters. The flag belongs to the engine, and what it costs Spark's own start was not measured here.

## A second attempt

The aim was to widen the gap to the peers, by avoiding work in the runtime's share. **It gained 12% in the kernel alone and nothing that a site could show.**
With one thread on a busy Xeon, 3.2 GB in splits of 128 MiB and 128 partitions went from 2.60 to 2.29 core-seconds a GB. On four sites of a quiet EPYC, taking turns at 12 GiB, an ordinary night went
from 7.81 s to 7.31, a quarter-end from 7.52 to 7.66 and a storm from 7.70 to 7.96, with ranges of up to 0.8 s ([spreading.txt](../testing/bench/results/spreading.txt), `start` and `quorate`).
The likeliest reason is that the one large gain below is the Xeon's; the kernel alone was not measured on the EPYC.

| Change | Phase | Without | With | Kept |
|---|---|---|---|---|
| Each partition's next 2 KiB loaded before records are stored in it, 128 partitions | read, parse, emit | 1.23, 1.25 | 1.03, 1.00 | yes |
| The same with 16 partitions, and for the sort job with 32 | | 0.97; 0.82 | 0.99; 0.89 | |
| Two radix passes over few buckets; a record compared with its source, not with its fresh copy | sort, hash | 0.52 | 0.49 | yes |
| Slices in place of the tree of losers (`d8cd1e3`, removed in `137f2c3`), about 130 runs | round one | 0.76 | 0.78; 0.69 with the two passes | no |
| The same, 12,000 runs | round one | 1.04 | 1.69 | |
| The same, the sort job | its reduce | 1.56 | 1.85 | |
| Short records copied and compared by words | all | 2.17 | 2.19 | no |
| An amount parsed without a branch | read, parse, emit | 1.03 | 1.03 | no |
| Tied records prefetched, the sort job | sort, hash | 2.10 | 2.07 | no |

**Small splits had hidden the largest cost.** With 8 MiB splits storing a record was 2% of the profile, and with 128 MiB it was 8%: stores to 128 blocks miss the cache one after another.

**Slices were the design that should have avoided the merge.** A sample of every run cuts the order into slices of a few thousand records, and each is sorted anew
in the cache, at a cost that in theory does not grow with the number of runs. But finding, gathering and showing a record cost as much as the seven matches that they replaced. With
thousands of runs a slice no longer fits the cache, where the batches of 64 that we had read memory in order.

**Word count** had cost 72 core-seconds a GB at a site against 17 in the kernel alone. A warm site's profile showed no hidden overhead: nine tenths was the kernel and the job, and with 512 MiB it cost 24.
The 72 was 192 MiB in splits of 8 MiB on two cores. Short splits repeat fewer words (the kernel alone costs 18.2 at 16 MiB and 14.9 at 64), and a first run costs 40, much of it presumably the compiler's.
The largest part was the table of repeated pairs, with two cache misses for each word. Pairs of up to 16 and 8 bytes now lie in the table itself (`ShortPairs`): 21.2 became 14.9 with splits
of 64 MiB, and 21.0 became 18.2 with 16 MiB.

**Sort's** profile at a site had SHA-256 at 29%, because a part was hashed three times: by the kernel, by the store as it was written, and when it was read back. The last
finds whatever the second does, so a task's part is now spared the second, which had been 9% of the profile. A part from a peer still gets it, so that a liar's bytes never get a name.

## A third attempt

This time the kernel alone ran tasks of a real site's size, after a rehearsal: maps of 128 MB into 128 partitions, and reduces of 146 segments. A busy Xeon, each task's best time, variants side by side.
Two JVMs with the same code differed by up to 0.09 in the reduce, so both are given. All variants gave the same digests.

Leaving steps out showed where a map's 1.00 goes before its sort: reading and finding lines 0.32, parsing 0.47, and `emit` 0.21.

| Change | Phase | Without | With | Kept |
|---|---|---|---|---|
| A run's number inside its code, so that a match moves one word; keys of up to 32 bytes compared by words | round one | 0.78, 0.79 | 0.65, 0.69 | yes |
| Digits of five bytes, to make room for that number | the sort job's reduce | 1.69, 1.72 | 1.83, 1.84 | no |
| Hexadecimal and base 36 checked from the values that are computed anyway | read, parse, emit | 0.97 | 0.96 | yes |
| An amount's first two words always read, with no loop | read, parse, emit | 0.96 | 0.92, 0.93 | yes |
| [Slices](many-blocks.md) from 65 segments on, not 257: 146 segments | round one | 0.66, 0.69 | 0.60, 0.62 | yes |
| The same, 82 segments | round one | 0.65, 0.66 | 0.59, 0.59 | |
| The same, word count, 131 segments | its reduce | 6.53, 6.57 | 4.67, 5.08 | |
| The same, the sort job, 146 segments | its reduce | 1.69, 1.75 | 1.79, 1.82 | |
| Commas counted 64 bytes at a time, with no branch | read, parse, emit | 0.92, 0.93 | 0.91, 0.93 | no |
| Short records stored by words | read, parse, emit | 1.00 | 0.99 | no |
| `Bytes` without its own bounds checks, only to see their price | read, parse, emit | 0.91, 0.93 | 0.89 | no |
| Larger limits for inlining; only the optimising compiler; no AVX-512 | all | 2.15 | 2.18; 2.25; 2.31 | no |

In all the kernel went from 2.13 and 2.18 to 1.94 and 1.95. **This time a site shows it.** With the first, third and fourth rows (`4c96ec5` against `7669bca`), in the standard setting on a quiet EPYC and taking turns,
the fourth job of a lab cost the whole machine 122 (118 to 128) core-seconds of user time in place of 129 (128 to 140). Through the command line it took 10.6 s (10.1 to 10.8) in place of 11.1 (10.9 to 11.7).
With the slices too, against `b5db5bb`, one site's executors on the busy Xeon spent 14.7 to 15.7 core-seconds on a quarter-end of 4 GiB in place of 17.0 to 17.7, in the fifth to eighth jobs. In the fourth the old code was ahead, by 14.2 to 15.7.

**What it costs.** The run's number takes its bits from the count of digits, so a merge of 129 to 256 runs sees only a record's first 84 bytes by codes, and compares the rest as any merge would. Slices have since made so wide a merge rare.
They cost the sort job 5% of its reduce, since they copy each record once more and its records are long.

**Sort is no cheaper.** Of its executors' time SHA-256 is 24%, in three passes that each guard something, and new pages for the shuffle and the output were up to 17% ([why](the-second-job.md)). No other entry of the profile was over 4%.
A CRC would be cheaper for reading a part back, but it is a weaker check, and was not tried.
