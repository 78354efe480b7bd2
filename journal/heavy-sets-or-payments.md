# Spreading the hot set: by payment, or only the heavy sets

## The problem

Keying round one by payment spreads any night evenly, but then every partition sees nearly every netting set. Each reduce keeps a
table of tens of thousands of sets and hands on a partial total for each: 6 GB in all at the target. Keeping light sets whole, and
spreading only the heavy ones, avoids both. It needs to know which sets are heavy, so it needs a sample that every site finds alike.
[two-rounds-for-skew.md](two-rounds-for-skew.md) chose payments without building the other way. Now both have been built.

## The other way

It is in commit `57f8212` (`-D spread=heavy-sets`), and was removed in `ea7f375`. It uses the sample that the sort job takes: up to
131,072 keys from windows at fixed places in the dataset. Sets are hashed into 65,536 buckets, and the buckets are laid end to end over
the partitions, each as wide as its share of the sample. A light set falls in one partition and a heavy one spans many. Equal keys
count once, or a storm would be given a fifth of the partitions and leave them empty. Keys and records are the same in both ways.

## Measurements

Submit to certified result in seconds: 12 GiB, four sites of 8 cores and two machines, a quiet host, taking turns; median, best and worst of three
([spreading.txt](../testing/bench/results/spreading.txt)).

| Night | By payment, with subtotals | Heavy sets by a sample |
|---|---|---|
| ordinary | 7.31 (7.04 to 7.79) | 7.26 (6.98 to 7.62) |
| quarter-end | 7.66 (7.30 to 7.74) | 7.54 (7.08 to 7.86) |
| storm | 7.96 (7.59 to 8.39) | 8.09 (7.25 to 8.27) |

That is a tie. The kernel alone shows why: one thread, 3.2 GB of an ordinary night, on a busy Xeon; core-seconds per GB.

| | By payment | Heavy sets |
|---|---|---|
| 128 partitions: sample, parse and emit | 1.00 | 1.14 |
| round one | 0.72 | 0.60 |
| the later rounds | 0.09 | 0.01 |
| all, with sorting and hashing | 2.29 | 2.25 |
| the largest partition over the mean | 1.01 | 1.10 |
| 4,000 partitions: all, in one cold pass | 4.43 | 2.98 |
| the largest partition over the mean | 1.07 | **1.87** |

What the reduces save, the sample and a lookup for each record spend. We had expected heavy sets to win by some 8%.

With many small partitions heavy sets do save a third of the CPU, because a partial total there stands for very few payments. The target is not
like that: its partitions hold 50 million payments each, and partial totals are 0.03% of its intermediate data. But the last row does carry over, since
it comes from the sample's size, 33 keys for each partition, and not from the night's. With a core for each partition, the round takes as long as its largest.

## The choice

Payments. They tie at this size and stay even at the target's. They also keep a map's output a function of its own split: with a sample,
a standby that reruns one disputed map first reads from all over the dataset, up to a gibibyte, and one flipped bit in a machine's sample spoils
every map that it runs. A larger sample would even the partitions out and make both of these worse.

## The last task

The price of payments was the last task, which added up all partial totals alone: an estimated 57 s at the target. A middle round of subtotals
removes that, but was an option, because a plan was made without knowing the number of partitions and a small job should not pay for a round.
Now a round can be a *gathering* one (`Round.gathering`): it gets one partition for every 16 of round one's, and is left out if that makes fewer than four.
By default a night under 8 GiB has the two rounds that it had, and the target has 250 tasks of subtotals. [scale.md](../docs/scale.md) has their cost.
At 12 GiB the extra round neither gained nor cost anything that the runs could show.
