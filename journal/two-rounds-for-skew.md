# Two rounds, so that no netting set is one task's work

## The problem

The natural key of the settlement job is the netting set. At quarter-end one set holds 30% of the lines: 6 TB for one reducer at the
target. In the prototype, keyed by set, quarter-end took 4.3 s against 2.5 s for an ordinary night on only 8 cores, and more cores would
not have helped it. A storm is a second kind of skew: one line, sent again until it is a fifth of the input.

## Options

Measured with the kernel alone on 2 GB nights of about 44,000 sets, with 64 partitions. "Largest" is the largest partition of round one
over the mean: with a core for each partition, the round takes that many times longer than it need.

| Round one is partitioned by | Night | Largest | Round one's output |
|---|---|---|---|
| set | ordinary | 2.70 | 1.4 MB |
| set | quarter-end | 19.92 | 1.4 MB |
| payment, no combiner | storm | 12.88 | 23.8 MB |
| **payment, with a combiner** | ordinary | 1.01 | 26.4 MB |
| | quarter-end | 1.01 | 22.7 MB |
| | storm | 1.01 | 23.8 MB |

The rejected rows are `Settlement` with one line changed: a partitioner that hashes only the key's last 16 bytes, or no `combinedBy`.
A fourth way, to spread only the sets that a sample finds heavy, was built later, and tied: see
[heavy-sets-or-payments.md](heavy-sets-or-payments.md).

## What was chosen

Round one is keyed by payment, and needs to know nothing about the night. All that matters about any number of reports of one payment
fits one word (`Reports`), and merging two such words is idempotent, so a map hands on one record for a line however often it was
repeated. Each reducer adds its payments into a table of sets, and emits a partial total for each. Round two, in one partition, adds
those up, and its output is the sorted result.

A record is 42 bytes: the UUID in 16, the set in 16, the reports in 8, and two lengths. That is 27% of an ordinary night's input,
a little below the third that the target assumes, so the traffic budget that follows from it is a little smaller too. A gross sum is two longs in
base 10^18, which is exact for any count of payments that a long can hold.

Core-seconds per GB of input for all tasks of the job: median and range of five warm runs in one JVM, on a machine with more runnable
threads than cores. The differences between the nights are within the noise.

| Night | Median | Range |
|---|---|---|
| ordinary | 3.44 | 2.86 to 3.81 |
| quarter-end | 3.61 | 3.25 to 3.77 |
| storm | 3.44 | 3.08 to 3.59 |
| dirty | 2.84 | 2.72 to 3.12 |

## What it costs, and a wrong guess

Round one's output grows with sets times partitions, about 30 bytes each, and one task reads all of it.

| Partitions | Round one's output | Round two, first merge | Round two, present merge |
|---|---|---|---|
| 8 | 7.2 MB | 0.09 s | not measured |
| 64 | 26.4 MB | 0.23 s | 0.15 s |
| 4,000 | 121 MB | 3.0 s | 1.0 s |

We had expected round two to be negligible. It was not, because its keys are equal across all segments, which was the first merge's worst case;
see [sort-and-segments.md](sort-and-segments.md). At the target, every partition sees nearly every set: some 5 GB for the last task,
and by the last row's rate 40 to 50 s on one core. That is an estimate, and about 5% of the 15 minutes. If it matters, a middle round
keyed by set would take it away for one more `reduce` in the plan. That round was added later, and large nights now get it by default.
