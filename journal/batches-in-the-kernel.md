# Batches in the kernel

Date: 2027-01-08
Status: Stands. The kernel is at about 1.6 times its floor.
Problem: Parsing every line and [setting half aside](what-a-scan-sets-aside.md) raised a scan from 1.0 to 1.2 core-seconds a GB, of which parsing was only 0.35.
Options: A second kernel on arrays of words; batches at the job's edges, over the one encoding; a hash match in the reduce.
Result: Batches at the edges, with the same records and digests. On JDK 25 a site's work with a takeover is 0.56 to 0.59 of the release's.

## How it was measured

Core-seconds of one thread for a GB, on an EPYC at a load of 35 to 100. Settlement ran on 1 GiB in the heap, without the input's check, disks or Spark: maps of 128 MiB, six stripes of 22 partitions,
three of them mapped and one taken over. Each figure is the sum of every task's best time in five or more passes. Variants in JVMs side by side differed by a tenth for equal code, so they took turns
in one JVM, in class loaders of their own. **Equal code still differs by up to 0.05.** Each step kept all digests.

| Release, then now | Scan | Own reduces | A takeover |
|---|---|---|---|
| JDK 25, ordinary | 1.18, 0.84 | 0.37, 0.22 | 0.72, 0.21 |
| JDK 25, quarter-end, taking over the large set | 0.94, 0.69 | 0.23, 0.16 | 0.82, 0.32 |
| JDK 25, storm | 0.96, 0.72 | 0.24, 0.17 | 0.59, 0.15 |
| JDK 17, ordinary | 0.98, 1.07 | 0.31, 0.23 | 0.64, 0.17 |
| JDK 17, quarter-end | 0.91, 1.00 | 0.32, 0.22 | 0.83, 0.33 |
| JDK 17, storm | 0.98, 1.02 | 0.29, 0.18 | 0.58, 0.16 |

The first row met a busier host; other runs of the new scan gave 0.63 to 0.75. Without vector instructions, batches only pay for the setting aside.

## Each change by itself

| Change | Phase | JDK 25 | JDK 17 | Kept |
|---|---|---|---|---|
| A batch mapper, which on JDK 25 brings vector instructions, and a block of pairs for each stripe | read to collect | 0.97 to 0.48 | 0.94 to 0.78 | yes |
| Stripes found bound after bound for a whole batch | the same | 0.48 to 0.53 | 0.78 to 0.77 | yes, on the profile's word alone |
| Words copied by loops of constant length | the same | 0.53 to 0.43 | 0.77 to 0.73 | yes |
| Sorted records prefetched from 512 on, not 16,384 | sort, hash | 0.25 to 0.23 | 0.24 to 0.22 | yes |
| A batch reducer | reduce | 0.28 to 0.20 | 0.24 to 0.25 | yes |
| A segment's stretch copied into a slice at once; 146 segments, two runs | reduce | 0.20 to 0.18; 0.23 to 0.20 | | yes |
| Longer stretches prefetched; slices of 192 KiB | reduce | 0.18 to 0.18 | | no |
| Slices in place of the merge for 8 segments too | reduce | 0.23 to 0.18 | | no: only small jobs have so few, and slices [cost long records more](kernel-speed.md) |

## What was not built

- **A second kernel on words**, as the prototype had. It would need its own spills, slices and damage checks, and a side path for settlement's tallies. Here a width is declared where pairs pass
  in batches, and all widths share the buffers.
- **A hash match.** It shows keys in an order that follows memory and arrival. Settlement drains its table of totals when that is full, so its digest would follow too. A reduce of over 64 segments
  sorts slices that fit the cache, and needs no merge either. Batches end after 256 pairs or at another width, never at a slice.

## The roofline

What the job needs whatever the kernel does, on JDK 25: copying the input 0.05, line ends 0.03, parsing 0.16, SHA-256 of half of the pairs at 1.3 GB/s 0.11, and by estimate 0.1 each for moving pairs
through memory and for two sorts, and 0.03 for the totals. That is 0.58, against about 0.9. The rest is spread thinly over dealing, gathering and comparing.

A pair is still copied six times in the kernel: to its stripe's block, its partition, a piece, the reduce's pages, a slice and a batch. Only the second and the fourth leave the cache. We had guessed that
fewer copies would be quicker, but the block is one more, and it replaces a mispredicted branch. With maps of 7 MiB the trial for repeated pairs looks at nearly every pair, and reading to collecting costs 0.15 more.

## Stripes and samples

In thousandths of the pairs' bytes, the stripes are now 152 to 177 on an ordinary night. A storm had a stripe to itself, which left 30 beside 213; its copies no longer count, which gives 152 to 179.
A quarter-end has 308 for its large set, and 108 to 153 for the others. That set cannot be cut, since partial totals may not cross sites.

A job that sorts cuts stripes and ranges by one sample. **The sample for slices stays apart.** It reads up to 512 MiB, only maps of partitions that outgrow memory take it, and it may fail harmlessly.
Joined with the other, every process would read all that before its first task, and again after each lost vote.
