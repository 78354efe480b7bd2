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

## Not tried

Splitting only the heavy sets by a sample, in place of keying by payment, is still not built ([two-rounds-for-skew.md](two-rounds-for-skew.md)).
