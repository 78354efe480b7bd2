# What did many machines do with Spark's shuffle?

Date: 2027-01-09
Status: Superseded by [docs/scale.md](../docs/scale.md). These were that page's figures until the exchange replaced Spark's shuffle. In the first tables "this build" is `88884cc4`, and "the release" `21b7c9c4`.

## Many machines

Each site has its own Spark cluster and HDFS, 80 ms from the others. A worker is a virtual machine with one core, JDK 17 and 2 GB of input.
Speeds differ up to twofold, and tunnels use the cores. Large splits have 128 MiB; small ones have 5.6 MB, with 4,000 partitions.

On 4 x 50 workers, this build and the release [took three turns each](../testing/bench/results/4x50-in-turn.txt), always with new executors. **Both goals are missed** ([why](suspected-machines.md#why-the-releases-time-is-not-cut-to-04)).

| Seconds to the receipt | This build | The release | Ratio of medians | Goal |
|---|---|---|---|---|
| Large splits, first job | 42.7, 48.2, 44.5 | 60.0, 66.2, 76.5 | 0.67 | |
| The second | 33.7, 35.7, 35.8 | 49.9, 55.5, 55.3 | 0.65 | |
| The third | 30.2, 33.4, 35.8 | 54.4, 49.8, 49.9 | 0.67 | 0.4 |
| Then small splits | 45.7, 47.0, 52.0 | 111.5, 103.9, 171.2 | 0.42 | 0.25 |

With a site dark, one worker at each other site was then struck. The goal is 1.2 times the time, and **it is not met reliably**.

| A site is dark | Seconds | Against 35.9 |
|---|---|---|
| Only that | 35.9; after a site lost a worker by accident, 43.9 and 51.7 | |
| And workers are killed | 44.9, 42.8, 41.0 | 1.14 to 1.25 |
| Or paused | 54.0, 41.5, 37.9 | 1.06 to 1.50 |

An earlier build gave these, with large splits:

| | Seconds |
|---|---|
| [4 x 8](../testing/bench/results/4x8-shared-fetches.txt), one site without input; the first and fifth job | 29.6, 22.2 |
| [4 x 50](../testing/bench/results/4x50-shared-fetches.txt), warm; then a site is cut off in its reduces | 27.2, 38.7 |
| [4 x 123](../testing/bench/results/4x123.txt); the first and fifth job | 43.8, 31.6 |
| There, six machines at two sites corrupt every task; exactly those are quarantined | 34.4 |
| The next job, which avoids both sites | 39.5 |

At 123 machines a core had at most 70% of its speed at 8; the goal is 80% at 250. From 50 machines up, links carried at most 0.01% of the intermediate bytes.

## Where disks set the pace

One site of eight machines, each with 8 cores, 10.6 GB of input, and a disk capped at 120 MiB/s each way. Shuffle blocks have about the target's size.

| An executor's heap | The disk's `read_ahead_kb` | The maps' share of the disks' speed | The reduces' |
|---|---|---|---|
| 2.4 GB | 128, Linux's usual | 97%, 97% | 82%, 84% |
| 5 GB | 128 | 96% | 67% |
| 5 GB | 8192 | 92% | 49% |

**Keep the read-ahead of scratch disks small.** The target's 1 GB/s is untested. See also [whole nights](../docs/internals/target-shaped.md).

## The target's number of tasks

`testing/scripts/scale-one-host ladder` ends with 90,154 splits of 4 KB and 4,000 partitions. On a busy host that took 27.2, 13.1 and 12.3 s, and the release 143 s.
